package client

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	pb "github.com/nimbara/nimbara/proto/metadatapb"
)

const smallObjectSize = 2000

func (coordinator *failingCoordinator) putSmallObject(ctx context.Context, key string) error {
	content := bytes.NewReader(makeContent(smallObjectSize))
	_, err := coordinator.client.Put(ctx, testBucket, key, content, smallObjectSize, PutOptions{})
	return err
}

func (coordinator *failingCoordinator) deleteKeys(ctx context.Context, keys []string) error {
	deletions := convertAll(keys, func(key string) Deletion { return Deletion{Key: key} })
	results, err := coordinator.client.DeleteMany(ctx, testBucket, deletions)
	return errors.Join(append(results, err)...)
}

// requireUnblockedOperation allows operation twice the time in which the client detects a paused coordinator.
func requireUnblockedOperation(t *testing.T, operation func(context.Context) error) {
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	testcheck.RequireNoError(t, operation(ctx))
}

func TestUploadsThatWaitForAStalledLeaderDelayNoOthers(t *testing.T) {
	runInVirtualTime(t, 40, func(t *testing.T, cluster *fakeCluster) {
		cluster.options.MetadataTimeout = time.Hour
		coordinator := startFailingCoordinator(t, cluster, faultStalled)
		coordinator.startCalls(t, coordinator.makeKeys(1, 200), 1, func(ctx context.Context, key string) {
			_ = coordinator.putSmallObject(ctx, key)
		})
		canceledContext, cancel := context.WithCancel(t.Context())
		cancel() // An admission that would wait fails instead.
		testcheck.WaitUntil(t, "the uploads hold the uplink, or have all been admitted", func() bool {
			admission, err := coordinator.client.shared.scheduler.AdmitUpload(canceledContext, smallObjectSize)
			if err == nil {
				admission.Shrink(0)
			}
			return err != nil || coordinator.failedCallCount.Load() >= 200
		})
		requireUnblockedOperation(t, func(ctx context.Context) error {
			return coordinator.putSmallObject(ctx, coordinator.makeKeys(0, 1)[0])
		})
	})
}

func TestStalledLeaderDelaysNoDeletionInAnotherShard(t *testing.T) {
	const healthyCount = 10_000
	runInVirtualTime(t, 0, func(t *testing.T, cluster *fakeCluster) {
		cluster.options.MetadataTimeout = time.Hour
		coordinator := startFailingCoordinator(t, cluster, faultStalled)
		keys := append(coordinator.makeKeys(0, healthyCount), coordinator.makeKeys(1, 300)...)
		committedCount := 0
		cluster.runLocked(func() {
			cluster.admitRequest = func(request any) error {
				if commit, isCommit := request.(*pb.DeleteObjectsRequest); isCommit {
					committedCount += len(commit.GetObjects())
				}
				if committedCount == healthyCount {
					coordinator.fault.Store(faultNone)
				}
				return nil
			}
		})
		requireUnblockedOperation(t, func(ctx context.Context) error { return coordinator.deleteKeys(ctx, keys) })
	})
}

func TestStalledDeletionsLeavePermitsToTheSameAccount(t *testing.T) {
	runInVirtualTime(t, 0, func(t *testing.T, cluster *fakeCluster) {
		cluster.options.MetadataTimeout = time.Hour
		coordinator := startFailingCoordinator(t, cluster, faultStalled)
		stalledKeys := coordinator.makeKeys(1, 2)
		deletionCount := maxDeletionBatches / 2 / len(stalledKeys)
		coordinator.startCalls(t, make([]string, deletionCount), int64(deletionCount), func(ctx context.Context, _ string) {
			_ = coordinator.deleteKeys(ctx, stalledKeys)
		})
		requireUnblockedOperation(t, func(ctx context.Context) error {
			return coordinator.deleteKeys(ctx, coordinator.makeKeys(0, 2))
		})
	})
}

// The fake coordinator answers one ticket request at a time, so its delay represents a link that they share. It
// refuses each, so that no put shows the uplink to be fast. Without the outage every upload receives that refusal.
func TestUploadsResumeOverASlowLinkAfterAnOutage(t *testing.T) {
	const uploadCount, callDuration = 200, 75 * time.Millisecond
	runInVirtualTime(t, 0, func(t *testing.T, cluster *fakeCluster) {
		cluster.options.MetadataTimeout = uploadCount / 2 * callDuration
		coordinator := startFailingCoordinator(t, cluster, faultPaused)
		link := sharedLink{cluster: cluster}
		uploads, ctx := errgroup.WithContext(t.Context())
		cluster.runLocked(func() {
			cluster.admitRequest = func(request any) error {
				if _, isBegin := request.(*pb.BeginSegmentRequest); !isBegin {
					return nil // A delayed poll would be another outage.
				}
				_ = link.transmitCall(ctx, callDuration) // It ends early only after an upload has failed.
				return ErrQuotaExceeded
			}
		})
		for _, key := range coordinator.makeKeys(1, uploadCount) {
			uploads.Go(func() error {
				if err := coordinator.putSmallObject(ctx, key); !errors.Is(err, ErrQuotaExceeded) {
					return err
				}
				return nil
			})
		}
		testcheck.WaitUntil(t, "every upload waits for the paused coordinator", func() bool {
			return coordinator.failedCallCount.Load() >= uploadCount || ctx.Err() != nil
		})
		coordinator.fault.Store(faultNone)
		testcheck.RequireNoError(t, uploads.Wait())
	})
}

func TestReturnOfOneShardProlongsNoUploadToAnother(t *testing.T) {
	runInVirtualTime(t, 40, func(t *testing.T, cluster *fakeCluster) {
		const timeout = 10 * time.Second
		cluster.options.MetadataTimeout = timeout
		coordinator := startFailingCoordinator(t, cluster, faultPaused)
		failingKey := coordinator.makeKeys(2, 1)[0]
		cluster.runLocked(func() {
			cluster.admitRequest = func(request any) error {
				if begin, isBegin := request.(*pb.BeginSegmentRequest); isBegin && begin.GetKey() == failingKey {
					return ErrUnavailable
				}
				return nil
			}
		})
		time.AfterFunc(timeout/2, func() { coordinator.fault.Store(faultNone) })
		var returning errgroup.Group
		returning.Go(func() error { return coordinator.putSmallObject(t.Context(), coordinator.makeKeys(1, 1)[0]) })
		startedAt := time.Now()
		err := coordinator.putSmallObject(t.Context(), failingKey)
		if duration := time.Since(startedAt); !errors.Is(err, ErrUnavailable) || duration > timeout*3/2 {
			t.Errorf("the upload ended after %s, expected ErrUnavailable after %s; error: %v", duration, timeout, err)
		}
		testcheck.RequireNoError(t, returning.Wait())
	})
}

func TestCanceledTicketRequestIsNoAnswerOfItsShard(t *testing.T) {
	runInVirtualTime(t, 0, func(t *testing.T, cluster *fakeCluster) {
		client := cluster.newClient(t)
		timeout := client.shared.options.MetadataTimeout
		client.shared.recordLateTicket(0, nil)
		time.Sleep(timeout / 2)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		memory := &segmentMemory{staged: &stagedSegment{buffer: &bufferpool.Buffer{}}, pieces: &pieceReservation{}}
		_, err := client.shared.repeatWithMemory(ctx, 0, memory, func(ctx context.Context) (*pb.BeginSegmentResponse, error) {
			time.Sleep(timeout * 3 / 4)
			cancel()
			return nil, ctx.Err() // This is the error of acquireKeyPermit.
		}, context.DeadlineExceeded)
		if hasAnswered := client.shared.hasLateTicketWithin(0, timeout); hasAnswered || !errors.Is(err, context.Canceled) {
			t.Errorf("the request ended with %v and counts as an answer: %t, expected context.Canceled and false", err, hasAnswered)
		}
	})
}
