package deployment

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// startTrialAtRemovedAddress removes coordinator c after a backup, stops a and b, and restores that backup at the
// address of c. It then starts the node "returning", which has missed the removal. The bundle "live" is an admin's.
func (cluster revocationSite) startTrialAtRemovedAddress() {
	cluster.joinNode("returning", cluster.binaryDirectory)
	cluster.stopService("returning")
	cluster.runCommand("nimbara admin backup backup")
	cluster.runCommand("nimbara admin coordinator remove c --allow-fewer-replicas")
	cluster.startCoordinators(nil)
	for name := range cluster.hosts {
		cluster.stopService(name)
	}
	adminBundle := os.DirFS(filepath.Join(cluster.directory, "cluster/admin"))
	testcheck.RequireNoError(cluster.t, os.CopyFS(filepath.Join(cluster.directory, "live"), adminBundle))
	cluster.runCommand("nimbara cluster restore --dir cluster --backup backup --output trial --coordinator trial=%s:7100",
		cluster.hosts["c"])
	cluster.startTrialCoordinator(cluster.hosts["c"])
	cluster.startProcess("returning", "nimbara-node run --data-dir returning")
}

func TestTrialThatReachedNoLiveCoordinatorStopsNone(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a", "b", "c")
	for _, name := range []string{"first", "second"} { // The trial gets only a minority of the fleet.
		cluster.joinNode(name, cluster.binaryDirectory)
		cluster.stopService(name)
	}
	cluster.startTrialAtRemovedAddress()
	devtest.WaitUntil(t, func(context.Context) error {
		return cluster.checkFileContent("returning/session.json", `"incarnation"`)
	})
	for _, name := range []string{"a", "b"} {
		cluster.startService("coordinator", name, cluster.hosts[name])
	}
	checkSuperseded := func() error { return cluster.checkFileContent("cluster/[ab]/data/SUPERSEDED", "restored") }
	// The trial reconnects within a second, and then calls twice a second.
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	if poll.WaitUntil(ctx, 100*time.Millisecond, checkSuperseded) == nil {
		t.Fatal("the trial has superseded a live coordinator, expected that only after a join token")
	}
	devtest.WaitUntil(t, func(context.Context) error {
		return cluster.newCommandAs("live", "nimbara admin account show customer").Run()
	})

	cluster.runCommand("nimbara admin token create")
	devtest.WaitUntil(t, func(context.Context) error { return checkSuperseded() })
}
