package client

import (
	"bytes"
	"context"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
	pb "github.com/nimbara/nimbara/proto/metadatapb"
)

// fillUplink takes every admission that the uplink has for small segments.
func fillUplink(t *testing.T, client *Client) (admissionCount int, release func()) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // An admission that would wait fails instead.
	var admissions []*transfer.UploadAdmission
	for {
		admission, err := client.shared.scheduler.AdmitUpload(ctx, smallObjectSize)
		if err != nil {
			break
		}
		admissions = append(admissions, admission)
	}
	return len(admissions), func() {
		for _, admission := range admissions {
			admission.Shrink(0)
		}
	}
}

func TestResumedUploadWaitsForTheUplinkAndReplacesItsAgedTicket(t *testing.T) {
	runInVirtualTime(t, 40, func(t *testing.T, cluster *fakeCluster) {
		cluster.options.MetadataTimeout = time.Hour
		coordinator := startFailingCoordinator(t, cluster, faultLeaderless)
		var ticketCount atomic.Int64
		cluster.runLocked(func() {
			cluster.admitRequest = func(request any) error {
				if _, isBegin := request.(*pb.BeginSegmentRequest); isBegin {
					ticketCount.Add(1)
				}
				return nil
			}
		})
		maxAdmissionCount, releaseUplink := fillUplink(t, coordinator.client)
		var upload errgroup.Group
		upload.Go(func() error { return coordinator.putSmallObject(t.Context(), coordinator.makeKeys(1, 1)[0]) })
		testcheck.WaitUntil(t, "the upload has returned its admission", func() bool {
			releaseUplink()
			if coordinator.failedCallCount.Load() == 0 {
				return false
			}
			var admissionCount int
			admissionCount, releaseUplink = fillUplink(t, coordinator.client)
			return admissionCount == maxAdmissionCount
		})
		coordinator.fault.Store(faultNone)
		testcheck.WaitUntil(t, "the upload has a ticket", func() bool { return ticketCount.Load() > 0 })
		time.AfterFunc(4*time.Second, releaseUplink) // The ticket ages meanwhile.
		if err := upload.Wait(); err != nil || ticketCount.Load() != 2 {
			t.Errorf("Put returned %v after %d tickets, expected success after 2", err, ticketCount.Load())
		}
	})
}

// stageContendedSegment returns a segment in memory for which another upload waits.
func stageContendedSegment(t *testing.T, cluster *fakeCluster) *segmentMemory {
	cluster.options.MemoryLimit = 512 << 20
	shared := cluster.newClient(t).shared
	staged := requireValue(shared.newStagedSegment(t.Context(), &stagingGate{}, 0, ids.MaxSegmentSize))
	t.Cleanup(staged.release)
	testcheck.RequireNoError(t, staged.appendData(t.Context(), makeContent(smallObjectSize)))
	var waiters sync.WaitGroup
	t.Cleanup(waiters.Wait)
	for range 2 {
		waiters.Go(func() { _, _ = shared.plaintextMemory.Reserve(t.Context(), ids.MaxSegmentSize) })
	}
	testcheck.WaitUntil(t, "another upload waits for the memory", staged.reservation.IsContended)
	return &segmentMemory{staged: staged, gate: &stagingGate{}}
}

func TestOutageSpillsASegmentWhoseMemoryIsContended(t *testing.T) {
	memory := stageContendedSegment(t, startFakeCluster(t, 0))
	memory.releaseForOutage(t.Context())
	if memory.staged.buffer != nil || memory.staged.spill == nil {
		t.Error("the segment is in memory, expected it in a spill file")
	}
}

func TestFailedSpillIsNotRepeatedDuringAnOutage(t *testing.T) {
	var log bytes.Buffer
	cluster := startFakeCluster(t, 0)
	cluster.options.Logger = slog.New(slog.NewTextHandler(&log, nil))
	memory := stageContendedSegment(t, cluster)
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	for range 10 {
		memory.releaseForOutage(t.Context())
	}
	if attemptCount := strings.Count(log.String(), "cannot write a temporary file"); attemptCount != 1 {
		t.Errorf("the spill was attempted %d times, expected 1", attemptCount)
	}
}
