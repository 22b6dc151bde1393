package deployment

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// expectLostWrite expects that coordinator a, whose history has been discarded, acknowledges a write.
func (cluster revocationSite) expectLostWrite(bugName string) {
	errAcknowledged := errors.New("the discarded history has acknowledged a write")
	testcheck.ExpectFailure(cluster.t, testcheck.KnownBug{Name: bugName, ExpectedError: errAcknowledged}, func() error {
		ctx, cancel := context.WithTimeout(cluster.t.Context(), time.Minute)
		defer cancel()
		attemptCount := 0
		err := poll.WaitUntil(ctx, time.Second, func() error {
			attemptCount++
			return cluster.createBucket(cluster.hosts["a"], fmt.Sprint("lost-", attemptCount), 10*time.Second)
		})
		switch {
		case err == nil:
			return errAcknowledged
		case strings.Contains(err.Error(), "too few nodes"):
			return nil
		default:
			return err
		}
	})
}

// The two sides of the partition run one after the other.
func TestOldCoordinatorThatNewNodesJoinAfterTheUnlockAcknowledgesNoWrite(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a")
	cluster.runCommand("nimbara admin set node.offline_timeout=3s --yes")
	cluster.joinNode("follower", cluster.binaryDirectory)
	token := runAdminJSON[admin.JoinToken](cluster.site, "token create --uses 2")
	cluster.runCommand("nimbara admin backup backup")
	cluster.stopService("a")
	cluster.startRestoredCoordinator("--replace", "b", cluster.hosts["a"])
	cluster.useRestoredAdmin()
	cluster.runCommand("nimbara admin access unlock --yes")
	cluster.stopService("follower")
	cluster.stopService("restored")

	cluster.startService("coordinator", "a", cluster.hosts["a"])
	for _, name := range []string{"second", "third"} {
		cluster.startNode(name, token)
		cluster.waitForSession(name)
	}
	cluster.expectLostWrite("history-5")
}

func TestDiskImageFromBeforeAGrowthAtVersion3AcknowledgesNoWrite(t *testing.T) {
	t.Parallel()
	previousBinaries := getPreviousBinaryDirectory(t, feature.Version3)
	site := newSite(t)
	currentBinaries := site.binaryDirectory
	site.binaryDirectory = previousBinaries
	cluster := site.startRevocationCluster("a")
	cluster.runCommand("nimbara admin set node.offline_timeout=3s --yes")
	cluster.joinNode("node", currentBinaries)
	cluster.growAfterImage()

	cluster.stopCoordinators()
	cluster.binaryDirectory = currentBinaries
	cluster.startCoordinators(cluster.hosts)
	// Only a cluster at feature.Version4 announces its size.
	devtest.WaitUntil(t, func(context.Context) error {
		return cluster.checkFileContent("node/session.json", `"fleet_size":1,`)
	})

	cluster.binaryDirectory = previousBinaries
	cluster.startImageAlone()
	cluster.expectLostWrite("raft-6")
}
