package deployment

import (
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/operator/admin"
)

func TestSecretsAreNotRetiredWhileAKnownProcessAcceptsThem(t *testing.T) {
	t.Parallel()
	previousBinaries := getPreviousBinaryDirectory(t, feature.Version3)
	cluster := startRevocationSite(t, "a")
	currentBinaries, rotation := cluster.binaryDirectory, rotationSite{site: cluster.site}
	cluster.runCommand("nimbara admin set node.offline_timeout=3s --yes")
	cluster.joinNode("previous", previousBinaries)
	cluster.joinNode("current", currentBinaries)
	cluster.runCommand("nimbara cluster rotate --dir cluster")
	cluster.runCommand("nimbara cluster renew --dir cluster --role coordinator --name a --output cluster/a")
	cluster.runCommand("nimbara cluster renew --dir cluster --role admin --name admin --output cluster/admin")
	cluster.stopCoordinators()
	cluster.startCoordinators(cluster.hosts)
	cluster.runCommand("nimbara cluster join --dir cluster --role worker --name early")
	workerHost := cluster.allocateHost()
	cluster.binaryDirectory = previousBinaries
	cluster.startService("worker", "early", workerHost)
	cluster.binaryDirectory = currentBinaries
	cluster.runCommand("nimbara admin secrets activate --grace 0s")
	cluster.runCommand("nimbara admin secrets revoke-keys --yes")

	waitForStatus := func(outdatedNodeCount uint32, earlyReleasePeers ...string) {
		rotation.waitForSecrets(func(status admin.SecretsStatus) bool {
			return status.AreKeysReplaced && status.OutdatedNodeCount == outdatedNodeCount && slices.Equal(status.EarlyReleasePeers, earlyReleasePeers) &&
				status.IsRetired == (outdatedNodeCount == 0 && len(earlyReleasePeers) == 0)
		})
	}
	waitForStatus(1, "worker/early")
	cluster.stopService("previous")
	cluster.startProcess("previous", "nimbara-node run --data-dir previous")
	waitForStatus(0, "worker/early")
	cluster.stopService("early")
	cluster.startService("worker", "early", workerHost)
	waitForStatus(0)
}
