package deployment

import (
	"context"
	"errors"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/feature"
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
