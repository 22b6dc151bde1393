package repair

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/coordinator/repair/queue"
	"github.com/nimbara/nimbara/internal/coordinator/repair/schedule"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleetwait"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/rpc/workwire"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// segmentsPerEntry bounds the time for which a customer's write waits behind the apply
// of a repair entry to a few milliseconds.
const segmentsPerEntry = schedule.SegmentsPerQuantum

// CommitResults implements repairpb.WorkServiceServer.
func (service *Service) CommitResults(
	ctx context.Context, request *repairpb.CommitResultsRequest,
) (*repairpb.CommitResultsResponse, error) {
	term, repairQueue, err := service.getShard(request.Shard)
	if err != nil {
		return nil, err
	}
	segmentIDs, err := parseSegmentIDs(request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", rpcerror.ErrInvalidArgument, err)
	}
	term.traffic.recordTraffic(request.Lease, time.Now())
	// The shard would reject the replacement of a holder that it still considers healthy.
	view, err := fleetwait.WaitForEpoch(ctx, service.config.Fleet, fleet.Epoch(request.FleetEpoch))
	if err != nil {
		return nil, err
	}
	if err := service.config.SyncFleet(ctx, term.shard, fleet.Epoch(request.FleetEpoch)); err != nil {
		return nil, err
	}
	if leaseID := request.Lease.GetLeaseId(); service.isLeaseSuperseded(leaseID) {
		return nil, fmt.Errorf("lease %d is from another cluster incarnation: %w", leaseID, rpcerror.ErrInvalidArgument)
	}
	endCommit := repairQueue.BeginCommit(queue.LeaseID(request.Lease.GetLeaseId()))
	defer endCommit()
	response := &repairpb.CommitResultsResponse{}
	for start := 0; start < len(segmentIDs); start += segmentsPerEntry {
		end := min(start+segmentsPerEntry, len(segmentIDs))
		entry := commitEntry{
			service: service, shard: term, queue: repairQueue, nodes: view.Nodes, request: request, response: response,
			segmentIDs: segmentIDs[start:end], results: request.Results[start:end],
		}
		if err := entry.commit(ctx); err != nil {
			return nil, err
		}
	}
	return response, nil
}

func parseSegmentIDs(request *repairpb.CommitResultsRequest) ([]ids.SegmentID, error) {
	if len(request.Results) > maxLeaseSegments {
		return nil, fmt.Errorf("request has %d results, expected at most %d", len(request.Results), maxLeaseSegments)
	}
	segmentIDs := make([]ids.SegmentID, len(request.Results))
	for index, result := range request.Results {
		id, err := ids.SegmentIDFromBytes(result.GetSegmentId())
		if err != nil {
			return nil, err
		}
		if uint32(id.Shard()) != request.Shard {
			return nil, fmt.Errorf("segment %s is in shard %d, expected %d", id, id.Shard(), request.Shard)
		}
		segmentIDs[index] = id
	}
	return segmentIDs, nil
}

// commitEntry is the part of a request that becomes one log entry.
type commitEntry struct {
	service    *Service
	shard      *shardTerm
	queue      *queue.Queue
	nodes      *fleet.Table
	request    *repairpb.CommitResultsRequest
	response   *repairpb.CommitResultsResponse
	segmentIDs []ids.SegmentID
	results    []*repairpb.SegmentResult
	// These are reusable memory, with one element for each replacement of a segment.
	replacements []workwire.Replacement
	targets      []ids.NodeAlias
	receipts     []order.Receipt
}

func (entry *commitEntry) commit(ctx context.Context) error {
	segments, changes, outcomes, err := entry.replicateResults(ctx)
	if err != nil {
		return err
	}
	hasProgressed := make(map[ids.SegmentID]bool, len(changes))
	for index, outcome := range outcomes {
		// The next job may store a newly lost piece on its holder again.
		hasProgressed[changes[index].Segment] =
			outcome.CountReplaced() > 0 || slices.Contains(outcome.MarkLost, metadata.SlotApplied)
		if outcome.CountReplaced() > 0 && entry.request.IsRepair {
			entry.queue.RecordSalvageResult(queue.LeaseID(entry.request.Lease.GetLeaseId()), changes[index].Segment, true)
		}
	}
	if len(changes) > 0 {
		entry.reportLosses(ctx, segments, changes, outcomes)
		ctx = replication.WithUnconfirmedReads(ctx) // The entry has confirmed the leadership to which the queue belongs.
	}
	return entry.updateQueue(ctx, hasProgressed)
}

// replicateResults returns the previous records, and an outcome for each change.
func (entry *commitEntry) replicateResults(ctx context.Context) (
	segments []*record.Segment, changes []metadata.SegmentChange, outcomes []metadata.SegmentOutcome, err error,
) {
	urgentEnd := ranking.Rank(entry.service.config.Checker.GetAssessor().UrgentThreshold)
	isUrgent := entry.queue.HasRankBelow(entry.segmentIDs, urgentEnd)
	leaveWindow, err := entry.service.commitWindow.admitCommit(ctx, entry.shard.commits, len(entry.segmentIDs), isUrgent)
	if err != nil {
		return nil, nil, nil, err
	}
	defer func() { leaveWindow(len(outcomes) > 0) }()
	if segments, err = metadata.GetSegmentsForChange(ctx, entry.shard.group, entry.segmentIDs); err != nil {
		return nil, nil, nil, err
	}
	batch, err := entry.verifyResults(segments)
	if err != nil || len(batch.Segments) == 0 {
		return segments, nil, nil, err
	}
	traffic := entry.shard.traffic.takeUnreplicated()
	batch.BytesRead = traffic.read
	batch.BytesWritten = traffic.written
	outcomes, err = metadata.ChangeSegments(ctx, entry.shard.group, batch)
	return segments, batch.Segments, outcomes, err
}

// verifyResults takes the records of segmentIDs, with nil for a deleted one.
func (entry *commitEntry) verifyResults(segments []*record.Segment) (metadata.ChangeBatch, error) {
	batch := metadata.ChangeBatch{IsRepair: entry.request.IsRepair}
	for index, result := range entry.results {
		if segments[index] == nil {
			entry.response.DeletedSegmentIds = append(entry.response.DeletedSegmentIds, result.SegmentId...)
			continue
		}
		change, err := entry.verifyResult(segments[index], result)
		if err != nil {
			return batch, fmt.Errorf("%w: result of segment %s: %w", rpcerror.ErrInvalidArgument, entry.segmentIDs[index], err)
		}
		if len(change.MarkLost)+len(change.Replacements)+len(change.MarkResent) > 0 || change.FlagInconsistent {
			batch.Segments = append(batch.Segments, change)
		}
	}
	return batch, nil
}

// verifyResult omits the replacements whose receipts are invalid.
func (entry *commitEntry) verifyResult(
	segment *record.Segment, result *repairpb.SegmentResult,
) (metadata.SegmentChange, error) {
	change := metadata.SegmentChange{
		Segment:  segment.ID,
		Deadline: clustertime.Time(entry.request.CommitDeadline),
	}
	if result.IsInconsistent {
		// The flag lowers the priority of the segment's repair, and one bit flip in a worker has the same result.
		leaseID := queue.LeaseID(entry.request.Lease.GetLeaseId())
		change.FlagInconsistent = entry.queue.RecordInconsistency(leaseID, segment.ID)
	}
	lostSlots, err := workwire.ParseSlots(nil, result.LostSlots)
	if err != nil {
		return change, err
	}
	for _, slot := range lostSlots {
		change.MarkLost = append(change.MarkLost, convertSlot(slot))
	}
	if entry.replacements, err = workwire.ParseReplacements(entry.replacements[:0], result.Replacements); err != nil {
		return change, err
	}
	if change.MarkResent, err = entry.listResentSlots(result); err != nil {
		return change, err
	}
	if err := entry.buildReceipts(segment); err != nil {
		return change, err
	}
	config := &entry.service.config
	var isVerified [ids.TotalPieces]bool
	if config.VisitCurrentReceipts != nil {
		config.VisitCurrentReceipts(entry.targets, entry.receipts, func(index int) { isVerified[index] = true })
	}
	change.Replacements = make([]metadata.Replacement, 0, len(entry.replacements))
	for index, replacement := range entry.replacements {
		if isVerified[index] || entry.verifyReceipt(segment, index) {
			change.Replacements = append(
				change.Replacements, metadata.Replacement{SlotRef: convertSlot(replacement.Slot), NewHolder: replacement.Target},
			)
		}
	}
	return change, nil
}

// listResentSlots returns the slots of result whose holders receive their own pieces. A worker of v0.4.0
// lists none in advance, so its replacements count too.
func (entry *commitEntry) listResentSlots(result *repairpb.SegmentResult) (resent []metadata.SlotRef, err error) {
	slots, err := workwire.ParseSlots(nil, result.ResentSlots)
	if err != nil {
		return nil, err
	}
	for _, replacement := range entry.replacements {
		if replacement.Target == replacement.Alias {
			slots = append(slots, replacement.Slot)
		}
	}
	if len(slots) == 0 || entry.shard.group.GetFeatureVersion() < feature.Version5 {
		return nil, nil
	}
	entry.response.HasMarkedResentSlots = true
	for _, slot := range slots {
		resent = append(resent, convertSlot(slot))
	}
	return resent, nil
}

// buildReceipts sets targets and receipts from replacements.
func (entry *commitEntry) buildReceipts(segment *record.Segment) error {
	entry.targets = entry.targets[:0]
	entry.receipts = entry.receipts[:0]
	for _, replacement := range entry.replacements {
		target := entry.nodes.GetNode(replacement.Target)
		if target == nil {
			return fmt.Errorf("target alias %d is unknown at epoch %d", replacement.Target, entry.nodes.GetEpoch())
		}
		receipt := metadata.NewExpectedReceipt(segment, replacement.Number, target)
		receipt.CommitDeadline = clustertime.Time(entry.request.CommitDeadline)
		receipt.KeyVersion = replacement.KeyVersion
		receipt.MAC = replacement.MAC
		entry.targets = append(entry.targets, replacement.Target)
		entry.receipts = append(entry.receipts, receipt)
	}
	return nil
}

// verifyReceipt reports whether receipts[index] is valid, and logs why it is not.
func (entry *commitEntry) verifyReceipt(segment *record.Segment, index int) bool {
	config := &entry.service.config
	target := entry.nodes.GetNode(entry.targets[index])
	receipt := &entry.receipts[index]
	err := metadata.VerifyReceipt(config.Keys, segment, target, receipt, config.Groups.GetGroup(ids.ControlGroup).GetTime())
	if err != nil {
		config.Logger.Warn("repair receipt rejected", "node", target.ID, "piece", receipt.Piece, "error", err)
	}
	return err == nil
}

func convertSlot(slot workwire.Slot) metadata.SlotRef {
	return metadata.SlotRef{Number: slot.Number, Holder: slot.Alias, Generation: slot.Generation}
}

// updateQueue ends the lease of each finished segment. One that still needs work waits
// again if it gained a piece, and is deferred otherwise, so that a segment that cannot
// be repaired does not occupy the workers.
func (entry *commitEntry) updateQueue(ctx context.Context, hasProgressed map[ids.SegmentID]bool) error {
	leaseID := queue.LeaseID(entry.request.Lease.GetLeaseId())
	now := time.Now()
	var finished []ids.SegmentID
	for index, result := range entry.results {
		id := entry.segmentIDs[index]
		if !result.IsPartial {
			finished = append(finished, id)
		}
		if hasProgressed[id] {
			entry.queue.RecordProgress(leaseID, id, entry.request.IsRepair)
		}
	}
	assessor := entry.service.config.Checker.GetAssessor()
	_, err := visitSegments(ctx, entry.shard, entry.queue, finished, assessor, func(_ record.View, item queue.Item) {
		entry.queue.RecordSalvageResult(leaseID, item.ID, false)
		if hasProgressed[item.ID] {
			entry.queue.Requeue(leaseID, item)
			entry.queue.Resume(item)
		} else {
			entry.queue.Defer(leaseID, item, now)
		}
	})
	return err
}
