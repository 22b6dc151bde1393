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
	"github.com/nimbara/nimbara/proto/callpb"
)

const (
	// maxActiveCalls bounds the calls of one stream whose replies are unsent, like gRPC's limit
	// on the streams of a connection. At the limit the server stops reading.
	maxActiveCalls = 4096
	// maxIdleWorkers bounds the goroutines that a stream keeps for their grown stacks.
	maxIdleWorkers = 64
)

// Server executes the calls of one service. It does not meter their memory, so only
// the cluster's own processes may use it.
type Server struct {
	callpb.UnimplementedCallsServer
	implementation any
	interceptor    grpc.UnaryServerInterceptor
	// handlers is keyed by full method name.
	handlers map[string]grpc.MethodHandler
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

func (server *Server) executeCall(ctx context.Context, call *callpb.Call) ([]byte, error) {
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
	response, err := handler(server.implementation, ctx, decodeRequest, server.interceptor)
	if err != nil {
		return nil, err
	}
	return encodeMessage(response)
}

// Exchange implements callpb.CallsServer. It cancels and awaits its calls before it returns.
func (server *Server) Exchange(exchange callpb.Calls_ExchangeServer) error {
	ctx, cancel := context.WithCancel(grpc.NewContextWithServerTransportStream(exchange.Context(), callTransport{}))
	stream := &serverStream{
		server:   server,
		exchange: exchange,
		ctx:      ctx,
		permits:  make(chan struct{}, maxActiveCalls),
		handoff:  make(chan activeCall),
		replies:  batchqueue.NewPaced[*callpb.Reply](batchInterval),
		cancels:  map[uint64]context.CancelFunc{},
	}
	defer stream.goroutines.Wait()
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
	server     *Server
	exchange   callpb.Calls_ExchangeServer
	ctx        context.Context
	goroutines sync.WaitGroup
	// permits has one element per call whose reply is unsent.
	permits chan struct{}
	// handoff passes a call to an idle worker.
	handoff         chan activeCall
	idleWorkerCount atomic.Int32
	replies         *batchqueue.Queue[*callpb.Reply]

	mutex sync.Mutex
	// cancels is keyed by the ID of each executing call.
	cancels map[uint64]context.CancelFunc
}

type activeCall struct {
	*callpb.Call
	ctx context.Context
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
		return context.WithCancel(stream.ctx)
	}
	return context.WithTimeout(stream.ctx, time.Duration(call.TimeoutNanos))
}

func (stream *serverStream) startCall(call *callpb.Call) {
	ctx, cancel := stream.newCallContext(call)
	stream.mutex.Lock()
	stream.cancels[call.Id] = cancel
	stream.mutex.Unlock()
	active := activeCall{Call: call, ctx: ctx}
	select {
	case stream.handoff <- active:
	default:
		stream.goroutines.Go(func() { stream.runWorker(active) })
	}
}

func (stream *serverStream) cancelCall(id uint64) {
	stream.mutex.Lock()
	cancel := stream.cancels[id]
	delete(stream.cancels, id)
	stream.mutex.Unlock()
	if cancel != nil {
		cancel()
	}
}

func (stream *serverStream) runWorker(call activeCall) {
	for hasCall := true; hasCall; call, hasCall = stream.waitForCall() {
		response, err := stream.server.executeCall(call.ctx, call.Call)
		stream.cancelCall(call.Id)
		reply := &callpb.Reply{Id: call.Id, Response: response}
		if err != nil {
			reply.Status = encodeStatus(err)
		}
		stream.replies.Push(reply)
	}
}

func (stream *serverStream) waitForCall() (call activeCall, hasCall bool) {
	idleWorkerCount := stream.idleWorkerCount.Add(1)
	defer stream.idleWorkerCount.Add(-1)
	if idleWorkerCount > maxIdleWorkers {
		return activeCall{}, false
	}
	select {
	case call := <-stream.handoff:
		return call, true
	case <-stream.ctx.Done():
		return activeCall{}, false
	}
}

func (stream *serverStream) sendReplies(replies []*callpb.Reply) error {
	for batch := range splitBySize(replies) {
		if err := stream.exchange.Send(&callpb.ReplyBatch{Replies: batch}); err != nil {
			return err
		}
		for range batch {
			<-stream.permits
		}
	}
	return nil
}
