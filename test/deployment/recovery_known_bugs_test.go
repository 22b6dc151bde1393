package deployment

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// expectKnownError waits until checkOutcome returns nil or expectedError, and expects the latter.
func expectKnownError(t *testing.T, bugName string, expectedError error, checkOutcome func() error) {
	t.Helper()
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: bugName, ExpectedError: expectedError}, func() (outcome error) {
		devtest.WaitUntil(t, func(context.Context) error {
			outcome = checkOutcome()
			if errors.Is(outcome, expectedError) {
				return nil
			}
			return outcome
		})
		return outcome
	})
}

func TestVersion2NodeNeedsNoNewToken(t *testing.T) {
	t.Parallel()
	previousBinaries := getPreviousBinaryDirectory(t, feature.Version2)
	t.Run("after a move of all coordinators", func(t *testing.T) {
		cluster := startRevocationSite(t, "a")
		cluster.runCommand("nimbara admin set node.offline_timeout=3s --yes")
		cluster.joinNode("previous", previousBinaries)
		cluster.joinNode("current", cluster.binaryDirectory)
		cluster.moveOnlyCoordinator()
		cluster.announceUntilFollowed("current")
		cluster.expectDisconnectedNode("procedures-6", "previous")
		cluster.stopService("previous") // The notices have not crashed it.
	})
	t.Run("after a restore that lacks its token", func(t *testing.T) {
		cluster := startRevocationSite(t, "a")
		cluster.runCommand("nimbara admin set node.offline_timeout=3s --yes")
		cluster.runCommand("nimbara admin backup backup")
		cluster.joinNode("previous", previousBinaries)
		cluster.restoreBackup(cluster.hosts)
		cluster.runCommand("nimbara admin access unlock --yes --old-coordinators-stopped")
		errRefused := errors.New("the restored cluster refuses the node's token")
		expectKnownError(t, "operator-4", errRefused, func() error {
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

func (cluster revocationSite) expectDisconnectedNode(bugName, nodeName string) {
	errDisconnected := errors.New("the node has not learned the new address")
	testcheck.ExpectFailure(cluster.t, testcheck.KnownBug{Name: bugName, ExpectedError: errDisconnected}, func() error {
		cluster.runCommand("nimbara admin coordinator announce-addresses")
		if cluster.checkSessionWithinTimeout(nodeName) != nil {
			return errDisconnected
		}
		return nil
	})
}

// Coordinator a has the same disk and receives the same messages whether or not the write and the backup took place.
func TestOverrideKeepsOrNamesAWriteThatAFullBackupHas(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a", "b", "c")
	cluster.stopService("a")
	cluster.runCommand("nimbara admin account create later")
	cluster.runCommand("nimbara admin backup backup")
	cluster.stopService("b")
	cluster.stopService("c")
	cluster.startService("coordinator", "a", cluster.hosts["a"])
	var output []byte
	devtest.WaitUntil(t, func(context.Context) (err error) {
		output, err = cluster.newCommand("nimbara admin coordinator override-recovery b c --accept-data-loss").CombinedOutput()
		return err
	})
	errLost := errors.New("the override has lost the write without naming the backup")
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "K4", ExpectedError: errLost}, func() error {
		if bytes.Contains(output, []byte("would lose less")) || bytes.Contains(cluster.runCommand("nimbara admin account list"), []byte("later")) {
			return nil
		}
		return errLost
	})
}

func TestRotationEndsEveryUseOfAStolenCoordinator(t *testing.T) {
	t.Parallel()
	previousBinaries := getPreviousBinaryDirectory(t, feature.Version3)
	cluster := startRevocationSite(t, "a")
	cluster.runCommand("nimbara cluster rotate --dir cluster")
	cluster.runCommand("nimbara cluster renew --dir cluster --role admin --name admin --output cluster/admin")

	// The coordinator still has the bundle of generation 0, and so stands for its thief.
	currentBinaries := cluster.binaryDirectory
	cluster.binaryDirectory = previousBinaries
	errTrusted := errors.New("the renewed program accepts a coordinator of the earlier generation")
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "rotation-8", ExpectedError: errTrusted}, func() error {
		if cluster.newCommand("nimbara admin account show customer").Run() == nil {
			return errTrusted
		}
		return nil
	})

	cluster.binaryDirectory = currentBinaries
	cluster.runCommand("nimbara cluster renew --dir cluster --role coordinator --name a --output cluster/a")
	cluster.stopCoordinators()
	cluster.startCoordinators(cluster.hosts)
	cluster.runCommand("nimbara admin secrets activate --grace 0s")
	errDerivable := errors.New("a secret that the earlier master key derives is accepted")
	expectKnownError(t, "K23", errDerivable, func() error {
		switch err := cluster.listBuckets(cluster.keptKey); {
		case err == nil:
			return errDerivable
		case errors.Is(err, rpcerror.ErrUnauthenticated):
			return nil
		default:
			return err
		}
	})
}
