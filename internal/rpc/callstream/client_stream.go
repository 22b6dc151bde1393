package callstream

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/base/batchqueue"
	"github.com/nimbara/nimbara/proto/callpb"
)

// clientStream is one Exchange stream. Callers never write to it themselves, so a server
// that stops reading cannot block them beyond their contexts.
type clientStream struct {
	// ctx ends, with the cause, when the stream fails.
	ctx  context.Context
	fail context.CancelCauseFunc
	// events grows only while the server does not read, which the stall timeout bounds.
	events *batchqueue.Queue[callEvent]
	// permits has one element per call in progress. With the probe, they stay within maxActiveCalls,
	// so the server never stops reading because of calls whose cancellations it has not read.
	permits             chan struct{}
	initialStallTimeout time.Duration
	// hasNewReply is cleared by each check of detectStall.
	hasNewReply atomic.Bool
	// hasSlowDirectCall requests a probe for a call outside the stream. Each check clears it too.
	hasSlowDirectCall atomic.Bool

	// mutex guards the fields below.
	mutex   sync.Mutex
	lastID  uint64
	pending map[uint64]*pendingCall
}

// callEvent is the start or the cancellation of a call.
type callEvent struct {
	id         uint64
	isCanceled bool
}

type pendingCall struct {
	call  *callpb.Call
	reply chan *callpb.Reply
}

func newClientStream(initialStallTimeout time.Duration) *clientStream {
	ctx, fail := context.WithCancelCause(context.Background())
	return &clientStream{
		ctx:                 ctx,
		fail:                fail,
		events:              batchqueue.NewPaced[callEvent](batchInterval),
		permits:             make(chan struct{}, maxActiveCalls-1),
		initialStallTimeout: initialStallTimeout,
		pending:             map[uint64]*pendingCall{},
	}
}

func (stream *clientStream) startCall(call *callpb.Call) *pendingCall {
	pending := &pendingCall{call: call, reply: make(chan *callpb.Reply, 1)}
	stream.mutex.Lock()
	stream.lastID++
	call.Id = stream.lastID
	stream.pending[call.Id] = pending
	stream.mutex.Unlock()
	stream.events.Push(callEvent{id: call.Id})
	return pending
}

func (stream *clientStream) executeCall(ctx context.Context, call *callpb.Call) (*callpb.Reply, error) {
	// After a failure of the stream, every holder returns its permit.
	select {
	case stream.permits <- struct{}{}:
		defer func() { <-stream.permits }()
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	pending := stream.startCall(call)
	select {
	case reply := <-pending.reply:
		return reply, nil
	case <-stream.ctx.Done():
		return nil, convertStreamError(context.Cause(stream.ctx))
	case <-ctx.Done():
		if stream.removeCall(call.Id) != nil {
			stream.events.Push(callEvent{id: call.Id, isCanceled: true})
		}
		return nil, status.FromContextError(ctx.Err()).Err()
	}
}

// convertStreamError keeps the server's refusal of this client, which a retry would not change.
func convertStreamError(err error) error {
	if code := status.Code(err); code == codes.PermissionDenied || code == codes.Unauthenticated {
		return err
	}
	return status.Errorf(codes.Unavailable, "call stream: %s", status.Convert(err).Message())
}

// removeCall returns nil if the call was already answered or canceled.
func (stream *clientStream) removeCall(id uint64) *pendingCall {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	pending := stream.pending[id]
	delete(stream.pending, id)
	return pending
}

// run returns when the stream has failed.
func (stream *clientStream) run(connection grpc.ClientConnInterface) {
	startTime := time.Now()
	exchange, err := callpb.NewCallsClient(connection).Exchange(stream.ctx)
	if err != nil {
		stream.fail(err)
		return
	}
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	goroutines.Go(func() { stream.detectStall(time.Since(startTime)) })
	goroutines.Go(func() {
		// A failed Send ends the stream, and Recv reports the cause.
		_ = stream.events.Consume(stream.ctx, func(events []callEvent) error {
			return stream.sendEvents(exchange, events)
		})
	})
	stream.fail(stream.receiveReplies(exchange))
}

func (stream *clientStream) sendEvents(exchange callpb.Calls_ExchangeClient, events []callEvent) error {
	calls, canceledIDs := stream.resolveEvents(events)
	// Cancellations are first, because the calls may need their permits on the server.
	if len(canceledIDs) > 0 {
		if err := exchange.Send(&callpb.CallBatch{CanceledIds: canceledIDs}); err != nil {
			return err
		}
	}
	for batch := range splitBySize(calls, getCallSize) {
		if err := exchange.Send(&callpb.CallBatch{Calls: batch}); err != nil {
			return err
		}
	}
	return nil
}

// resolveEvents omits the calls that were canceled while they were queued.
func (stream *clientStream) resolveEvents(events []callEvent) (calls []*callpb.Call, canceledIDs []uint64) {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	for _, event := range events {
		if event.isCanceled {
			canceledIDs = append(canceledIDs, event.id)
		} else if pending := stream.pending[event.id]; pending != nil {
			calls = append(calls, pending.call)
		}
	}
	return calls, canceledIDs
}

func (stream *clientStream) receiveReplies(exchange callpb.Calls_ExchangeClient) error {
	for {
		batch, err := exchange.Recv()
		if err != nil {
			return err
		}
		stream.hasNewReply.Store(true)
		for _, reply := range batch.Replies {
			if pending := stream.removeCall(reply.Id); pending != nil {
				pending.reply <- reply
			}
		}
	}
}
