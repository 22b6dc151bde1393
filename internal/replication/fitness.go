package replication

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	"github.com/nimbara/nimbara/internal/replication/fitness"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	diskSpaceInterval = 5 * time.Second
	// minFreeBytes holds the retained log and several flushes.
	minFreeBytes = 2 << 30
)

// DiskSpace describes the file system of Config.Directory.
type DiskSpace struct {
	FreeBytes uint64 `json:"free_bytes"`
	// RequiredBytes is the free space below which a compaction or a snapshot may fill the disk.
	RequiredBytes uint64 `json:"required_bytes"`
}

func (space DiskSpace) isLow() bool { return space.FreeBytes < space.RequiredBytes }

func (h *Host) runDiskSpaceChecks(ctx context.Context) error {
	poll.RunNowAndAtEachTick(ctx, diskSpaceInterval, func() {
		usage, err := vfs.Default.GetDiskUsage(h.config.Directory)
		if err != nil {
			h.config.Logger.Warn("cannot read the free disk space", "directory", h.config.Directory, "error", err)
			return
		}
		space := DiskSpace{FreeBytes: usage.AvailBytes, RequiredBytes: minFreeBytes + h.disk.state.GetUsedBytes()/2}
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.diskSpace = space
	})
	return nil
}

// runSchedulingProbes measures the wait for a thread of the operating system, and then that behind the runnable goroutines.
func (h *Host) runSchedulingProbes(ctx context.Context) error {
	ticks := time.Tick(consensus.TickInterval)
	for {
		select {
		case dueTime := <-ticks:
			runtime.Gosched()
			h.schedulingDelay.Store(int64(time.Since(dueTime)))
		case <-ctx.Done():
			return nil
		}
	}
}

// getFitnessStatus adds the problems that the node cannot measure. It requires h.mutex.
func (h *Host) getFitnessStatus() consensus.FitnessStatus {
	status := h.node.GetFitnessStatus()
	if space := h.diskSpace; space.isLow() {
		detail := fmt.Sprintf("its disk has %d MiB free, expected at least %d MiB; it stops when the disk is full",
			space.FreeBytes>>20, space.RequiredBytes>>20)
		status.Problems = append(status.Problems, &pb.Problem{Cause: string(fitness.CauseDiskSpace), Detail: detail})
	}
	return status
}

func (h *Host) tickNode(node *consensus.Node) {
	for _, group := range h.groups {
		node.RecordRequests(group.id, int(group.requestCount.Swap(0)))
	}
	node.RecordSchedulingDelay(time.Duration(h.schedulingDelay.Load()))
	node.SetLockedOut(h.transport.IsLockedOut())
	node.SetLowOnSpace(h.diskSpace.isLow())
	if h.config.GetReplacementTimeout != nil {
		node.SetReplacementTimeout(h.config.GetReplacementTimeout())
	}
	node.Tick()
	h.majorityClock.Store(int64(node.GetMajorityClock()))
	h.confirmedClock.Store(int64(node.GetConfirmedClock()))
}

// SetControlWeight is that of consensus.Node.
func (h *Host) SetControlWeight(shardCount int) {
	h.updateNode(func(node *consensus.Node) { node.SetControlWeight(shardCount) })
}

// RecordCallerReport replaces the list of members to which caller, a gateway or a worker, has a bad
// link. Those members give up their leaderships while the report is repeated.
// It returns consensus.Node.GetOwnDelay.
func (h *Host) RecordCallerReport(caller string, kind pb.CallerKind, unreachableMembers []string) (ownDelay time.Duration) {
	h.updateNode(func(node *consensus.Node) {
		node.RecordCallerReport(caller, kind, unreachableMembers)
		ownDelay = node.GetOwnDelay()
	})
	return ownDelay
}

type backgroundWorkKey struct{}

// MarkBackgroundWork returns a context whose requests do not count toward the load by which leaders are balanced.
// Such work moves between shards within seconds, and a transfer would restart it.
func MarkBackgroundWork(ctx context.Context) context.Context {
	return context.WithValue(ctx, backgroundWorkKey{}, struct{}{})
}

// GetWallTime implements Group.
func (g *hostedGroup) GetWallTime() time.Time { return g.host.convertToMajorityTime(time.Now()) }

// GetConfirmedWallTime implements Group.
func (g *hostedGroup) GetConfirmedWallTime() time.Time {
	wallTime := g.GetWallTime()
	confirmedTime := fitness.ClockOrigin(g.host.confirmedClock.Load()).GetTime(time.Since(g.host.startTime))
	if wallTime.Sub(confirmedTime) <= fitness.MaxClockSkew {
		return wallTime
	}
	return confirmedTime
}

func (h *Host) convertToMajorityTime(localTime time.Time) time.Time {
	majorityTime := fitness.ClockOrigin(h.majorityClock.Load()).GetTime(localTime.Sub(h.startTime))
	if majorityTime.Sub(localTime).Abs() <= fitness.MaxClockSkew {
		return localTime
	}
	return majorityTime
}
