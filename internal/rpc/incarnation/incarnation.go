// Package incarnation attaches the cluster incarnation to every reply of a coordinator,
// and makes a client refuse the replies of an incarnation below the highest it has seen.
package incarnation

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/clusterpb"
)

// metadataKey is omitted for incarnation 0, so a cluster that was never restored sends nothing.
const metadataKey = "nimbara-incarnation"

// IsExempt reports whether the gRPC method works across incarnations. A coordinator with an
// old or empty disk needs these methods to catch up, and an operator to inspect and recover it.
func IsExempt(method string) bool {
	switch method {
	case clusterpb.Topology_GetTopology_FullMethodName, clusterpb.Fencing_ExchangeIdentity_FullMethodName,
		"/nimbara.replication.v1.CoordinatorAdmin/GetReplicationStatus",
		"/nimbara.replication.v1.CoordinatorAdmin/OverrideRecovery":
		return true
	default:
		return strings.HasPrefix(method, "/nimbara.replication.v1.Replication/")
	}
}

func formatValue(value ids.Incarnation) string { return strconv.FormatUint(uint64(value), 10) }

// parseValue returns 0 for an absent or malformed value.
func parseValue(values []string) ids.Incarnation {
	if len(values) == 0 {
		return 0
	}
	value, err := strconv.ParseUint(values[0], 10, 64)
	if err != nil {
		return 0
	}
	return ids.Incarnation(value)
}

// SetReplyValue attaches value to the reply of the unary handler that owns ctx.
func SetReplyValue(ctx context.Context, value ids.Incarnation) {
	if value != 0 {
		_ = grpc.SetTrailer(ctx, metadata.Pairs(metadataKey, formatValue(value))) // It fails only after the call.
	}
}

// SetStreamValue attaches value to the replies of stream. It must precede the first one.
func SetStreamValue(stream grpc.ServerStream, value ids.Incarnation) {
	if value != 0 {
		_ = stream.SetHeader(metadata.Pairs(metadataKey, formatValue(value))) // It fails only after the call.
	}
}

// NewRequestOption returns the option by which each request states the result of getValue.
func NewRequestOption(getValue func() ids.Incarnation) grpc.DialOption {
	return grpc.WithPerRPCCredentials(requestValue(getValue))
}

// requestValue implements credentials.PerRPCCredentials.
type requestValue func() ids.Incarnation

func (requestValue) RequireTransportSecurity() bool { return false }

func (getValue requestValue) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	if value := getValue(); value != 0 {
		return map[string]string{metadataKey: formatValue(value)}, nil
	}
	return nil, nil
}

// GetRequestValue returns the value that the sender of a request gave to NewRequestOption.
func GetRequestValue(ctx context.Context) ids.Incarnation {
	return parseValue(metadata.ValueFromIncomingContext(ctx, metadataKey))
}

// Tracker is the highest incarnation that a process has seen. The zero value is ready, and
// it is safe for concurrent use.
type Tracker struct {
	highest atomic.Uint64
}

// GetHighest returns the highest value that was given to Observe.
func (tracker *Tracker) GetHighest() ids.Incarnation { return ids.Incarnation(tracker.highest.Load()) }

// Observe records value. It returns rpcerror.ErrUnavailable if a higher one was seen before.
func (tracker *Tracker) Observe(value ids.Incarnation) error {
	for {
		highest := tracker.GetHighest()
		if value < highest {
			return rpcerror.ToStatus(fmt.Errorf(
				"the coordinator has cluster incarnation %d, which %d has superseded: %w",
				value, highest, rpcerror.ErrUnavailable))
		}
		if value == highest || tracker.highest.CompareAndSwap(uint64(highest), uint64(value)) {
			return nil
		}
	}
}

// NewDialOptions returns the options that pass every reply of a connection to Observe.
func (tracker *Tracker) NewDialOptions() []grpc.DialOption {
	return []grpc.DialOption{
		grpc.WithChainUnaryInterceptor(tracker.interceptUnary),
		grpc.WithChainStreamInterceptor(tracker.interceptStream),
	}
}

// checkReply returns the result of a call that ended with callError and replyMetadata.
func (tracker *Tracker) checkReply(callError error, replyMetadata metadata.MD) error {
	values := replyMetadata[metadataKey]
	if len(values) == 0 && mayPrecedeHandler(callError) {
		return callError
	}
	if err := tracker.Observe(parseValue(values)); err != nil {
		return err
	}
	return callError
}

// mayPrecedeHandler reports whether the transport or the server's admission checks return
// errors with the code of err. These carry no incarnation and reveal no cluster state.
func mayPrecedeHandler(err error) bool {
	switch status.Code(err) {
	case codes.Unavailable, codes.Canceled, codes.DeadlineExceeded, codes.Internal, codes.Unimplemented,
		codes.ResourceExhausted, codes.PermissionDenied, codes.InvalidArgument:
		return true
	default:
		return false
	}
}

func (tracker *Tracker) interceptUnary(ctx context.Context, method string, request, reply any,
	connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	if IsExempt(method) {
		return invoke(ctx, method, request, reply, connection, options...)
	}
	var trailer metadata.MD
	err := invoke(ctx, method, request, reply, connection, append(slices.Clip(options), grpc.Trailer(&trailer))...)
	return tracker.checkReply(err, trailer)
}

func (tracker *Tracker) interceptStream(ctx context.Context, description *grpc.StreamDesc,
	connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := open(ctx, description, connection, method, options...)
	if err != nil {
		return nil, err
	}
	return &checkedStream{ClientStream: stream, tracker: tracker}, nil
}

// checkedStream checks every message, because a stream may outlive its incarnation.
type checkedStream struct {
	grpc.ClientStream
	tracker *Tracker
	header  metadata.MD
}

func (stream *checkedStream) RecvMsg(message any) error {
	err := stream.ClientStream.RecvMsg(message)
	if stream.header == nil {
		stream.header, _ = stream.Header() // err reports the same failure.
	}
	return stream.tracker.checkReply(err, stream.header)
}
