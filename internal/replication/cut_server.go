package replication

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// maxProposalDelay is a round trip between continents.
	maxProposalDelay = 250 * time.Millisecond
	// maxConfirmationDelay replaces it for MarkCutRequest.DelaysUntilConfirmed. Only overloaded coordinators need that long.
	maxConfirmationDelay = 2 * time.Second
	// preparationBalanceDelay lasts from PrepareCut until MarkCut arrives, so that a transfer in progress ends before the
	// window. It is half of the backup's interval, because a cut that waits for a frozen coordinator must not stop the balance.
	preparationBalanceDelay = time.Second
	// maxCutLeadTime bounds the time for which a call of MarkCut waits for the end of its window.
	maxCutLeadTime   = time.Minute
	markPollInterval = 5 * time.Millisecond
)

// elapsedInterval is measured from Host.startTime.
type elapsedInterval struct{ start, end time.Duration }

// cutWindow is one call of MarkCut. Cutter has the safety argument. Host.mutex guards it.
type cutWindow struct {
	elapsedInterval
	// Proposals wait from start to delayEnd.
	delayEnd             time.Duration
	hasStarted, hasEnded bool
	marks                []*pb.CutMark
}

// advanceCutWindows requires h.mutex, and precedes each update of the node. Logs and commit indexes change only
// in updates, so it sees the node as of a window's start or end however late it runs.
func (h *Host) advanceCutWindows() {
	if len(h.cutWindows) == 0 {
		return
	}
	now := time.Since(h.startTime)
	h.delaysProposals = false
	for _, window := range h.cutWindows {
		if !window.hasStarted && now >= window.start {
			window.markLogEnds(h.node, len(h.groups))
		}
		if !window.hasEnded && now >= window.end {
			window.hasEnded = true
			for _, mark := range window.marks {
				mark.IsExact = h.node.IsLastCommittedCommand(ids.GroupID(mark.Group), mark.State)
			}
		}
		h.delaysProposals = h.delaysProposals || window.hasStarted && now < window.delayEnd
	}
	h.cutWindows = slices.DeleteFunc(h.cutWindows, func(window *cutWindow) bool { return now >= max(window.end, window.delayEnd) })
	if !h.delaysProposals {
		for _, propose := range h.delayedProposals {
			propose(h.node)
		}
		h.delayedProposals = nil
	}
}

func (window *cutWindow) markLogEnds(node *consensus.Node, groupCount int) {
	window.hasStarted = true
	for id := range ids.GroupID(groupCount) {
		if state := node.PreviewLogEnd(id); state != nil {
			window.marks = append(window.marks, &pb.CutMark{Group: uint32(id), State: state})
		}
	}
}

// cutPeerServer implements pb.CutPeerServer.
type cutPeerServer struct {
	pb.UnsafeCutPeerServer
	adminServer
}

func (server adminServer) TakeCut(ctx context.Context, request *pb.TakeCutRequest) (*pb.TakeCutResponse, error) {
	host := server.host
	control := host.groups[ids.ControlGroup]
	if version := control.GetFeatureVersion(); version < feature.Version5 || host.config.GetPeerConnection == nil {
		return nil, status.Errorf(codes.Unimplemented, "the feature version is %d, and TakeCut needs %d", version, feature.Version5)
	}
	timeout := time.Duration(request.TimeoutNanos)
	if timeout <= 0 || timeout > maxCutLeadTime {
		return nil, fmt.Errorf("%w: the timeout is %s, expected up to %s", rpcerror.ErrInvalidArgument, timeout, maxCutLeadTime)
	}
	clients := map[string]pb.CutPeerClient{}
	for _, name := range request.Coordinators {
		if connection, err := host.config.GetPeerConnection(ctx, name); err == nil { // Otherwise its groups have no marks.
			clients[name] = pb.NewCutPeerClient(connection)
		}
	}
	return host.cutter.collectMarks(ctx, clients, timeout, host.convertToMajorityTime), nil
}

func (server adminServer) PrepareCut(_ context.Context, request *pb.PrepareCutRequest) (*pb.ClockReading, error) {
	host := server.host
	host.changes.renewSubscription()
	if request.GetPrecedesMark() {
		host.delayBalance(preparationBalanceDelay)
	}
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
	window.delayEnd = window.start + min(max(time.Duration(request.DelayNanos), 0), maxProposalDelay)
	if request.DelaysUntilConfirmed {
		window.delayEnd = window.start + maxConfirmationDelay
	}
	defer host.endProposalDelay(window)
	host.delayBalance(window.end + time.Duration(request.TimeoutNanos) - time.Since(host.startTime))
	defer host.delayBalance(0)
	if err := host.observeCutWindow(ctx, window); err != nil {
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

// observeCutWindow returns nil once window has ended, after which the host does not refer to its marks.
func (h *Host) observeCutWindow(ctx context.Context, window *cutWindow) error {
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
	hasEnded := false
	for _, instant := range []time.Duration{min(window.delayEnd, window.end), window.end} {
		if err := poll.SleepFor(ctx, instant-time.Since(h.startTime)); err != nil {
			return err
		}
		h.updateNode(func(*consensus.Node) { hasEnded = window.hasEnded })
	}
	if !hasEnded {
		return fmt.Errorf("the coordinator is stopping: %w", rpcerror.ErrUnavailable)
	}
	return nil
}

// leadsAnyGroup reports whether the member name does, as far as this host knows.
func (h *Host) leadsAnyGroup(name string) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for id := range ids.GroupID(len(h.groups)) {
		if leader, _ := h.node.GetLeader(id); leader == name {
			return true
		}
	}
	return false
}

// delayBalance keeps the leaders of a cut, because a group that changes its leader has no mark.
func (h *Host) delayBalance(delay time.Duration) {
	h.updateNode(func(node *consensus.Node) { node.DelayBalance(delay) })
}

func (h *Host) endProposalDelay(window *cutWindow) {
	h.updateNode(func(*consensus.Node) {
		window.delayEnd = 0
		h.advanceCutWindows()
	})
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
