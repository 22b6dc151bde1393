package backup

import (
	"cmp"
	"context"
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
	// maxDumpAge bounds the time for which an idle cluster's archive depends on one file.
	maxDumpAge = 7 * 24 * time.Hour
)

type dumpResult struct {
	group ids.GroupID
	dump  archive.Dump
	err   error
}

// findDueDump returns the group with the oldest dump, or none, among those whose dump is due and can start now.
func (current *session) findDueDump() (group ids.GroupID, isDue bool) {
	if len(current.runningDumps) >= maxRunningDumps || time.Now().Before(current.nextDumpAt) {
		return 0, false
	}
	var totalSize int64
	for _, progress := range current.groups {
		totalSize += progress.dump.Size
	}
	renewalOffset := current.writer.GetEnd() - max(totalSize, minRenewalBytes)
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

// startDump returns once the dump's position is known, or it has failed. The error is that of the archive.
func (current *session) startDump(ctx context.Context, id ids.GroupID) error {
	file, err := current.writer.CreateDump(id)
	if err != nil {
		return err
	}
	group := &current.groups[id]
	leader := group.leader
	current.runningDumps[id] = leader
	ctx, cancel := context.WithCancelCause(ctx)
	// The download continues only after its state is accepted, so no dump at an unknown position is completed.
	states := make(chan *replicationpb.AppliedState)
	accepted := make(chan struct{})
	current.dumpTasks.Go(func() {
		defer cancel(nil)
		err := current.downloadDump(ctx, leader, id, file, func(state *replicationpb.AppliedState) {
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
	select {
	case state := <-states:
		if state.ClusterId != current.clusterID {
			cancel(fmt.Errorf("it is of cluster %x, expected %x", state.ClusterId, current.clusterID))
			break
		}
		if group.position == nil || !replication.IsSameHistory(group.position, state) {
			*group = groupProgress{position: replication.NewViewPosition(uint32(id), state), chainStart: file.Offset, leader: leader}
		}
		close(accepted)
	case <-time.After(current.callTimeout):
		cancel(fmt.Errorf("it has not begun within %s", current.callTimeout))
		current.nextDumpAt = time.Now().Add(roundInterval)
	case <-ctx.Done():
	}
	return nil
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

func (current *session) finishDump(result dumpResult) {
	leader := current.runningDumps[result.group]
	delete(current.runningDumps, result.group)
	group := &current.groups[result.group]
	if result.err != nil {
		group.leader = "" // The next round finds it.
		current.dumpRetryDelay = poll.DoubleDelay(current.dumpRetryDelay, minRetryDelay, maxRetryDelay)
		current.nextDumpAt = time.Now().Add(current.dumpRetryDelay)
		current.Logger.Warn("a dump has failed", "group", result.group.String(), "coordinator", leader, "error", result.err)
		return
	}
	current.dumpRetryDelay = 0
	if group.chainStart != 0 && result.dump.Offset >= group.chainStart {
		group.dump = result.dump
	}
}
