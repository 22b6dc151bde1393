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
	"github.com/nimbara/nimbara/internal/model/rpcerror"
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

// The image receives the same messages as a cluster of one that has restarted.
func TestDiskImageWithoutNodesAcknowledgesNoWriteAfterAGrowth(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a")
	cluster.growAfterImage()
	cluster.startImageAlone()
	cluster.expectLostWrite("raft-6")
}

// Neither the image nor a new client receives a message from an upgraded program.
func TestDiskImageWithItsVersion4ProgramAnswersNoStaleRead(t *testing.T) {
	t.Parallel()
	previousBinaries := getPreviousBinaryDirectory(t, feature.Version4)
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
	testcheck.RequireNoError(t, cluster.createBucket(cluster.hosts["a"], "upgraded", devtest.WaitTimeout))

	cluster.binaryDirectory = previousBinaries
	cluster.startImageAlone()
	errStale := errors.New("the image lists none of the buckets that were created after it")
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "raft-6", ExpectedError: errStale}, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), devtest.WaitTimeout)
		defer cancel()
		buckets, err := cluster.newCustomer(cluster.keptKey, cluster.hosts["a"]).ListBuckets(ctx)
		switch {
		case err == nil && len(buckets) == 0:
			return errStale
		case errors.Is(err, rpcerror.ErrUnavailable):
			return nil
		default:
			return err
		}
	})
}

// The restore receives the same files whether or not the key was revoked.
func TestRestoreKeepsARevocationFromAfterTheEndOfItsBackup(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a")
	cluster.runCommand("nimbara admin backup backup")
	cluster.runCommand("nimbara admin key revoke %s", cluster.revokedKey.AccessKey)
	cluster.restoreBackup(cluster.hosts)
	cluster.runCommand("nimbara admin access unlock --yes --old-coordinators-stopped")
	errRevived := errors.New("the restored cluster accepts the revoked key")
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "followup-5", ExpectedError: errRevived}, func() error {
		switch err := cluster.listBuckets(cluster.revokedKey); {
		case err == nil:
			return errRevived
		case errors.Is(err, rpcerror.ErrUnauthenticated):
			return nil
		default:
			return err
		}
	})
}
