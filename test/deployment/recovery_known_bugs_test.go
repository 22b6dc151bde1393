package deployment

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// expectSymptom waits until checkOutcome returns nil or symptom, and expects the latter.
func expectSymptom(t *testing.T, bugName string, symptom error, checkOutcome func() error) {
	t.Helper()
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: bugName, Symptom: symptom}, func() (outcome error) {
		devtest.WaitUntil(t, func(context.Context) error {
			outcome = checkOutcome()
			if errors.Is(outcome, symptom) {
				return nil
			}
			return outcome
		})
		return outcome
	})
}

func TestVersion2NodeNeedsNoNewToken(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("the test builds an earlier release")
	}
	previousBinaries := getPreviousBinaryDirectory(t, feature.Version2)
	t.Run("after a move of all coordinators", func(t *testing.T) {
		cluster := startRevocationSite(t, "a")
		cluster.runCommand("nimbara admin set node.offline_timeout=3s --yes")
		cluster.joinNode("previous", previousBinaries)
		cluster.joinNode("current", cluster.binaryDirectory)
		cluster.moveOnlyCoordinator()
		cluster.waitForSession("current")
		errDisconnected := errors.New("the node has not learned the new address")
		testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "procedures-6", Symptom: errDisconnected}, func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second) // It covers two more notices.
			defer cancel()
			if poll.WaitUntil(ctx, 100*time.Millisecond, func() error { return cluster.checkSession("previous") }) != nil {
				return errDisconnected
			}
			return nil
		})
		cluster.stopService("previous") // The notices have not crashed it.
	})
	t.Run("after a restore that lacks its token", func(t *testing.T) {
		cluster := startRevocationSite(t, "a")
		cluster.runCommand("nimbara admin set node.offline_timeout=3s --yes")
		cluster.runCommand("nimbara admin backup backup")
		cluster.joinNode("previous", previousBinaries)
		cluster.restoreBackup(cluster.hosts)
		cluster.runCommand("nimbara admin access unlock --yes")
		errRefused := errors.New("the restored cluster refuses the node's token")
		expectSymptom(t, "operator-4", errRefused, func() error {
			if cluster.checkFileContent("previous-*.log", "join with address.*join token") == nil {
				return errRefused
			}
			if len(runAdminJSON[[]admin.Node](cluster.site, "nodes")) == 0 {
				return errors.New("the node has not rejoined")
			}
			return nil
		})
	})
}

func TestTrialThatReachedNoLiveCoordinatorTakesNoNode(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a", "b", "c")
	cluster.joinNode("returning", cluster.binaryDirectory)
	cluster.stopService("returning")
	cluster.runCommand("nimbara admin backup backup")
	cluster.runCommand("nimbara admin coordinator remove c --allow-fewer-replicas")
	cluster.startCoordinators(nil)
	for name := range cluster.hosts {
		cluster.stopService(name)
	}
	cluster.runCommand("nimbara cluster restore --dir cluster --backup backup --output trial --coordinator trial=%s:7100",
		cluster.hosts["c"])
	cluster.startTrialCoordinator(cluster.hosts["c"])
	cluster.startProcess("returning", "nimbara-node run --data-dir returning")
	errFollowsTrial := errors.New("the node has saved the incarnation of the trial")
	expectSymptom(t, "procedures-2", errFollowsTrial, func() error {
		if cluster.checkFileContent("returning/session.json", `"incarnation"`) == nil {
			return errFollowsTrial
		}
		return cluster.checkFileContent("returning-*.log", "has created no join token")
	})
}
