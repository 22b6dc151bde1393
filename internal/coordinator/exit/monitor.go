// Package exit completes graceful exits and reports their progress. The pieces of an
// exiting node are moved through the repair queue.
package exit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	// checkInterval is the period of the completion check while a node is exiting, and
	// the lifetime of the reports from which progress is answered.
	checkInterval = time.Second
	// checkTimeout bounds one check.
	checkTimeout = 10 * time.Second
)

// Config holds the dependencies of a Monitor.
type Config struct {
	Groups replication.Groups
	Fleet  fleet.Source
	// FetchReports is checker.FetchReports with the coordinator's router.
	FetchReports func(context.Context, *repairpb.GetShardReportRequest) ([]*repairpb.ShardReport, error)
	// DiscloseSamples is audit.Service.DiscloseExitSamples.
	DiscloseSamples func(ctx context.Context, vacatedAliases []ids.NodeAlias) error
	// AllowsExit is auditstate.State.AllowsExit. No fact shows a sample or an issued challenge.
	AllowsExit func(ids.NodeAlias) bool
	// IsUnlisted is control.State.IsUnlisted.
	IsUnlisted func(ids.NodeAlias) bool
	// MayHaveExitedInLostEntries is that of control.State.
	MayHaveExitedInLostEntries func(ids.NodeAlias, settings.Values, clustertime.Time) bool
	// GetRemainingDelay is control.State.GetRemainingExitDelay.
	GetRemainingDelay func(ids.NodeAlias, settings.Values, clustertime.Time) time.Duration
	Logger            *slog.Logger
}

// Monitor marks nodes as exited on the control leader, and answers GetProgress on any
// coordinator.
type Monitor struct {
	config Config
	// progressLock guards the reports that GetProgress shares between its callers.
	progressLock      chan struct{}
	progressReports   []*repairpb.ShardReport
	progressFetchedAt time.Time
	// Run and GetProgress have their own caches, so that no caller of the latter delays an exit.
	completionHolders, progressHolders retainedHolderCache
}

// NewMonitor returns a Monitor that completes exits while Run is active.
func NewMonitor(config Config) *Monitor {
	return &Monitor{config: config, progressLock: make(chan struct{}, 1)}
}

// Run returns when ctx is canceled.
func (monitor *Monitor) Run(ctx context.Context) error {
	group := monitor.config.Groups.GetGroup(ids.ControlGroup)
	group.RunWhileLeader(ctx, func(leaderContext context.Context) {
		var candidates []candidate
		poll.RunAtEachTick(leaderContext, checkInterval, func() {
			candidates = monitor.listCandidates(candidates)
			err := monitor.completeExits(leaderContext, group, candidates)
			if err != nil && leaderContext.Err() == nil {
				monitor.config.Logger.Warn("cannot check exits", "error", err)
			}
		})
	})
	return nil
}

// candidate is an exiting node that has listed its pieces. It stays one during a containment, because an
// exit would never end if containments were more frequent than scans.
type candidate struct {
	*fleet.Node
	eligibleSince time.Time
	// mayHaveExited is the result of Config.MayHaveExitedInLostEntries, which replaces the listing and the sample.
	mayHaveExited bool
}

// listCandidates keeps eligibleSince for the nodes of previous.
func (monitor *Monitor) listCandidates(previous []candidate) (candidates []candidate) {
	previousTimes := map[ids.NodeAlias]time.Time{}
	for _, node := range previous {
		if node.mayHaveExited == monitor.config.IsUnlisted(node.Alias) { // A reconciliation adds slots.
			previousTimes[node.Alias] = node.eligibleSince
		}
	}
	view, _ := monitor.config.Fleet.GetView()
	now := monitor.config.Groups.GetGroup(ids.ControlGroup).GetTime()
	for node := range view.Nodes.AllNodes() {
		if !ranking.IsExitInProgress(node.Facts) || monitor.config.GetRemainingDelay(node.Alias, view.Settings, now) > 0 {
			continue
		}
		isUnlisted := monitor.config.IsUnlisted(node.Alias)
		if !isUnlisted || monitor.config.MayHaveExitedInLostEntries(node.Alias, view.Settings, now) {
			candidates = append(candidates, candidate{node, cmp.Or(previousTimes[node.Alias], time.Now()), isUnlisted})
		}
	}
	return candidates
}

// completeExits marks a candidate exited only if every shard states that no slot names it, and it has then
// passed its sample.
func (monitor *Monitor) completeExits(ctx context.Context, group replication.Group, candidates []candidate) error {
	if len(candidates) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	fetchedAt := time.Now()
	reports, err := monitor.config.FetchReports(ctx, &repairpb.GetShardReportRequest{})
	if err != nil {
		return err
	}
	minScanEpoch := uint64(math.MaxUint64)
	var maxScanAge time.Duration
	vacatedShardCounts := map[ids.NodeAlias]int{}
	for _, report := range reports {
		minScanEpoch = min(minScanEpoch, report.FleetEpoch)
		maxScanAge = max(maxScanAge, time.Duration(report.ScanAgeMs+1)*time.Millisecond)
		for _, alias := range report.VacatedAliases {
			vacatedShardCounts[ids.NodeAlias(alias)]++
		}
	}
	var vacatedNodes []candidate
	var vacatedAliases []ids.NodeAlias
	for _, node := range candidates {
		// Reconciliation adds slots after the fence, so each scan must also follow the node's listing.
		if vacatedShardCounts[node.Alias] == len(reports) && maxScanAge <= fetchedAt.Sub(node.eligibleSince) {
			vacatedNodes = append(vacatedNodes, node)
			if !node.mayHaveExited {
				vacatedAliases = append(vacatedAliases, node.Alias)
			}
		}
	}
	if err := monitor.config.DiscloseSamples(ctx, vacatedAliases); err != nil {
		return fmt.Errorf("disclose the samples of exiting nodes: %w", err)
	}
	for _, node := range vacatedNodes {
		// A challenge that is issued after these reports finds no slot, and is void.
		if !node.mayHaveExited && (monitor.describeNodeBlocker(node.Alias, node.Facts) != "" || !monitor.config.AllowsExit(node.Alias)) {
			continue
		}
		// Reports from after fetchedAt miss no segment that has been retained since the scans above.
		isAwaited, err := monitor.isAwaitedByDownload(ctx, &monitor.completionHolders, node.Alias, fetchedAt)
		if err != nil {
			return err
		}
		if isAwaited {
			continue
		}
		// An upload can add a slot after a scan from before the fence. The state machine rejects
		// its epoch, and checks the node's facts again.
		_, err = control.ProposeCore(ctx, group, &controlpb.Command{Operation: &controlpb.Command_MarkExited{
			MarkExited: &controlpb.MarkExited{Alias: uint32(node.Alias), MinScanEpoch: minScanEpoch},
		}})
		switch delay := monitor.getRemainingDelay(node.Alias); {
		case errors.Is(err, controlerror.ErrExitBlocked):
		case err != nil:
			return fmt.Errorf("mark node %s exited: %w", node.ID, err)
		case delay > 0:
			monitor.config.Logger.Info("node exits once no backup needs its pieces", "node", node.ID, "delay", delay.Round(time.Second))
		default:
			monitor.config.Logger.Info("node has exited", "node", node.ID)
		}
	}
	return nil
}

func (monitor *Monitor) getRemainingDelay(alias ids.NodeAlias) time.Duration {
	view, _ := monitor.config.Fleet.GetView()
	return monitor.config.GetRemainingDelay(alias, view.Settings, monitor.config.Groups.GetGroup(ids.ControlGroup).GetTime())
}
