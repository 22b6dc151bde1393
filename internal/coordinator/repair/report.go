package repair

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/checker"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// GetShardReport implements repairpb.ReportServiceServer. It may also be called
// in-process on the shard's leader.
func (service *Service) GetShardReport(
	ctx context.Context, request *repairpb.GetShardReportRequest,
) (*repairpb.ShardReport, error) {
	if request.ReadsLocalReplica {
		return service.buildReplicaReport(ctx, request)
	}
	term, repairQueue, err := service.getShard(request.Shard)
	if err != nil {
		return nil, err
	}
	summary, err := service.config.Checker.GetSummary(ctx, term.shard, checker.Freshness{
		IsFresh: request.Fresh, MaxAge: time.Duration(request.MaxAgeMs) * time.Millisecond,
	})
	if err != nil {
		return nil, err
	}
	// The queue is read before the counters, so that the counters of an empty queue are final.
	queued := repairQueue.GetStatus()
	counters, err := readCounters(ctx, term.group)
	if err != nil {
		return nil, err
	}
	traffic := term.traffic.getTotal()
	report := convertSummary(summary, request)
	if !request.Fresh {
		if injuries, isCurrent := service.config.Checker.GetCurrentInjuries(summary); isCurrent {
			setCurrentInjuries(report, &injuries)
		}
	}
	if !request.Fresh && report.BelowThreshold == 0 {
		// Commits and the scan in progress queue injured segments that the last complete scan lacks.
		injured := repairQueue.SumLoadBelow(ranking.Rank(summary.Assessor.Threshold))
		report.BelowThreshold = uint64(injured.SegmentCount)
		report.WaitReasonCounts[ranking.WaitForWorker] = report.BelowThreshold
		report.InjuredBytes = uint64(injured.ByteCount)
	}
	if request.IncludeAccounts {
		snapshot, err := term.group.OpenSnapshot(ctx)
		if err != nil {
			return nil, err
		}
		defer snapshot.Close()
		if err := addQuotaUsage(ctx, snapshot, request.MeasuredBucketIds, report.Accounts); err != nil {
			return nil, err
		}
	}
	if request.IncludeRetainedHolders {
		view, _ := service.config.Fleet.GetView()
		if report.RetainedHolderAliases, err = listRetainedHolders(ctx, term.group, view.Nodes); err != nil {
			return nil, err
		}
	}
	report.Repair = &repairpb.RepairStatus{
		Queued: uint64(queued.LeasedCount), Leased: uint64(queued.LeasedCount),
		Deferred:         uint64(queued.DeferredCount) + summary.WaitingCount,
		SegmentsRepaired: counters.SegmentsRepaired, BytesRead: traffic.read, BytesWritten: traffic.written,
	}
	for _, load := range queued.Waiting {
		report.Repair.Queued += uint64(load.SegmentCount)
		report.Repair.QueuedBytes += uint64(load.ByteCount)
	}
	return report, nil
}

// listRetainedHolders returns the exiting holders of the retained segments that a download may be reading, and that
// only those holders keep readable. No repair moves such pieces.
func listRetainedHolders(ctx context.Context, group replication.Group, nodes *fleet.Table) ([]uint32, error) {
	snapshot, err := group.OpenSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	neededAliases := map[uint32]bool{}
	var holders record.Holders
	err = metadata.ScanDownloadedSegments(snapshot, snapshot.Time(), func(segment record.View) error {
		segment.ReadHolders(&holders)
		var exitingAliases []ids.NodeAlias
		stayingCount := 0
		for _, alias := range holders.GetAliases() {
			if facts := nodes.GetFacts(alias); facts.IsRetrievable() && ranking.IsExitInProgress(facts) {
				exitingAliases = append(exitingAliases, alias)
			} else if facts.IsRetrievable() {
				stayingCount++
			}
		}
		if stayingCount < ids.RequiredPieces && stayingCount+len(exitingAliases) >= ids.RequiredPieces {
			for _, alias := range exitingAliases {
				neededAliases[uint32(alias)] = true
			}
		}
		return ctx.Err()
	})
	return slices.Sorted(maps.Keys(neededAliases)), err
}

func (service *Service) buildReplicaReport(
	ctx context.Context, request *repairpb.GetShardReportRequest,
) (report *repairpb.ShardReport, err error) {
	err = service.config.Checker.ScanReplicaUsage(ctx, request.Shard, func(summary *checker.Summary, store kv.Reader) error {
		report = convertSummary(summary, request)
		if !request.IncludeAccounts {
			return nil
		}
		return addQuotaUsage(ctx, store, request.MeasuredBucketIds, report.Accounts)
	})
	return report, err
}

func setCurrentInjuries(report *repairpb.ShardReport, injuries *checker.Injuries) {
	report.AreInjuriesCurrent = true
	report.SegmentCount = injuries.SegmentCount
	report.HealthHistogram = injuries.HealthHistogram[:]
	report.BelowThreshold = injuries.BelowThresholdCount
	report.Unrecoverable = injuries.WaitReasonCounts[ranking.WaitForSources]
	report.WaitReasonCounts = injuries.WaitReasonCounts[:]
	report.InjuredBytes = injuries.InjuredBytes
}

// addQuotaUsage sets the sizes in usage that only quotas depend on.
func addQuotaUsage(ctx context.Context, store kv.Reader, bucketIDs []uint64, usage *repairpb.AccountUsage) (err error) {
	if usage.TrashBytes, err = metadata.ReadTrash(store); err != nil {
		return err
	}
	usage.MetadataBytes, err = metadata.MeasureBuckets(ctx, store, bucketIDs)
	return err
}

func convertSummary(summary *checker.Summary, request *repairpb.GetShardReportRequest) *repairpb.ShardReport {
	report := &repairpb.ShardReport{
		Shard:                   uint32(summary.Shard),
		ScanTime:                int64(summary.Time),
		FleetEpoch:              uint64(summary.FleetEpoch),
		ScanAgeMs:               uint64(time.Since(summary.StartedAt).Milliseconds()),
		ScanDurationUs:          uint64(summary.Duration.Microseconds()),
		SegmentCount:            summary.SegmentCount,
		HealthHistogram:         slices.Clone(summary.HealthHistogram[:]),
		BelowThreshold:          summary.BelowThresholdCount,
		Unrecoverable:           summary.UnrecoverableCount,
		Inconsistent:            summary.InconsistentCount,
		BelowTwoRegionGuarantee: summary.BelowGuaranteeCount,
		WaitReasonCounts:        slices.Clone(summary.Workload.WaitReasonCounts[:]),
		InjuredBytes:            summary.Workload.InjuredBytes,
	}
	for _, usage := range summary.Accounts {
		report.StoredBytes += usage.PlaintextBytes
	}
	for _, alias := range summary.ExitingAliases {
		usage := summary.Nodes[alias]
		if remaining := usage.PieceCount + usage.LostCount; remaining == 0 {
			report.VacatedAliases = append(report.VacatedAliases, uint32(alias))
		} else {
			report.Exits = append(report.Exits, &repairpb.ExitBacklog{
				NodeAlias: uint32(alias), RemainingPieces: remaining, BlockedPieces: usage.BlockedCount,
			})
		}
	}
	if request.IncludeNodes {
		report.Nodes = &repairpb.NodeUsage{
			PieceCounts: make([]uint64, len(summary.Nodes)),
			PieceBytes:  make([]uint64, len(summary.Nodes)),
		}
		for alias, usage := range summary.Nodes {
			report.Nodes.PieceCounts[alias] = usage.PieceCount
			report.Nodes.PieceBytes[alias] = usage.PieceBytes
		}
	}
	if request.IncludeAccounts {
		accounts := &repairpb.AccountUsage{}
		for _, usage := range summary.Accounts {
			accounts.AccountIds = append(accounts.AccountIds, uint64(usage.Account))
			accounts.SegmentCounts = append(accounts.SegmentCounts, usage.SegmentCount)
			accounts.PlaintextBytes = append(accounts.PlaintextBytes, usage.PlaintextBytes)
		}
		report.Accounts = accounts
	}
	return report
}
