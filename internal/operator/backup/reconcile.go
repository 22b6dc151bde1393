package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/coordinator/reconciliation"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/restorepb"
)

// callTimeout bounds one call to a leader, with its retries across a failover.
const callTimeout = time.Minute

// Reconciliation is the result of Reconcile.
type Reconciliation struct {
	Segments int `json:"segments"`
	// UnrecoverableSegments have too few pieces that their nodes hold or, while audits run, that are retrievable.
	UnrecoverableSegments int `json:"unrecoverable_segments"`
	// AdoptedPieces were stored by the lost history, and are listed again since this run.
	AdoptedPieces int `json:"adopted_pieces"`
	// UnlistedNodes have not listed their pieces, and get no garbage collection filter.
	UnlistedNodes int `json:"unlisted_nodes"`
	// MarkedPieces were marked lost by this run.
	MarkedPieces int `json:"marked_pieces"`
	// UncheckedPieces could not be read from nodes that may return. Audits cannot resume
	// until a run has none.
	UncheckedPieces int `json:"unchecked_pieces"`
}

// CallReconciliation calls a method of the Reconciliation service at the leader of group.
// The router needs role admin.
func CallReconciliation[Request, Response any](ctx context.Context, coordinators *router.Router, group ids.GroupID,
	method func(restorepb.ReconciliationClient, context.Context, Request, ...grpc.CallOption) (Response, error),
	request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return router.CallMethod(ctx, coordinators, group, restorepb.NewReconciliationClient, method, request)
}

// VoidChallenges drops the pending challenges that the last restore or override has kept.
func VoidChallenges(ctx context.Context, coordinators *router.Router) error {
	progress, err := fetchProgress(ctx, coordinators)
	if err != nil {
		return err
	}
	operation := &restorepb.Command_VoidChallenges{VoidChallenges: progress.GetIncarnation().GetNumber()}
	return executeCommand(ctx, coordinators, &restorepb.Command{Operation: operation})
}

func fetchProgress(ctx context.Context, coordinators *router.Router) (*restorepb.Progress, error) {
	return CallReconciliation(ctx, coordinators, ids.ControlGroup,
		restorepb.ReconciliationClient.GetProgress, &restorepb.GetProgressRequest{})
}

func executeCommand(ctx context.Context, coordinators *router.Router, command *restorepb.Command) error {
	_, err := CallReconciliation(ctx, coordinators, ids.ControlGroup, restorepb.ReconciliationClient.ExecuteCommand, command)
	return err
}

// Reconcile makes the metadata agree with the nodes after a restore or an override. It
// adopts the pieces that were stored in the lost history and, while audits are paused, marks
// those that are gone. marksUnread also marks those that cannot be read. It is
// safe to repeat, and resumes from config.Checkpoint. The router needs role admin.
func Reconcile(ctx context.Context, coordinators *router.Router, config verify.Config, marksUnread bool,
) (result Reconciliation, err error) {
	progress, err := fetchProgress(ctx, coordinators)
	if err != nil {
		return result, err
	}
	view, _ := config.Cluster.GetView()
	isAuditPaused := settings.AuditPaused.Get(view.Settings)
	if !isAuditPaused && len(progress.UnlistedAliases) == 0 {
		return result, reconciliation.ErrAuditsRunning
	}
	config.FirstShareOnly = true
	// A slow node must not keep audits paused. It stays unlisted, and a run after they have resumed waits for it.
	if marksUnread && isAuditPaused {
		config.DelayBudget = &verify.DelayBudget{}
	}
	run := newAdopter(coordinators, config, progress)
	parameters := fmt.Sprintf("incarnation %d, allows audits %t, audit.paused %t, gc.paused %t, --mark-unread %t",
		progress.GetIncarnation().GetNumber(), progress.GetIncarnation().GetAllowsAudits(), isAuditPaused,
		settings.GCPaused.Get(view.Settings), marksUnread)
	if earlier := verify.LoadCheckpoint[reconciliationCheckpoint](config.Checkpoint, parameters); earlier != nil {
		run.resumeFrom(earlier)
	}
	if err := run.scanTwice(ctx, isAuditPaused, marksUnread); err != nil {
		return result, err
	}
	result = run.getResult()
	listed := &restorepb.RecordListedNodes{
		Incarnation:           progress.GetIncarnation().GetNumber(),
		HasMarkedAbsentPieces: progress.Incarnation != nil && isAuditPaused && result.UncheckedPieces == 0,
		Aliases:               run.listCompleteAliases(),
	}
	result.UnlistedNodes = len(progress.UnlistedAliases) - len(listed.Aliases)
	for node := range view.Nodes.AllNodes() {
		_, isRecorded := run.recordedUnreadNodes.Load(uint32(node.Alias))
		if isRecorded && !slices.Contains(progress.UnlistedAliases, uint32(node.Alias)) {
			result.UnlistedNodes++
		}
	}
	if len(listed.Aliases) > 0 || listed.HasMarkedAbsentPieces {
		_, err = CallReconciliation(ctx, coordinators, ids.ControlGroup, restorepb.ReconciliationClient.ExecuteCommand,
			&restorepb.Command{Operation: &restorepb.Command_RecordListedNodes{RecordListedNodes: listed}})
	}
	if err == nil {
		config.Checkpoint.Remove()
	}
	return result, err
}

// scanTwice adopts all pieces before it marks any.
func (run *adopter) scanTwice(ctx context.Context, isAuditPaused, marksUnread bool) error {
	if !run.hasAdopted && len(run.listErrors) > 0 {
		if err := run.scanBatches(ctx, "step 1 of 2, adopt unlisted pieces", run.adoptOffers); err != nil {
			return err
		}
		run.lastSegment = ids.SegmentID{}
	}
	run.hasAdopted = true
	if !isAuditPaused {
		return run.scanBatches(ctx, "step 2 of 2, count the segments", run.countSegments)
	}
	return run.scanBatches(ctx, "step 2 of 2, mark absent pieces", func(ctx context.Context, batch []record.View) error {
		return run.markAbsentPieces(ctx, batch, marksUnread)
	})
}

// getResult and listCompleteAliases require that no batch is in progress.
func (run *adopter) getResult() Reconciliation {
	result := run.result
	result.AdoptedPieces = int(run.adoptedCount.Load())
	return result
}

// listCompleteAliases returns the unlisted nodes that have left nothing for a later run so far.
func (run *adopter) listCompleteAliases() (aliases []uint32) {
	for _, alias := range run.progress.UnlistedAliases {
		// A node of release v0.1.0 cannot list, and may hold the last pieces of a segment. It waits for its upgrade.
		if run.listErrors[ids.NodeAlias(alias)] == nil && !run.isDeferred[ids.NodeAlias(alias)] {
			aliases = append(aliases, alias)
		}
	}
	return aliases
}

// countSegments reads only the metadata.
func (run *adopter) countSegments(_ context.Context, batch []record.View) error {
	view, _ := run.config.Cluster.GetView()
	for _, segment := range batch {
		retrievableCount := 0
		for number := range ids.PieceNumber(ids.TotalPieces) {
			slot := segment.GetSlot(number)
			if !slot.IsEmpty() && !slot.Lost && view.Nodes.GetFacts(slot.Alias).IsRetrievable() {
				retrievableCount++
			}
		}
		run.result.addSegment(retrievableCount)
	}
	return nil
}

func (result *Reconciliation) addSegment(pieceCount int) {
	result.Segments++
	if pieceCount < ids.RequiredPieces {
		result.UnrecoverableSegments++
	}
}

// markAbsentPieces marks the absent pieces of batch lost, without a penalty. A node has rightly collected a piece that was
// deleted or replaced after the backup, and audits skip lost slots. marksUnread also marks the pieces that could not be read.
func (run *adopter) markAbsentPieces(ctx context.Context, batch []record.View, marksUnread bool) error {
	pieceCounts, err := run.findDefects(ctx, batch, func(ctx context.Context, defects []verify.Defects) error {
		return run.markDefects(ctx, defects, marksUnread)
	})
	for _, pieceCount := range pieceCounts {
		run.result.addSegment(pieceCount)
	}
	return err
}

func (run *adopter) markDefects(ctx context.Context, defects []verify.Defects, marksUnread bool) error {
	view, _ := run.config.Cluster.GetView()
	var segments []*restorepb.SegmentSlots
	var unreadAliases []uint32
	markedCount, uncheckedCount := 0, 0
	for _, defect := range defects {
		id := defect.Segment.GetID()
		slots := &restorepb.SegmentSlots{SegmentId: id[:]}
		for index, number := range slices.Concat(defect.Invalid, defect.Unread) {
			switch slot, isUnread := defect.Segment.GetSlot(number), index >= len(defect.Invalid); {
			case slot.Lost || view.Nodes.GetFacts(slot.Alias).IsFinal():
			case isUnread && !marksUnread:
				uncheckedCount++
				run.deferNode(slot.Alias)
			default:
				if isUnread {
					run.deferNode(slot.Alias) // A later run lists the piece again.
					unreadAliases = append(unreadAliases, uint32(slot.Alias))
				}
				slots.PieceNumbers = append(slots.PieceNumbers, uint32(number))
				slots.Aliases = append(slots.Aliases, uint32(slot.Alias))
				slots.Generations = append(slots.Generations, uint32(slot.Generation))
			}
		}
		if len(slots.PieceNumbers) > 0 {
			segments = append(segments, slots)
			markedCount += len(slots.PieceNumbers)
		}
	}
	run.mutex.Lock()
	run.result.MarkedPieces += markedCount
	run.result.UncheckedPieces += uncheckedCount
	run.mutex.Unlock()
	if err := run.recordUnreadNodes(ctx, unreadAliases); err != nil {
		return err
	}
	return markSlotsLost(ctx, run.coordinators, segments)
}

// recordUnreadNodes makes aliases unlisted, also if an earlier run has listed them. It precedes the marks,
// so an interrupted run leaves none that no later run would check.
func (run *adopter) recordUnreadNodes(ctx context.Context, aliases []uint32) error {
	view, _ := run.config.Cluster.GetView()
	aliases = slices.DeleteFunc(aliases, func(alias uint32) bool {
		_, isRecorded := run.recordedUnreadNodes.Load(alias)
		// A node whose join an override has lost rejoins unlisted, under another alias.
		return isRecorded || view.Nodes.GetNode(ids.NodeAlias(alias)) == nil
	})
	if len(aliases) == 0 || !run.canRecordUnreadNodes {
		return nil
	}
	slices.Sort(aliases)
	unread := &restorepb.RecordUnreadNodes{Aliases: slices.Compact(aliases)}
	_, err := CallReconciliation(ctx, run.coordinators, ids.ControlGroup, restorepb.ReconciliationClient.ExecuteCommand,
		&restorepb.Command{Operation: &restorepb.Command_RecordUnreadNodes{RecordUnreadNodes: unread}})
	if err != nil {
		return fmt.Errorf("record %d nodes with unread pieces: %w", len(unread.Aliases), err)
	}
	for _, alias := range unread.Aliases {
		run.recordedUnreadNodes.Store(alias, true)
	}
	return nil
}

func markSlotsLost(ctx context.Context, coordinators *router.Router, segments []*restorepb.SegmentSlots) error {
	for shard, batch := range splitByShard(segments, metadata.MaxBatchSegments) {
		_, err := CallReconciliation(ctx, coordinators, shard.Group(), restorepb.ReconciliationClient.MarkSlotsLost,
			&restorepb.MarkSlotsLostRequest{Shard: uint32(shard), Segments: batch})
		if err != nil {
			return fmt.Errorf("mark slots of shard %d lost: %w", shard, err)
		}
	}
	return nil
}
