package callstream

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/batchqueue"
	"github.com/nimbara/nimbara/internal/rpc/overload"
	"github.com/nimbara/nimbara/proto/callpb"
)

const (
	// maxActiveCalls bounds the calls of one stream whose replies are unsent, like gRPC's limit
	// on the streams of a connection. At the limit the server stops reading.
	maxActiveCalls = 4096
	// maxIdleWorkers bounds the goroutines that all streams keep for their grown stacks. It covers the calls
	// that a saturated coordinator executes at once.
	maxIdleWorkers = 2048
)

// Server executes the calls of one service. It does not meter their requests, so only
// the cluster's own processes may use it.
type Server struct {
	callpb.UnimplementedCallsServer
	implementation any
	interceptor    grpc.UnaryServerInterceptor
	// handlers is keyed by full method name.
	handlers        map[string]grpc.MethodHandler
	idleWorkerCount atomic.Int32
}

// NewServer returns a server that passes each call of service through interceptor.
func NewServer(service *grpc.ServiceDesc, implementation any, interceptor grpc.UnaryServerInterceptor) *Server {
	server := &Server{
		implementation: implementation,
		interceptor:    interceptor,
		handlers:       map[string]grpc.MethodHandler{},
	}
	for _, method := range service.Methods {
		server.handlers["/"+service.ServiceName+"/"+method.MethodName] = method.Handler
	}
	return server
}

// unsentReply holds the memory of its response until it has been sent.
type unsentReply struct {
	*callpb.Reply
	// reserved is nil unless the interceptor has returned one.
	reserved *overload.ReservedResponse
}

func (reply unsentReply) releaseMemory() {
	if reply.reserved != nil {
		reply.reserved.Release()
	}
}

func (server *Server) answerCall(ctx context.Context, call *callpb.Call) unsentReply {
	reply := unsentReply{Reply: &callpb.Reply{Id: call.Id}}
	response, err := server.executeCall(ctx, call)
	reply.reserved, _ = response.(*overload.ReservedResponse)
	if reply.reserved != nil {
		reply.Response, err = limitMessageSize(reply.reserved.Message, reply.reserved.Encoded)
	} else if err == nil {
		reply.Response, err = encodeMessage(response)
	}
	if err != nil {
		reply.Status = encodeStatus(err)
	}
	return reply
}

func (server *Server) executeCall(ctx context.Context, call *callpb.Call) (any, error) {
	handler, found := server.handlers[call.Method]
	if !found {
		return nil, status.Errorf(codes.Unimplemented, "method %.200q is not available on a call stream", call.Method)
	}
	decodeRequest := func(request any) error {
		if err := proto.Unmarshal(call.Request, request.(proto.Message)); err != nil {
			return status.Errorf(codes.InvalidArgument, "decode the request of %s: %v", call.Method, err)
		}
		return nil
	}
	ctx = metadata.NewIncomingContext(ctx, decodeMetadata(call.Metadata))
	return handler(server.implementation, ctx, decodeRequest, server.interceptor)
}

// Exchange implements callpb.CallsServer. It cancels and awaits its calls before it returns.
func (server *Server) Exchange(exchange callpb.Calls_ExchangeServer) error {
	ctx, cancel := context.WithCancel(grpc.NewContextWithServerTransportStream(exchange.Context(), callTransport{}))
	stream := &serverStream{
		server:   server,
		exchange: exchange,
		ctx:      ctx,
		values:   context.WithoutCancel(ctx),
		permits:  make(chan struct{}, maxActiveCalls),
		replies:  batchqueue.NewPaced[unsentReply](batchInterval),
		cancels:  map[uint64]context.CancelFunc{},
	}
	defer stream.goroutines.Wait()
	defer stream.endCalls()
	defer cancel()
	stream.goroutines.Go(func() {
		_ = stream.replies.Consume(ctx, stream.sendReplies) // A failed Send ends the stream, and Recv reports it.
	})
	return stream.receiveCalls()
}

// callTransport discards the headers and trailers that a call sets, which would otherwise
// accumulate on its stream. The header of the stream applies to all replies.
type callTransport struct{}

func (callTransport) Method() string               { return callpb.Calls_Exchange_FullMethodName }
func (callTransport) SetHeader(metadata.MD) error  { return nil }
func (callTransport) SendHeader(metadata.MD) error { return nil }
func (callTransport) SetTrailer(metadata.MD) error { return nil }

// serverStream is the state of one call of Exchange.
type serverStream struct {
	server   *Server
	exchange callpb.Calls_ExchangeServer
	ctx      context.Context
	// values is ctx without its cancellation, for which each call would have to register.
	values     context.Context
	goroutines sync.WaitGroup
	// permits has one element per call whose reply is unsent.
	permits chan struct{}
	replies *batchqueue.Queue[unsentReply]

	// mutex guards the fields below.
	mutex sync.Mutex
	// cancels is keyed by the ID of each executing call.
	cancels map[uint64]context.CancelFunc
	// idleWorkers is a stack, so that the next call runs where the processor's cache is warm.
	idleWorkers []chan activeCall
	hasEnded    bool
}

type activeCall struct {
	*callpb.Call
	ctx    context.Context
	cancel context.CancelFunc
}

func (stream *serverStream) receiveCalls() error {
	for {
		batch, err := stream.exchange.Recv()
		if err != nil {
			return err
		}
		for _, id := range batch.CanceledIds {
			stream.cancelCall(id)
		}
		for _, call := range batch.Calls {
			select {
			case stream.permits <- struct{}{}:
				stream.startCall(call)
			case <-stream.ctx.Done():
				return stream.ctx.Err()
			}
		}
	}
}

func (stream *serverStream) newCallContext(call *callpb.Call) (context.Context, context.CancelFunc) {
	if call.TimeoutNanos == 0 {
		return context.WithCancel(stream.values)
	}
	return context.WithTimeout(stream.values, time.Duration(call.TimeoutNanos))
}

func (stream *serverStream) startCall(call *callpb.Call) {
	ctx, cancel := stream.newCallContext(call)
	stream.mutex.Lock()
	stream.cancels[call.Id] = cancel
	worker := stream.popIdleWorker()
	stream.mutex.Unlock()
	if worker == nil {
		worker = make(chan activeCall, 1)
		stream.goroutines.Go(func() { stream.runWorker(worker) })
	}
	worker <- activeCall{Call: call, ctx: ctx, cancel: cancel}
}

// popIdleWorker requires mutex. It returns nil if no worker is idle.
func (stream *serverStream) popIdleWorker() chan activeCall {
	if len(stream.idleWorkers) == 0 {
		return nil
	}
	lastIndex := len(stream.idleWorkers) - 1
	worker := stream.idleWorkers[lastIndex]
	stream.idleWorkers = stream.idleWorkers[:lastIndex]
	stream.server.idleWorkerCount.Add(-1)
	return worker
}

func (stream *serverStream) cancelCall(id uint64) {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if cancel := stream.cancels[id]; cancel != nil {
		cancel()
	}
}

// endCalls follows the last startCall.
func (stream *serverStream) endCalls() {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	stream.hasEnded = true
	for _, cancel := range stream.cancels {
		cancel()
	}
	for len(stream.idleWorkers) > 0 {
		close(stream.popIdleWorker())
	}
}

func (stream *serverStream) runWorker(worker chan activeCall) {
	growStack(0)
	for call := range worker {
		reply := stream.server.answerCall(call.ctx, call.Call)
		call.cancel()
		stream.finishCall(call.Id, worker)
		stream.replies.Push(reply)
	}
}

// growStack gives the goroutine a stack that suffices for a read of the store. That copies two frames once,
// where growth on demand copies a deep stack several times.
//
//go:noinline
func growStack(index int) byte {
	var frame [12 << 10]byte
	return frame[index]
}

// finishCall makes worker idle, or closes it.
func (stream *serverStream) finishCall(id uint64, worker chan activeCall) {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	delete(stream.cancels, id)
	if stream.hasEnded || stream.server.idleWorkerCount.Load() >= maxIdleWorkers {
		close(worker)
		return
	}
	stream.server.idleWorkerCount.Add(1)
	stream.idleWorkers = append(stream.idleWorkers, worker)
}

func (stream *serverStream) sendReplies(replies []unsentReply) error {
	for batch := range splitBySize(replies, getReplySize) {
		message := &callpb.ReplyBatch{Replies: make([]*callpb.Reply, len(batch))}
		for index, reply := range batch {
			message.Replies[index] = reply.Reply
		}
		if err := stream.exchange.Send(message); err != nil {
			return err
		}
		for _, reply := range batch {
			reply.releaseMemory()
			<-stream.permits
		}
	}
	return nil
}
