package repair

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/checker"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/coordinator/repair/queue"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/rpc/workwire"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	// maxLeaseSegments keeps a lease and its results below 4 MB, and each commit in one entry.
	maxLeaseSegments = metadata.MaxBatchSegments
	// maxRenewedLeases bounds one RenewLeases request.
	maxRenewedLeases = 1024
	// maxReportedLosses keeps a RenewLeases response below 1 MB.
	maxReportedLosses = 1024
	// minCommitWindow is the time from a lease to its commit deadline without a
	// bandwidth limit. Garbage collection spares the new pieces until then.
	minCommitWindow = 10 * time.Minute
	// Under a limit, the window grows by commitWindowFactor times the lease's transfer
	// time, because the limit is shared with other leases.
	commitWindowFactor = 64
	maxCommitWindow    = 24 * time.Hour
)

// LeaseSegments implements repairpb.WorkServiceServer.
func (service *Service) LeaseSegments(
	ctx context.Context, request *repairpb.LeaseSegmentsRequest,
) (*repairpb.LeaseSegmentsResponse, error) {
	term, repairQueue, err := service.getShard(request.Shard)
	if err != nil {
		return nil, err
	}
	if request.MaxRank > uint32(ranking.RankMove) {
		return nil, fmt.Errorf("max_rank is %d, expected at most %d: %w",
			request.MaxRank, ranking.RankMove, rpcerror.ErrInvalidArgument)
	}
	defer term.isReportStale.Store(true)
	assessor := service.config.Checker.GetShardAssessor(term.shard)
	view := assessor.GetView()
	response := &repairpb.LeaseSegmentsResponse{LeaseId: service.newLeaseID(), FleetEpoch: uint64(view.Nodes.GetEpoch())}
	response.MaxRestoredHealth = uint32(assessor.MaxRestoredHealth)
	if len(request.SegmentIds) > 0 {
		return response, readListedSegments(ctx, term, request.SegmentIds, response)
	}
	// The scheduler still plans with the previous leader's report.
	isRestoring := time.Since(term.startedAt) < firstReportDelay
	if isRestoring || settings.RepairPaused.Get(view.Settings) {
		return response, nil
	}
	leaseID := queue.LeaseID(response.LeaseId)
	limit := queue.Limit{
		Worker:    ranking.WorkerID(request.WorkerId),
		MaxRank:   ranking.Rank(request.MaxRank),
		UrgentEnd: ranking.Rank(assessor.UrgentThreshold),
		Load: ranking.Load{
			SegmentCount: int64(min(request.MaxSegments, maxLeaseSegments)),
			ByteCount:    int64(min(request.MaxBytes, math.MaxInt64)),
		},
	}
	var segmentIDs []ids.SegmentID
	isTakeover := request.TakeoverAgeMs != 0
	if isTakeover {
		minAge := time.Duration(request.TakeoverAgeMs) * time.Millisecond
		var trialDuration time.Duration
		segmentIDs, trialDuration = repairQueue.TakeOver(leaseID, limit, minAge, time.Now())
		response.TrialDurationMs = uint64(trialDuration.Milliseconds())
	} else {
		segmentIDs = repairQueue.Lease(leaseID, limit, time.Now())
	}
	if len(segmentIDs) == 0 {
		return response, nil
	}

	// The queue may be as old as the last scan, so each entry is evaluated again.
	var byteCount int64
	now, err := visitSegments(ctx, term, repairQueue, segmentIDs, assessor, func(stored record.View, item queue.Item) {
		isSelected := item.IsSelectedBy(limit.MaxRank) || (isTakeover && item.Rank != ranking.RankMove)
		if !isSelected {
			repairQueue.Requeue(leaseID, item)
			return
		}
		if item.Rank == ranking.RankRestoringMove {
			repairQueue.Offer(item) // A repair must supersede the move, also if the entry had the rank of a repair.
		}
		response.SegmentIds = append(response.SegmentIds, item.ID[:]...)
		response.Records = append(response.Records, stored.GetBytes())
		byteCount += int64(item.ByteCount)
	})
	if err != nil {
		// The lease expires.
		return nil, err
	}
	term.startLease(response, now, getCommitWindow(byteCount, settings.RepairBandwidthLimit.Get(view.Settings)))
	return response, nil
}

// startLease completes a response whose records have been read at readTime.
func (term *shardTerm) startLease(response *repairpb.LeaseSegmentsResponse, readTime clustertime.Time, commitWindow time.Duration) {
	response.CommitDeadline = int64(readTime.Add(commitWindow))
	response.CommitWindowMs = uint64(commitWindow.Milliseconds())
	term.traffic.recordTraffic(&repairpb.Traffic{LeaseId: response.LeaseId}, time.Now())
}

// readListedSegments adds the segments of encodedIDs that exist to response. The queue may lack them, because they
// can have become unrecoverable.
func readListedSegments(ctx context.Context, term *shardTerm, encodedIDs []byte, response *repairpb.LeaseSegmentsResponse) error {
	segmentIDs, err := parseConcatenatedIDs(encodedIDs)
	if err != nil {
		return err
	}
	return term.group.Read(ctx, func(store kv.Reader, now clustertime.Time) error {
		for _, id := range segmentIDs {
			stored, err := metadata.ReadSegmentView(store, id)
			if errors.Is(err, objecterror.ErrSegmentNotFound) {
				continue
			} else if err != nil {
				return err
			}
			response.SegmentIds = append(response.SegmentIds, id[:]...)
			response.Records = append(response.Records, stored.GetBytes())
		}
		term.startLease(response, now, minCommitWindow)
		return nil
	})
}

func parseConcatenatedIDs(encodedIDs []byte) (segmentIDs []ids.SegmentID, err error) {
	const idSize = len(ids.SegmentID{})
	if size := len(encodedIDs); size%idSize != 0 || size > idSize*maxLeaseSegments {
		return nil, fmt.Errorf("segment_ids has %d bytes, expected at most %d IDs of %d bytes: %w",
			size, maxLeaseSegments, idSize, rpcerror.ErrInvalidArgument)
	}
	for encodedID := range slices.Chunk(encodedIDs, idSize) {
		segmentIDs = append(segmentIDs, ids.SegmentID(encodedID))
	}
	return segmentIDs, nil
}

func getCommitWindow(byteCount, bandwidthLimit int64) time.Duration {
	if bandwidthLimit == 0 {
		return minCommitWindow
	}
	seconds := min(commitWindowFactor*float64(byteCount)/float64(bandwidthLimit), maxCommitWindow.Seconds())
	return minCommitWindow + time.Duration(seconds)*time.Second
}

// visitSegments reads segments in one linearizable view, whose time it returns. It calls
// visit for those that need work, and removes the others from the queue.
func visitSegments(ctx context.Context, term *shardTerm, repairQueue *queue.Queue, segmentIDs []ids.SegmentID,
	assessor *ranking.Assessor, visit func(stored record.View, item queue.Item),
) (readTime clustertime.Time, err error) {
	err = term.group.Read(ctx, func(store kv.Reader, now clustertime.Time) error {
		readTime = now
		for _, id := range segmentIDs {
			stored, err := metadata.ReadSegmentView(store, id)
			if errors.Is(err, objecterror.ErrSegmentNotFound) {
				repairQueue.Remove(id)
				continue
			}
			if err != nil {
				return err
			}
			if assessment := assessor.AssessRecord(stored); assessment.Action.IsQueued() {
				visit(stored, checker.NewItem(stored, &assessment))
			} else {
				repairQueue.Remove(id)
			}
		}
		return nil
	})
	return readTime, err
}

// RenewLeases implements repairpb.WorkServiceServer.
func (service *Service) RenewLeases(
	ctx context.Context, request *repairpb.RenewLeasesRequest,
) (*repairpb.RenewLeasesResponse, error) {
	term, repairQueue, err := service.getShard(request.Shard)
	if err != nil {
		return nil, err
	}
	if leaseCount := max(len(request.Leases), len(request.ReleasedLeaseIds)); leaseCount > maxRenewedLeases {
		return nil, fmt.Errorf("request has %d leases, expected at most %d: %w",
			leaseCount, maxRenewedLeases, rpcerror.ErrInvalidArgument)
	}
	if request.RestoredLease != nil && !service.isLeaseSuperseded(request.RestoredLease.LeaseId) {
		if err := service.restoreLease(ctx, term, repairQueue, request.RestoredLease); err != nil {
			return nil, err
		}
	}
	for _, leaseID := range request.ReleasedLeaseIds {
		repairQueue.Release(queue.LeaseID(leaseID), &service.config.Checker.GetAssessor().Policy)
	}
	now := time.Now()
	response := &repairpb.RenewLeasesResponse{RevokedSegmentIds: map[uint64][]byte{}}
	for _, traffic := range request.Leases {
		leaseID := traffic.GetLeaseId()
		revoked, isKnown := repairQueue.Renew(queue.LeaseID(leaseID), now)
		repairQueue.SetUnthrottled(queue.LeaseID(leaseID), request.IsUnthrottled)
		repairQueue.SetStalled(queue.LeaseID(leaseID), request.IsStalled)
		if !isKnown {
			response.UnknownLeaseIds = append(response.UnknownLeaseIds, leaseID)
		}
		for _, id := range revoked {
			response.RevokedSegmentIds[leaseID] = append(response.RevokedSegmentIds[leaseID], id[:]...)
		}
		for _, id := range repairQueue.TakeDamagedSegments(queue.LeaseID(leaseID), maxReportedLosses-len(response.Losses)) {
			response.Losses = append(response.Losses, &repairpb.SegmentLosses{LeaseId: leaseID, SegmentId: id[:]})
		}
		term.traffic.recordTraffic(traffic, now)
	}
	if err := readLostSlots(ctx, term, response.Losses); err != nil {
		// The response still carries the revocations.
		service.config.Logger.Debug("cannot read the lost slots of leased segments", "shard", term.shard, "error", err)
	}
	if len(request.SegmentId) > 0 {
		response.IsSegmentDeleted, err = isSegmentDeleted(ctx, term, request.SegmentId)
	}
	return response, err
}

// readLostSlots sets the LostSlots of each of losses.
func readLostSlots(ctx context.Context, term *shardTerm, losses []*repairpb.SegmentLosses) error {
	if len(losses) == 0 {
		return nil
	}
	return term.group.Read(ctx, func(store kv.Reader, _ clustertime.Time) error {
		for _, segment := range losses {
			stored, err := metadata.ReadSegmentView(store, ids.SegmentID(segment.SegmentId))
			if errors.Is(err, objecterror.ErrSegmentNotFound) {
				continue
			} else if err != nil {
				return err
			}
			for number := range ids.PieceNumber(ids.TotalPieces) {
				if slot := stored.GetSlot(number); slot.Lost {
					lost := workwire.Slot{Number: number, Alias: slot.Alias, Generation: slot.Generation}
					segment.LostSlots = workwire.AppendSlot(segment.LostSlots, lost)
				}
			}
		}
		return nil
	})
}

// restoreLease keeps the segments of a running job from being leased to a second one.
func (service *Service) restoreLease(
	ctx context.Context, term *shardTerm, repairQueue *queue.Queue, restored *repairpb.RestoredLease,
) error {
	segmentIDs, err := parseConcatenatedIDs(restored.SegmentIds)
	if err != nil {
		return err
	}
	defer term.isReportStale.Store(true)
	var items []queue.Item
	assessor := service.config.Checker.GetShardAssessor(term.shard)
	_, err = visitSegments(ctx, term, repairQueue, segmentIDs, assessor, func(_ record.View, item queue.Item) {
		items = append(items, item)
	})
	if err != nil {
		return err
	}
	limit := queue.Limit{
		Worker: ranking.WorkerID(restored.WorkerId), MaxRank: ranking.Rank(restored.MaxRank),
		UrgentEnd: ranking.Rank(assessor.UrgentThreshold),
	}
	repairQueue.RestoreLease(queue.LeaseID(restored.LeaseId), limit, items, time.Now())
	return nil
}

func isSegmentDeleted(ctx context.Context, term *shardTerm, encodedID []byte) (bool, error) {
	id, err := ids.SegmentIDFromBytes(encodedID)
	if err != nil {
		return false, fmt.Errorf("%w: %w", rpcerror.ErrInvalidArgument, err)
	}
	err = term.group.Read(ctx, func(store kv.Reader, _ clustertime.Time) error {
		_, err := metadata.ReadSegmentView(store, id)
		return err
	})
	if errors.Is(err, objecterror.ErrSegmentNotFound) {
		return true, nil
	}
	return false, err
}
