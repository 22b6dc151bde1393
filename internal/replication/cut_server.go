package replication

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// maxProposalDelay is a round trip between continents.
	maxProposalDelay = 250 * time.Millisecond
	// proposalDelayMargin starts a delay early, because a proposal reaches the log after up to one requestInterval.
	proposalDelayMargin = 2 * requestInterval
	// maxCutLeadTime bounds the time for which a call of MarkCut waits for the end of its window.
	maxCutLeadTime   = time.Minute
	markPollInterval = 5 * time.Millisecond
)

// elapsedInterval is measured from Host.startTime.
type elapsedInterval struct{ start, end time.Duration }

// cutWindow is one call of MarkCut. Cutter has the safety argument. Host.mutex guards it.
type cutWindow struct {
	elapsedInterval
	hasStarted bool
	marks      []*pb.CutMark
}

// advanceCutWindows requires h.mutex, and precedes each update of the node. Logs and commit indexes change only
// in updates, so it sees the node as of a window's start or end however late it runs.
func (h *Host) advanceCutWindows() {
	if len(h.cutWindows) == 0 {
		return
	}
	now := time.Since(h.startTime)
	for _, window := range h.cutWindows {
		if !window.hasStarted && now >= window.start {
			window.markLogEnds(h.node, len(h.groups))
		}
		if now >= window.end {
			for _, mark := range window.marks {
				mark.IsExact = h.node.IsLastCommittedCommand(ids.GroupID(mark.Group), mark.State)
			}
		}
	}
	h.cutWindows = slices.DeleteFunc(h.cutWindows, func(window *cutWindow) bool { return now >= window.end })
}

func (window *cutWindow) markLogEnds(node *consensus.Node, groupCount int) {
	window.hasStarted = true
	for id := range ids.GroupID(groupCount) {
		if state := node.PreviewLogEnd(id); state != nil {
			window.marks = append(window.marks, &pb.CutMark{Group: uint32(id), State: state})
		}
	}
}

// waitForProposalDelay returns within maxProposalDelay plus proposalDelayMargin.
func (h *Host) waitForProposalDelay() {
	if delay := h.proposalDelay.Load(); delay != nil {
		if now := time.Since(h.startTime); now >= delay.start {
			time.Sleep(delay.end - now)
		}
	}
}

func (server adminServer) PrepareCut(context.Context, *pb.PrepareCutRequest) (*pb.ClockReading, error) {
	host := server.host
	host.changes.renewSubscription()
	return &pb.ClockReading{ClockId: host.startTime.UnixNano(), ElapsedNanos: int64(time.Since(host.startTime))}, nil
}

func (server adminServer) MarkCut(ctx context.Context, request *pb.MarkCutRequest) (*pb.MarkCutResponse, error) {
	host := server.host
	if request.ClockId != host.startTime.UnixNano() {
		return nil, fmt.Errorf("the coordinator has restarted since PrepareCut: %w", rpcerror.ErrUnavailable)
	}
	window := &cutWindow{elapsedInterval: elapsedInterval{time.Duration(request.StartNanos), time.Duration(request.EndNanos)}}
	if latestEnd := time.Since(host.startTime) + maxCutLeadTime; window.start > window.end || window.end > latestEnd {
		return nil, fmt.Errorf("%w: the window is from %s to %s, expected an end between its start and %s",
			rpcerror.ErrInvalidArgument, window.start, window.end, latestEnd)
	}
	if err := host.observeCutWindow(ctx, window, time.Duration(request.DelayNanos)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(MarkBackgroundWork(ctx), time.Duration(request.TimeoutNanos))
	defer cancel()
	var confirmations sync.WaitGroup
	for index, mark := range window.marks {
		confirmations.Go(func() {
			if host.groups[mark.Group].confirmMark(ctx, mark.State) != nil {
				window.marks[index] = nil
			}
		})
	}
	confirmations.Wait()
	marks := slices.DeleteFunc(window.marks, func(mark *pb.CutMark) bool { return mark == nil })
	host.mutex.Lock()
	defer host.mutex.Unlock()
	for _, mark := range marks {
		mark.IsExact = mark.IsExact && host.node.IsLastCommandReadByFollowers(ids.GroupID(mark.Group), mark.State)
	}
	return &pb.MarkCutResponse{Marks: marks}, nil
}

// observeCutWindow returns nil once window has ended, after which the host does not refer to it.
func (h *Host) observeCutWindow(ctx context.Context, window *cutWindow, delay time.Duration) error {
	isScheduled := false
	h.updateNode(func(*consensus.Node) {
		isScheduled = time.Since(h.startTime) < window.start
		if isScheduled {
			h.cutWindows = append(h.cutWindows, window)
		}
	})
	if !isScheduled {
		return fmt.Errorf("the request arrived after the start of its window: %w", rpcerror.ErrUnavailable)
	}
	if delay > 0 {
		interval := &elapsedInterval{window.start - proposalDelayMargin, window.start + min(delay, maxProposalDelay)}
		h.proposalDelay.Store(interval)
		defer h.proposalDelay.CompareAndSwap(interval, nil)
	}
	if err := poll.SleepFor(ctx, window.end-time.Since(h.startTime)); err != nil {
		return err
	}
	hasEnded := false
	h.updateNode(func(*consensus.Node) { hasEnded = !slices.Contains(h.cutWindows, window) })
	if !hasEnded {
		return fmt.Errorf("the coordinator is stopping: %w", rpcerror.ErrUnavailable)
	}
	return nil
}

// confirmMark returns nil once logEnd is applied, and a quorum has confirmed that no later leader had been
// elected at the time of the call.
func (g *hostedGroup) confirmMark(ctx context.Context, logEnd *pb.AppliedState) error {
	if _, err := g.awaitFuture(ctx, g.joinRead(), consensus.ErrNotLeader); err != nil {
		return err
	}
	return poll.WaitUntil(ctx, markPollInterval, func() error {
		applied := g.appliedState.Load()
		if applied.Term != logEnd.Term || applied.Configuration.GetEpoch() != logEnd.Configuration.GetEpoch() {
			return poll.NewPermanentError(g.newNotLeaderError())
		}
		if applied.Index < logEnd.Index {
			return fmt.Errorf("the applied index is %d, expected %d", applied.Index, logEnd.Index)
		}
		return nil
	})
}
