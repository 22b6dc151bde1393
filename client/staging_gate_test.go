package client

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/admission"
	pb "github.com/nimbara/nimbara/proto/metadatapb"
)

func TestConcurrentUploadsSpillOneSegmentEachWhileTheirShardRefusesThem(t *testing.T) {
	const segmentSize = minMemoryLimit / 8 // The plaintext budget holds one segment.
	const lastSegmentSize = 2 << 20
	// The refusals last for seconds, in which an upload without the gate stages its last segment too.
	for _, testCase := range []struct {
		refusal      error
		refusalCount int
	}{{ErrUnavailable, 120}, {ErrRateLimited, 20}} {
		t.Run(testCase.refusal.Error(), func(t *testing.T) {
			cluster := startFakeCluster(t, ids.TotalPieces)
			cluster.options.MemoryLimit = minMemoryLimit
			cluster.options.SegmentSize = segmentSize
			cluster.options.MetadataTimeout = time.Hour
			client := cluster.newClient(t)
			var lastSegmentRefusalCount atomic.Int64
			remainingCount := testCase.refusalCount
			cluster.runLocked(func() {
				cluster.admitRequest = func(request any) error {
					begin, isBegin := request.(*pb.BeginSegmentRequest)
					if !isBegin || remainingCount == 0 {
						return nil
					}
					remainingCount--
					if begin.GetMaxSize() == lastSegmentSize {
						lastSegmentRefusalCount.Add(1)
					}
					return testCase.refusal
				}
			})
			content := makeContent(segmentSize + lastSegmentSize)
			keys := []string{"first", "second", "third"}
			var uploads errgroup.Group
			for _, key := range keys {
				uploads.Go(func() error {
					// An upload that finds its bucket cached would otherwise be refused at its first call.
					ctx := admission.WithAdmittedOperation(t.Context())
					_, err := client.Put(ctx, testBucket, key, bytes.NewReader(content), int64(len(content)), PutOptions{})
					return err
				})
			}
			testcheck.RequireNoError(t, uploads.Wait())
			if refusalCount := lastSegmentRefusalCount.Load(); refusalCount != 0 {
				t.Errorf("the last segments made %d requests while the first ones were refused, expected 0", refusalCount)
			}
			for _, key := range keys {
				if !bytes.Equal(requireValue(readContent(t.Context(), client, key, GetOptions{})), content) {
					t.Errorf("object %q differs from the uploaded content", key)
				}
			}
		})
	}
}

func TestUploadOfSmallSegmentsBoundsItsTicketRequestsDuringAnOutage(t *testing.T) {
	const segmentSize = 64 << 10
	const maxRequestCount = 50 // A link of 2 Mbit/s carries these in time.
	cluster := startFakeCluster(t, 0)
	cluster.options.MemoryLimit = DefaultMemoryLimit
	cluster.options.SegmentSize = segmentSize
	cluster.options.MetadataTimeout = 6 * time.Second
	coordinator := startFailingCoordinator(t, cluster, faultPaused)
	body := bytes.NewReader(makeContent(400 * segmentSize))
	_, err := coordinator.client.Put(t.Context(), testBucket, coordinator.makeKeys(1, 1)[0], body, body.Size(), PutOptions{})
	// A paused coordinator fails no attempt, so each segment makes one request.
	if requestCount := coordinator.failedCallCount.Load(); err == nil || requestCount > maxRequestCount {
		t.Errorf("Put returned %v after %d requests, expected an error after at most %d", err, requestCount, maxRequestCount)
	}
}

func TestBodyIsReadBetweenASuspensionAndItsNextWaitForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const segmentSize = 8 << 20
		shared := &sharedState{options: Options{MemoryLimit: minMemoryLimit, SegmentSize: segmentSize}}
		shared.createMemoryBudgets()
		otherReservation := requireValue(shared.plaintextMemory.Reserve(t.Context(), segmentSize))
		var gate stagingGate
		staged := requireValue(shared.newStagedSegment(t.Context(), &gate, 0, segmentSize))
		defer staged.release()
		gate.addSuspendedSegment()
		content := makeContent(segmentSize)
		var appendedSize atomic.Int64
		var body errgroup.Group
		body.Go(func() error {
			for data := range slices.Chunk(content, readBufferSize) {
				if err := staged.appendData(t.Context(), data); err != nil {
					return err
				}
				appendedSize.Add(readBufferSize)
			}
			return nil
		})
		checkBlockedAt := func(expectedSize int64) {
			synctest.Wait()
			if appendedSize.Load() != expectedSize {
				t.Errorf("the body is blocked after %d bytes, expected %d", appendedSize.Load(), expectedSize)
			}
		}
		checkBlockedAt(minRateSampleSize)
		gate.removeSuspendedSegment()
		checkBlockedAt(segmentSize / 2)
		otherReservation.Release()
		testcheck.RequireNoError(t, body.Wait())
		if !bytes.Equal(staged.buffer.Bytes, content) {
			t.Error("the segment differs from the appended content")
		}
	})
}
