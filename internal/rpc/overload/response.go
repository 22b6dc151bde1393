package overload

import (
	"context"
	"fmt"
	"runtime"
	"sync"

	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/fairshare"
)

// smallResponseSize needs no reservation, because the limit on the calls of a connection bounds its total.
const smallResponseSize = 8 << 10

// ResponseMemory bounds the bytes of the responses that their callers have yet to read, and divides them
// between the accounts that fairshare.WithAccount names. It is safe for concurrent use.
type ResponseMemory struct {
	bytes *fairshare.Semaphore
	// encodings leaves half of the processors to other work.
	encodings *fairshare.Semaphore
}

// NewResponseMemory returns a ResponseMemory of byteCount free bytes.
func NewResponseMemory(byteCount int64) *ResponseMemory {
	return &ResponseMemory{
		bytes: fairshare.NewSemaphore(byteCount), encodings: fairshare.NewSemaphore(int64(max(2, runtime.GOMAXPROCS(0)/2))),
	}
}

// ReservedResponse is a response whose encoding has a part of a ResponseMemory.
type ReservedResponse struct {
	proto.Message
	Encoded []byte
	// Release is called by the transport once it no longer needs Encoded. It is idempotent.
	Release func()
}

// ReserveResponse returns a small response unchanged, and any other as a *ReservedResponse. It waits for the
// memory instead of refusing, because the request may have had an effect.
func (memory *ResponseMemory) ReserveResponse(ctx context.Context, response any) (any, error) {
	message, _ := response.(proto.Message)
	size := proto.Size(message)
	if size <= smallResponseSize {
		return response, nil
	}
	grant, err := memory.bytes.Acquire(ctx, int64(size))
	if err != nil {
		return nil, err
	}
	encoded, err := memory.encodeResponse(ctx, message)
	if err != nil {
		grant.Release()
		return nil, err
	}
	release := sync.OnceFunc(grant.Release)
	// A connection that closes drops its unsent responses without a notification.
	runtime.AddCleanup(&encoded[0], func(release func()) { release() }, release)
	return &ReservedResponse{Message: message, Encoded: encoded, Release: release}, nil
}

func (memory *ResponseMemory) encodeResponse(ctx context.Context, message proto.Message) ([]byte, error) {
	permit, err := memory.encodings.Acquire(ctx, 1)
	if err != nil {
		return nil, err
	}
	defer permit.Release()
	encoded, err := proto.Marshal(message)
	if err != nil {
		return nil, fmt.Errorf("encode %T: %w", message, err)
	}
	return encoded, nil
}

// NewServerCodec returns gRPC's codec for protobuf, which also sends and releases a *ReservedResponse.
func NewServerCodec() encoding.CodecV2 { return serverCodec{encoding.GetCodecV2(grpcproto.Name)} }

type serverCodec struct{ encoding.CodecV2 }

func (codec serverCodec) Marshal(message any) (mem.BufferSlice, error) {
	if response, isReserved := message.(*ReservedResponse); isReserved {
		return mem.BufferSlice{mem.NewBuffer(&response.Encoded, releasingPool{release: response.Release})}, nil
	}
	return codec.CodecV2.Marshal(message)
}

// releasingPool owns one buffer, which gRPC returns after it has written or discarded the last byte.
type releasingPool struct {
	mem.NopBufferPool
	release func()
}

func (pool releasingPool) Put(*[]byte) { pool.release() }
