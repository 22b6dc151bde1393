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

// The two sides of the partition run one after the other. No node is known to both, so neither can learn of the other.
func TestOldCoordinatorAcknowledgesNoWriteAfterTheUnlockOfABackupWithoutNodes(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a")
	cluster.runCommand("nimbara admin backup backup")
	cluster.joinNode("node", cluster.binaryDirectory)
	cluster.stopService("node")
	cluster.stopService("a")
	cluster.startRestoredCoordinator("--replace", "b", cluster.hosts["a"])
	cluster.useRestoredAdmin()
	cluster.runCommand("nimbara admin access unlock --yes")
	cluster.stopService("restored")

	cluster.startService("coordinator", "a", cluster.hosts["a"])
	cluster.startProcess("node", "nimbara-node run --data-dir node")
	cluster.expectLostWrite("history-5")
}
