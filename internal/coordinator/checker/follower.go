package checker

import (
	"context"
	"errors"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/processlimit"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

const (
	// followerPeriodFactor gives the periodic scans of two followers a sixteenth of checker.cpu_budget. A new leader
	// scans at once, so a follower's table may omit some of the lowest segments.
	followerPeriodFactor = 32
	// followerPauseFactor limits the scans that renew a table to a twentieth of a core.
	followerPauseFactor = 19
)

// followerScan describes the last scan of a replica that this coordinator does not lead.
type followerScan struct {
	endedAt  time.Time
	duration time.Duration
	hasError bool
}

// maintainFollowerTables scans one replica at a time for its healthTable, until ctx is canceled.
func (checker *Checker) maintainFollowerTables(ctx context.Context) {
	lastScans := make([]followerScan, len(checker.tables))
	var pauseEnd time.Time
	poll.RunAtEachTick(ctx, scheduleCheckInterval, func() {
		for index := range lastScans {
			shard := ids.ShardID(index)
			if ctx.Err() != nil || !checker.isFollowerScanDue(shard, lastScans[shard], pauseEnd) {
				continue
			}
			yielder := processlimit.NewYielder()
			err := checker.scanFollower(ctx, shard, yielder)
			if err != nil && ctx.Err() == nil && !lastScans[shard].hasError {
				checker.config.Logger.Error("scan of a follower failed", "shard", shard, "error", err)
			}
			lastScans[shard] = followerScan{endedAt: time.Now(), duration: yielder.GetWorkDuration(), hasError: err != nil}
			if duration := lastScans[shard].duration; time.Until(pauseEnd) < followerPauseFactor*duration {
				pauseEnd = time.Now().Add(followerPauseFactor * duration)
			}
		}
	})
}

func (checker *Checker) isFollowerScanDue(shard ids.ShardID, last followerScan, pauseEnd time.Time) bool {
	if checker.terms[shard].Load() != nil {
		return false
	}
	baseline, healthBound := checker.getTable(shard).getBound()
	if baseline == nil && !last.hasError {
		return true
	}
	// The scans of leaders go first, because they share the disk.
	if healthBound == noHealthBound || len(checker.cores) > 0 || time.Now().Before(pauseEnd) {
		return false
	}
	state := checker.fleet.Get()
	period := followerPeriodFactor * getScanPeriod(last.duration, len(checker.tables), state.assessor.GetView().Settings)
	if baseline == nil || state.hasLargeChangeSince(baseline) {
		period = minScanPeriod
	}
	return time.Since(last.endedAt) >= period
}

var errBecameLeader = errors.New("the coordinator has become the leader")

// scanFollower leaves the table without a baseline if this coordinator has no replica of shard.
func (checker *Checker) scanFollower(ctx context.Context, shard ids.ShardID, yielder *processlimit.Yielder) error {
	state := checker.fleet.Get()
	scan := checker.beginFollowerScan(shard, state)
	if scan == nil {
		return nil
	}
	defer scan.end()
	err := checker.config.ReadReplica(shard.Group(), func(store kv.Reader) error {
		var holders record.Holders
		err := metadata.ScanSegments(store, func(segment record.View) error {
			if checker.terms[shard].Load() != nil {
				return errBecameLeader
			}
			segment.ReadHolders(&holders)
			scan.addSegment(segment, &holders, state.assessor.GetHealth(holders.GetAliases()))
			return yielder.CountRow(ctx)
		})
		if err == nil {
			scan.complete()
		}
		return err
	})
	if errors.Is(err, errBecameLeader) {
		return nil
	}
	return err
}

// beginFollowerScan returns nil during a term, whose scan it would end.
func (checker *Checker) beginFollowerScan(shard ids.ShardID, state *fleetState) *tableScan {
	checker.termStartMutex.Lock()
	defer checker.termStartMutex.Unlock()
	if checker.terms[shard].Load() != nil {
		return nil
	}
	return checker.getTable(shard).beginScan(state)
}
