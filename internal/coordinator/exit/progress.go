package exit

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// Progress is the state of one node's exit as of the last scan of each shard.
type Progress struct {
	// RemainingPieces counts the slots that still name the node.
	RemainingPieces uint64
	// BlockedPieces is the part of RemainingPieces that cannot be replaced now.
	BlockedPieces uint64
	// BlockingReason is empty if the exit needs only the time to move the pieces.
	BlockingReason string
}

// GetProgress returns the progress of the exit of alias.
func (monitor *Monitor) GetProgress(ctx context.Context, alias ids.NodeAlias) (Progress, error) {
	view, _ := monitor.config.Fleet.GetView()
	facts := view.Nodes.GetFacts(alias)
	if facts.HasAny(fleet.Exited) {
		return Progress{}, nil
	}
	reports, err := monitor.getProgressReports(ctx)
	if err != nil {
		return Progress{}, fmt.Errorf("get exit progress of node %d: %w", alias, err)
	}
	var progress Progress
	for _, report := range reports {
		index := slices.IndexFunc(report.Exits, func(backlog *repairpb.ExitBacklog) bool {
			return backlog.NodeAlias == uint32(alias)
		})
		if index >= 0 {
			progress.RemainingPieces += report.Exits[index].RemainingPieces
			progress.BlockedPieces += report.Exits[index].BlockedPieces
		} else if pieceCounts := report.Nodes.GetPieceCounts(); int(alias) < len(pieceCounts) {
			// The scan may precede the exit request.
			progress.RemainingPieces += pieceCounts[alias]
		}
	}
	progress.BlockingReason = monitor.describeNodeBlocker(alias, facts)
	switch delay := monitor.getRemainingDelay(alias); {
	case progress.BlockingReason != "":
	case progress.BlockedPieces > 0:
		progress.BlockingReason = fmt.Sprintf(
			"%d pieces cannot be moved now: no eligible node can take them, or too few holders of their segments answer",
			progress.BlockedPieces,
		)
	case progress.RemainingPieces > 0 && settings.RepairPaused.Get(view.Settings):
		progress.BlockingReason = "the operator has paused repair"
	case progress.RemainingPieces == 0 && !monitor.config.AllowsExit(alias):
		progress.BlockingReason = "an audit of the node is not finished"
	case delay > 0:
		progress.BlockingReason = fmt.Sprintf("a restore of the cluster's backup can need the node's pieces for another %s (%s)",
			delay.Round(time.Second), settings.GCTrashRetention.GetName())
	case progress.RemainingPieces == 0:
		isAwaited, err := monitor.isAwaitedByDownload(ctx, &monitor.progressHolders, alias, time.Now().Add(-downloadCheckInterval))
		if err != nil {
			return Progress{}, fmt.Errorf("get exit progress of node %d: %w", alias, err)
		}
		if isAwaited {
			progress.BlockingReason = "a download of a deleted or overwritten object may need the node's pieces"
		}
	}
	return progress, nil
}

// describeNodeBlocker returns why a node with facts cannot become exited whatever its slots, or "".
func (monitor *Monitor) describeNodeBlocker(alias ids.NodeAlias, facts fleet.Facts) string {
	switch {
	case facts.HasAny(fleet.Disqualified):
		return "the node is disqualified"
	case facts.HasAny(fleet.Suspended):
		return "the node is suspended"
	case facts.HasAny(fleet.Contained | fleet.ContainmentOverdue):
		return "the node has a pending challenge"
	case monitor.config.IsUnlisted(alias):
		return "the operator has not reconciled the node's pieces since a recovery of the cluster"
	default:
		return ""
	}
}

func (monitor *Monitor) getProgressReports(ctx context.Context) ([]*repairpb.ShardReport, error) {
	select {
	case monitor.progressLock <- struct{}{}:
		defer func() { <-monitor.progressLock }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if time.Since(monitor.progressFetchedAt) > checkInterval {
		ctx, cancel := context.WithTimeout(ctx, checkTimeout)
		defer cancel()
		reports, err := monitor.config.FetchReports(ctx, &repairpb.GetShardReportRequest{IncludeNodes: true})
		if err != nil {
			return nil, err
		}
		monitor.progressReports = reports
		monitor.progressFetchedAt = time.Now()
	}
	return monitor.progressReports, nil
}
