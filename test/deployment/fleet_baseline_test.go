package deployment

import (
	"context"
	"testing"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// The unlock would otherwise wait for less than the lease of the excluded coordinator.
func TestFleetLeaseIsNotShortenedUnderALockWithoutABaseline(t *testing.T) {
	t.Parallel()
	const shortenLease = "nimbara admin set node.offline_timeout=3s --yes"
	site := newSite(t)
	currentBinaries := site.binaryDirectory
	site.binaryDirectory = getPreviousBinaryDirectory(t, feature.Version4)
	cluster := site.startRevocationCluster("a", "b")
	cluster.stopCoordinators()
	cluster.startService("coordinator", "a", cluster.hosts["a"])
	devtest.WaitUntil(t, func(context.Context) error {
		return cluster.newCommand("nimbara admin coordinator override-recovery b --accept-data-loss").Run()
	})
	cluster.binaryDirectory = currentBinaries
	requireRefusal(t, cluster.newCommand(shortenLease), "unlock first")
	cluster.runCommand("nimbara admin set node.offline_timeout=40s --yes")
	cluster.runCommand("nimbara admin access unlock --yes --old-coordinators-stopped")
	cluster.runCommand(shortenLease)
}
