package callstream

import (
	"context"
	"iter"
	"strings"
	"time"

	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/proto/callpb"
)

const (
	// maxMessageSize bounds one request or response. Together with maxBatchSize it is below
	// gRPC's limit between the cluster's processes, whose violation would end the stream.
	maxMessageSize = 48 << 20
	// maxBatchSize is the size at which a batch takes no further call or reply.
	maxBatchSize = 256 << 10
	// batchInterval is the period in which a busy stream collects calls or replies.
	batchInterval = time.Millisecond
)

func getCallSize(call *callpb.Call) int { return proto.Size(call) }

// getReplySize omits a few bytes of framing.
func getReplySize(reply unsentReply) int { return len(reply.Response) + len(reply.Status) }

// splitBySize yields consecutive batches of messages.
func splitBySize[Message any](messages []Message, getSize func(Message) int) iter.Seq[[]Message] {
	return func(yield func([]Message) bool) {
		firstIndex := 0
		batchSize := 0
		for index, message := range messages {
			batchSize += getSize(message)
			if batchSize < maxBatchSize && index < len(messages)-1 {
				continue
			}
			if !yield(messages[firstIndex : index+1]) {
				return
			}
			firstIndex = index + 1
			batchSize = 0
		}
	}
}

func encodeMessage(message any) ([]byte, error) {
	encoded, err := proto.Marshal(message.(proto.Message))
	if err != nil {
		return nil, status.Errorf(codes.Internal, "encode %T: %v", message, err)
	}
	return limitMessageSize(message, encoded)
}

// limitMessageSize returns encoded, the encoding of message, unless it exceeds maxMessageSize.
func limitMessageSize(message any, encoded []byte) ([]byte, error) {
	if len(encoded) > maxMessageSize {
		return nil, status.Errorf(codes.ResourceExhausted, "%T has %d bytes, expected at most %d",
			message, len(encoded), maxMessageSize)
	}
	return encoded, nil
}

func newCall(ctx context.Context, method string, request any) (*callpb.Call, error) {
	encoded, err := encodeMessage(request)
	if err != nil {
		return nil, err
	}
	outgoing, _ := metadata.FromOutgoingContext(ctx)
	call := &callpb.Call{Method: method, Metadata: encodeMetadata(outgoing), Request: encoded}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		call.TimeoutNanos = max(1, int64(time.Until(deadline)))
	}
	return call, nil
}

func decodeReply(reply *callpb.Reply, response any) error {
	if len(reply.Status) > 0 {
		return decodeStatus(reply.Status)
	}
	return proto.Unmarshal(reply.Response, response.(proto.Message))
}

func encodeMetadata(entries metadata.MD) (pairs [][]byte) {
	for key, values := range entries {
		for _, value := range values {
			pairs = append(pairs, []byte(key), []byte(value))
		}
	}
	return pairs
}

func decodeMetadata(pairs [][]byte) metadata.MD {
	decoded := make(metadata.MD, len(pairs)/2)
	for index := 0; index+1 < len(pairs); index += 2 {
		key := string(pairs[index])
		decoded[key] = append(decoded[key], string(pairs[index+1]))
	}
	return decoded
}

func encodeStatus(err error) []byte {
	message := status.Convert(err).Proto()
	message.Message = strings.ToValidUTF8(message.Message, "\uFFFD")
	encoded, _ := proto.Marshal(message) // Only a string that is not UTF-8 could fail.
	return encoded
}

func decodeStatus(encoded []byte) error {
	var message statuspb.Status
	if err := proto.Unmarshal(encoded, &message); err != nil {
		return status.Errorf(codes.Internal, "decode the status of a reply: %v", err)
	}
	return status.ErrorProto(&message)
}
