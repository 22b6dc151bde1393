package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/backup/archive"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// maxRunningDumps fills a link of 10 Gbit/s. Each coordinator sends one at a time, which takes at most a core there.
	maxRunningDumps = 8
	// A group is dumped again once the changes of all groups since its dump exceed the size of all dumps, and
	// minRenewalBytes. So dumps at most double the archive's growth, and changes at most double a restore's input.
	minRenewalBytes = 16 << 20
	// renewalsPerMaxSize lowers minRenewalBytes, so that the newest restore point needs a small part of --max-size.
	renewalsPerMaxSize = 4
	// maxDumpAge bounds the time for which an idle cluster's archive depends on one file.
	maxDumpAge = 7 * 24 * time.Hour
)

type dumpResult struct {
	group ids.GroupID
	dump  archive.Dump
	err   error
}

// manageDumps starts and finishes dumps until nextRoundAt. It does so once even if that has passed, so that slow rounds
// do not stop the renewal. The error is that of the archive or of ctx.
func (current *session) manageDumps(ctx context.Context, nextRoundAt time.Time) (err error) {
	for {
		for len(current.finishedDumps) > 0 && err == nil {
			err = current.finishDump(<-current.finishedDumps)
		}
		select {
		case damage := <-current.foundDamage:
			current.endDamagedChains(damage)
		default:
		}
		if err == nil {
			err = current.startDueDumps(ctx)
		}
		if err = cmp.Or(err, ctx.Err()); err != nil || !time.Now().Before(nextRoundAt) {
			return err
		}
		select {
		case result := <-current.finishedDumps:
			err = current.finishDump(result)
		case <-time.After(time.Until(nextRoundAt)):
		case <-ctx.Done():
		}
	}
}

// endDamagedChains stops the restore points until the groups that depend on a damaged file are dumped again.
func (current *session) endDamagedChains(damage archive.Damage) {
	for id, offset := range damage.DumpOffsets {
		if id < len(current.groups) && offset != 0 && current.groups[id].dump.Offset == offset {
			current.groups[id].endChain()
			current.Logger.Warn("a file of the archive is damaged, so a group is dumped again",
				"group", ids.GroupID(id).String(), "damage", damage.Causes)
		}
	}
}

// startDueDumps returns once the position of each dump that it has started is known, or the dump has failed.
func (current *session) startDueDumps(ctx context.Context) error {
	var waits []func()
	for group, isDue := current.findDueDump(); isDue; group, isDue = current.findDueDump() {
		waitForPosition, err := current.startDump(ctx, group)
		if err != nil {
			return err
		}
		waits = append(waits, waitForPosition)
	}
	for _, waitForPosition := range waits {
		waitForPosition()
	}
	return nil
}

// getRenewalBytes returns the growth of the stream after which a group is dumped again.
func (current *session) getRenewalBytes() int64 {
	var totalSize int64
	for _, progress := range current.groups {
		totalSize += progress.dump.Size
	}
	if maxSize := current.Limits.MaxSize; maxSize != 0 {
		return max(totalSize, min(minRenewalBytes, maxSize/renewalsPerMaxSize))
	}
	return max(totalSize, minRenewalBytes)
}

// findDueDump returns the group with the oldest dump, or none, among those whose dump is due and can start now.
func (current *session) findDueDump() (group ids.GroupID, isDue bool) {
	if len(current.runningDumps) >= maxRunningDumps || time.Now().Before(current.nextDumpAt) {
		return 0, false
	}
	renewalOffset := current.writer.GetEnd() - current.getRenewalBytes()
	busyCoordinators := slices.Collect(maps.Values(current.runningDumps))
	for index, progress := range current.groups {
		candidate := ids.GroupID(index)
		_, isRunning := current.runningDumps[candidate]
		canStart := !isRunning && progress.leader != "" && !slices.Contains(busyCoordinators, progress.leader)
		needsDump := progress.dump.Offset <= max(renewalOffset, 0) || time.Since(progress.dump.CompletedAt) > maxDumpAge
		if canStart && needsDump && (!isDue || progress.dump.Offset < current.groups[group].dump.Offset) {
			group = candidate
			isDue = true
		}
	}
	return group, isDue
}

// startDump returns an error of the archive. The caller must call waitForPosition before the next cut, or cancel ctx.
func (current *session) startDump(ctx context.Context, id ids.GroupID) (waitForPosition func(), err error) {
	file, err := current.writer.CreateDump(id)
	if err != nil {
		return nil, err
	}
	group := &current.groups[id]
	leader := group.leader
	current.runningDumps[id] = leader
	ctx, cancel := context.WithCancelCause(ctx)
	startError := fmt.Errorf("it has not begun within %s", current.callTimeout)
	startTimer := time.AfterFunc(current.callTimeout, func() { cancel(startError) })
	// The download continues only after its state is accepted, so no dump at an unknown position is completed.
	states := make(chan *replicationpb.AppliedState)
	accepted := make(chan struct{})
	current.dumpTasks.Go(func() {
		defer cancel(nil)
		defer startTimer.Stop()
		err := current.downloadDump(ctx, leader, id, file, func(state *replicationpb.AppliedState) {
			startTimer.Stop()
			select {
			case states <- state:
			case <-ctx.Done():
			}
			select {
			case <-accepted:
			case <-ctx.Done():
			}
		})
		result := dumpResult{group: id}
		result.dump, result.err = file.Finish(cmp.Or(context.Cause(ctx), err))
		current.finishedDumps <- result
	})
	return func() {
		select {
		case state := <-states:
			if state.ClusterId != current.clusterID {
				cancel(fmt.Errorf("it is of cluster %x, expected %x", state.ClusterId, current.clusterID))
				return
			}
			if group.position == nil || !replication.IsSameHistory(group.position, state) {
				*group = groupProgress{position: replication.NewViewPosition(uint32(id), state), chainStart: file.Offset, leader: leader}
			}
			close(accepted)
		case <-ctx.Done():
			if errors.Is(context.Cause(ctx), startError) {
				current.nextDumpAt = time.Now().Add(roundInterval)
			}
		}
	}, nil
}

func (current *session) downloadDump(
	ctx context.Context, leader string, group ids.GroupID, file *archive.PartialDump, observeState func(*replicationpb.AppliedState),
) error {
	connection, err := current.DumpCoordinators.GetConnection(ctx, leader)
	if err == nil {
		_, err = replication.DownloadDump(ctx, connection, group, file, observeState)
	}
	return err
}

// finishDump returns an error if the next restore point needs the dump, and the disk has no room for it.
func (current *session) finishDump(result dumpResult) error {
	leader := current.runningDumps[result.group]
	delete(current.runningDumps, result.group)
	group := &current.groups[result.group]
	if result.err != nil {
		group.leader = "" // The next round finds it.
		current.dumpRetryDelay = poll.DoubleDelay(current.dumpRetryDelay, minRetryDelay, maxRetryDelay)
		current.nextDumpAt = time.Now().Add(current.dumpRetryDelay)
		current.Logger.Warn("a dump has failed", "group", result.group.String(), "coordinator", leader, "error", result.err)
		if group.dump.Offset == 0 && isLackOfSpace(result.err) {
			current.nextDumpAt = time.Now().Add(max(current.dumpRetryDelay, archive.MaxPointInterval))
			return result.err
		}
		return nil
	}
	current.dumpRetryDelay = 0
	current.uninspectedBytes += result.dump.Size
	if group.chainStart != 0 && result.dump.Offset >= group.chainStart {
		group.dump = result.dump
	}
	return nil
}
