package repair_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	"github.com/nimbara/nimbara/internal/rpc/workwire"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const offlineBeyondGrace = fleet.OfflineBeyondEveryGrace

func TestRepairRestoresEverySlotWithBatchedPuts(t *testing.T) {
	cluster := startCluster(t, 120, 0)
	cluster.addSegments(200, smallSize, 60)
	cluster.addSegments(1, 1, 60)
	cluster.addSegments(1, 3<<20, 60)
	cluster.setFacts(10, offlineBeyondGrace)
	cluster.waitUntil("all are queued", func(sum totals) bool { return sum.queued == 202 })
	cluster.startWorker()
	sum := cluster.waitUntilRepaired()
	cluster.checkPieces(80)

	var pieceBytes uint64
	for _, uploaded := range cluster.uploads {
		pieceBytes += uint64(uploaded.encoded.Layout.PieceLength)
	}
	if sum.repaired != 202 || sum.bytesRead < 29*pieceBytes || sum.bytesWritten < 30*pieceBytes {
		t.Errorf("totals are %+v, expected 202 segments, %d bytes read and %d written",
			sum, 29*pieceBytes, 30*pieceBytes)
	}
	if _, putCount, putCallCount := cluster.countTransfers(); putCount < 16*putCallCount {
		t.Errorf("%d pieces took %d puts, expected at least 16 pieces a put", putCount, putCallCount)
	}

	for shard := range ids.ShardID(shardCount) {
		cluster.groups.GetTestGroup(shard.Group()).SetLeader(false)
		cluster.groups.GetTestGroup(shard.Group()).SetLeader(true)
	}
	cluster.waitUntil("a new term reports the counters", func(next totals) bool {
		return next.repaired == 202 && next.bytesRead >= 29*pieceBytes && next.bytesWritten >= 30*pieceBytes
	})
}

func TestUrgentSegmentDoesNotRaiseThePriorityOfItsBatch(t *testing.T) {
	const urgentHealth = 38
	cluster := startCluster(t, 120, 0)
	cluster.addSegments(20, smallSize, 50)
	cluster.addSegments(1, smallSize, urgentHealth)
	cluster.waitUntil("all are queued", func(sum totals) bool { return sum.queued == 21 })
	cluster.startWorker()
	cluster.waitUntilRepaired()
	cluster.checkPieces(80)

	var foregroundCount int64
	for _, node := range cluster.nodes[1:] {
		foregroundCount += node.ForegroundPutCount.Load()
	}
	// On a loaded machine a piece can be sent to several targets.
	if expected := int64(ids.TotalPieces - urgentHealth); foregroundCount < expected || foregroundCount > 4*expected {
		t.Errorf("%d pieces were put with foreground priority, expected the %d of the urgent segment",
			foregroundCount, expected)
	}
}

func TestBoundedQueueIsRefilled(t *testing.T) {
	cluster := startCluster(t, 100, 4)
	cluster.addSegments(40, 100, 45)
	cluster.waitUntil("the queues are full", func(sum totals) bool { return sum.queued == 4*shardCount })
	cluster.startWorker()
	cluster.waitUntilRepaired()
	cluster.checkPieces(80)
}

func TestMissingAndCorruptInputsAreRebuiltInTheSameJob(t *testing.T) {
	cluster := startCluster(t, 120, 0)
	// Exactly 29 holders are honest, so nearly every other holder is tried.
	cluster.addSegments(10, smallSize, 45)
	cluster.setBehavior(1, 8, piecetest.Corrupting)
	cluster.setBehavior(9, 16, piecetest.Missing)
	cluster.startWorker()
	if sum := cluster.waitUntilRepaired(); sum.repaired != 10 {
		t.Errorf("%d repairs were counted, expected 10", sum.repaired)
	}
	cluster.checkPieces(80)
	replacedCount := 0
	for alias := ids.NodeAlias(1); alias <= 45; alias++ {
		_, isSuspect := cluster.suspects.Load(alias)
		for _, uploaded := range cluster.uploads {
			if _, found := cluster.readSegment(uploaded.id).FindSlot(alias); found {
				continue
			}
			if replacedCount++; alias > 16 || !isSuspect {
				t.Errorf("node %d was replaced and suspect is %t, expected only suspects among the first 16 nodes",
					alias, isSuspect)
			}
		}
	}
	if replacedCount < len(cluster.uploads) {
		t.Errorf("%d faulty holders were replaced, expected at least %d", replacedCount, len(cluster.uploads))
	}
}

func TestStalledAndForgingNodesDoNotPreventRepair(t *testing.T) {
	cluster := startCluster(t, 120, 0)
	cluster.addSegments(20, smallSize, 45)
	cluster.setBehavior(1, 8, piecetest.Frozen)
	cluster.setBehavior(101, 110, piecetest.Frozen)
	cluster.setBehavior(111, 120, piecetest.ForgingReceipts)
	cluster.startWorker()
	if sum := cluster.waitUntilRepaired(); sum.repaired != 20 {
		t.Errorf("%d repairs were counted, expected 20", sum.repaired)
	}
	for _, uploaded := range cluster.uploads {
		if health, err := cluster.verifySegment(uploaded); err != nil || health != 80 {
			t.Errorf("segment %s has health %d and error %v, expected 80", uploaded.id, health, err)
		}
		// A timeout is no evidence of loss.
		for alias := range ids.NodeAlias(8) {
			stored := cluster.readSegment(uploaded.id)
			if number, found := stored.FindSlot(alias + 1); !found || stored.Slots[number].Lost {
				t.Errorf("stalled node %d lost its slot in segment %s", alias+1, uploaded.id)
			}
		}
	}
}

func TestInconsistentUploadIsFlaggedAndBlamesNoNode(t *testing.T) {
	cluster := startCluster(t, 100, 0)
	forged := cluster.encodeSegment(smallSize)
	var roots merkle.PieceRoots
	for number, piece := range forged.encoded.Pieces {
		piece.Data[number] ^= 1
		roots[number] = merkle.HashPiece(forged.encoded.Layout.Geometry, piece.Number, piece.Data)
	}
	var tree merkle.SegmentTree
	forged.encoded.Root = tree.Build(&roots)
	for number := range forged.encoded.Pieces {
		forged.encoded.Pieces[number].Path = tree.AppendPath(nil, ids.PieceNumber(number))
	}
	cluster.commitSegment(forged, 45)
	cluster.startWorker()
	cluster.waitUntil("the segment is flagged", func(sum totals) bool {
		return sum.inconsistent == 1 && sum.queued == 0 && sum.deferred == 1
	})
	cluster.checkPieces(45)
	if _, putCount, _ := cluster.countTransfers(); putCount != 0 {
		t.Errorf("%d pieces were stored, expected 0", putCount)
	}
	bug := testcheck.KnownBug{Name: "known-28", ExpectedError: errors.New("an acknowledged segment stays injured")}
	testcheck.ExpectFailure(t, bug, func() error {
		sum, err := cluster.getTotals()
		if err == nil && sum.belowThreshold > 0 {
			return bug.ExpectedError
		}
		return err
	})
}

func TestOfflineGraceAndReturningNodes(t *testing.T) {
	cluster := startCluster(t, 100, 0)
	// The return of nodes postpones repair for one offline timeout.
	cluster.publishView(nil, map[string]string{"node.offline_timeout": "1s"})
	cluster.addSegments(4, 100, 60)
	for _, step := range []struct {
		description           string
		lastAlias             int
		facts                 fleet.Facts
		queued, unrecoverable uint64
	}{
		{"an outage within the grace queues nothing", 19, fleet.Offline, 0, 0},
		{"urgent health ignores the grace", 20, fleet.Offline, 4, 0},
		{"unrecoverable segments leave the queue", 32, fleet.Offline, 0, 4},
		{"returning nodes empty the queue", 32, 0, 0, 0},
		{"the end of the grace queues", 9, offlineBeyondGrace, 4, 0},
	} {
		cluster.setFacts(step.lastAlias, step.facts)
		cluster.waitUntil(step.description, func(sum totals) bool {
			return sum.queued == step.queued && sum.unrecoverable == step.unrecoverable
		})
	}
}

func TestRepairWaitsForEligibleNodesWithoutReading(t *testing.T) {
	cluster := startCluster(t, 45, 0)
	cluster.addSegments(4, 100, 45)
	cluster.startWorker()
	cluster.waitUntil("all are deferred", func(sum totals) bool { return sum.deferred == 4 && sum.queued == 0 })
	if getCount, _, _ := cluster.countTransfers(); getCount != 0 {
		t.Errorf("%d pieces were read, expected 0", getCount)
	}
	cluster.addNodes(15)
	cluster.waitUntilRepaired()
	cluster.checkPieces(60)
}

func TestSegmentsOfStoppedWorkerAreLeasedAgain(t *testing.T) {
	cluster := startCluster(t, 100, 0)
	cluster.addSegments(4, 100, 45)
	cluster.setCommitHook(func(ctx context.Context, _ *repairpb.CommitResultsRequest) error {
		<-ctx.Done()
		return ctx.Err()
	})
	stopWorker := cluster.startWorker()
	cluster.waitUntil("all are leased", func(sum totals) bool { return sum.leased == 4 && sum.bytesWritten > 0 })
	stopWorker()
	cluster.beforeCommit.Store(nil)
	cluster.startWorker()
	cluster.waitUntilRepaired()
	cluster.checkPieces(80)
}

func TestStaleCommitChangesNothing(t *testing.T) {
	cluster := startCluster(t, 120, 0)
	cluster.addSegments(2, 100, 45)
	staleRequests := make(chan *repairpb.CommitResultsRequest, shardCount)
	cluster.setCommitHook(func(ctx context.Context, request *repairpb.CommitResultsRequest) error {
		staleRequests <- request
		<-ctx.Done()
		return ctx.Err()
	})
	stopWorker := cluster.startWorker()
	requests := []*repairpb.CommitResultsRequest{<-staleRequests, <-staleRequests}
	stopWorker()
	cluster.beforeCommit.Store(nil)

	deleted, repaired := cluster.uploads[0].id, cluster.uploads[1].id
	cluster.deleteSegment(deleted)
	cluster.startWorker()
	cluster.waitUntilRepaired()
	expected := cluster.readSegment(repaired).Slots
	for _, request := range requests {
		_, err := cluster.CommitResults(t.Context(), request)
		testcheck.RequireNoError(t, err)
	}
	revived, slots := cluster.readSegment(deleted), cluster.readSegment(repaired).Slots
	if revived != nil || slots != expected {
		t.Fatalf("deleted segment is %v and slots are %v, expected nil and %v", revived, slots, expected)
	}
}

func TestCommitRejectsForgedReceiptsAndMalformedResults(t *testing.T) {
	cluster := startCluster(t, 100, 0)
	cluster.addSegments(1, 100, 45)
	cluster.waitUntil("the segment is queued", func(sum totals) bool { return sum.queued == 1 })
	id := cluster.uploads[0].id
	stored := cluster.readSegment(id)
	var emptyNumber ids.PieceNumber
	for !stored.Slots[emptyNumber].IsEmpty() {
		emptyNumber++
	}
	forged := workwire.AppendReplacement(
		nil, workwire.Replacement{Slot: workwire.Slot{Number: emptyNumber}, Target: 100},
	)
	for _, test := range []struct {
		shard    uint32
		result   *repairpb.SegmentResult
		expected error
	}{
		{0, &repairpb.SegmentResult{SegmentId: id[:], Replacements: forged}, nil},
		{0, &repairpb.SegmentResult{SegmentId: id[:], Replacements: forged[1:]}, rpcerror.ErrInvalidArgument},
		{0, &repairpb.SegmentResult{SegmentId: id[1:]}, rpcerror.ErrInvalidArgument},
		{1, &repairpb.SegmentResult{SegmentId: id[:]}, rpcerror.ErrInvalidArgument},
		{1 << 16, &repairpb.SegmentResult{SegmentId: id[:]}, rpcerror.ErrInvalidArgument},
	} {
		_, err := cluster.CommitResults(t.Context(), &repairpb.CommitResultsRequest{
			Shard: test.shard, CommitDeadline: 1 << 62, Results: []*repairpb.SegmentResult{test.result},
		})
		if !errors.Is(err, test.expected) {
			t.Errorf("commit of %v to shard %d returned %v, expected %v", test.result, test.shard, err, test.expected)
		}
	}
	cluster.checkPieces(45)
}

func TestCappedRepairLeasesLowestHealthFirst(t *testing.T) {
	const bandwidthLimit = 400_000
	cluster := startCluster(t, 100, 0)
	cluster.publishView(nil, map[string]string{"repair.paused": "true", "repair.bandwidth_limit": "400kB"})
	healthByID := map[ids.SegmentID]int{}
	for health := 51; health >= 36; health-- {
		cluster.addSegments(1, smallSize, health)
		healthByID[cluster.uploads[len(cluster.uploads)-1].id] = health
	}
	var mutex sync.Mutex
	var committedHealths []int
	cluster.setCommitHook(func(_ context.Context, request *repairpb.CommitResultsRequest) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, result := range request.Results {
			if !result.IsPartial {
				committedHealths = append(committedHealths, healthByID[ids.SegmentID(result.SegmentId)])
			}
		}
		return nil
	})
	cluster.startWorker()
	pausedAt := time.Now()
	if sum := cluster.waitUntil("a second has passed", func(totals) bool {
		return time.Since(pausedAt) > time.Second
	}); sum.queued != 16 || sum.bytesRead != 0 {
		t.Fatalf("totals while paused are %+v, expected 16 queued and no bytes", sum)
	}
	resumedAt := time.Now()
	cluster.publishView(nil, map[string]string{"repair.paused": "false"})
	sum := cluster.waitUntilRepaired()
	if rate := float64(sum.bytesRead+sum.bytesWritten) / time.Since(resumedAt).Seconds(); rate > bandwidthLimit {
		t.Errorf("rate is %.0f bytes a second, expected at most %d", rate, bandwidthLimit)
	}
	cluster.checkPieces(80)
	mutex.Lock()
	defer mutex.Unlock()
	// Batches overlap, so neighbors may commit in either order.
	if slices.Max(committedHealths[:4]) > slices.Min(committedHealths[12:]) {
		t.Errorf("healths were committed in the order %v, expected ascending", committedHealths)
	}
}

func TestExitCopiesEachPieceWithOneRead(t *testing.T) {
	cluster := startCluster(t, 100, 0)
	cluster.addSegments(20, smallSize, 60)
	cluster.setFacts(2, fleet.Exiting)
	cluster.startWorker()
	sum := cluster.waitUntilRepaired()
	cluster.checkPieces(60)
	if getCount, putCount, _ := cluster.countTransfers(); getCount != 40 || putCount < 40 || sum.repaired != 0 {
		t.Errorf("exit took %d reads, %d writes and %d repairs, expected 40, 40 and 0",
			getCount, putCount, sum.repaired)
	}
}

func TestExitRebuildsPiecesThatCannotBeCopied(t *testing.T) {
	cluster := startCluster(t, 100, 0)
	cluster.addSegments(10, smallSize, 60)
	cluster.nodes[1].SetBehavior(piecetest.Missing)
	cluster.nodes[2].SetBehavior(piecetest.Corrupting)
	cluster.setFacts(3, fleet.Exiting)
	cluster.startWorker()
	cluster.waitUntilRepaired()
	cluster.checkPieces(60)
}

func TestExitIsBlockedUntilASpareNodeJoins(t *testing.T) {
	cluster := startCluster(t, 60, 0)
	cluster.addSegments(4, 100, 60)
	cluster.setFacts(1, fleet.Exiting)
	cluster.startWorker()
	cluster.waitUntil("the exit is blocked", func(sum totals) bool {
		return sum.remainingExitPieces == 4 && sum.blockedExitPieces == 4
	})
	cluster.addNodes(1)
	cluster.waitUntilRepaired()
	cluster.checkPieces(60)
}

func TestEveryStageReleasesItsMemory(t *testing.T) {
	cluster := startCluster(t, 120, 0)
	// Each rebuild reserves the whole limit, so one leaked byte stops the worker.
	cluster.workerMemoryBudget = 50_000
	cluster.addSegments(4, smallSize, 45)
	cluster.addSegments(4, smallSize, 80)
	cluster.setBehavior(1, 2, piecetest.Missing)
	cluster.setBehavior(111, 120, piecetest.ForgingReceipts)
	cluster.setFacts(3, fleet.Exiting)
	cluster.startWorker()
	cluster.waitUntilRepaired()
	cluster.addSegments(1, smallSize, 45)
	cluster.waitUntilRepaired()
	cluster.checkPieces(80)
}
