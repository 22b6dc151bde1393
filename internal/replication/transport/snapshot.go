package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/base/poll"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// snapshotChunkSize is small, because the receiver sees progress only in whole chunks.
	snapshotChunkSize = 32 << 10
	// snapshotStallTimeout ends a transfer without progress. It allows for several of TCP's
	// retransmission timeouts on a link whose queue the snapshots have filled.
	snapshotStallTimeout = 90 * time.Second
)

var errSnapshotStalled = errors.New("the snapshot has stalled")

// StreamSnapshot passes what writeDump writes to the Handler of member. It uses its
// own connection, so that the transfer does not delay heartbeats.
//
// The buffers of a connection hide minutes of progress on a slow link, so only the receiver detects
// a stall. The sender gives up when member stops acknowledging its packets or its other messages.
func (t *Transport) StreamSnapshot(ctx context.Context, member string, writeDump func(io.Writer) error) error {
	target := t.getSender(member)
	if target == nil {
		return fmt.Errorf("coordinator %q has no known address", member)
	}
	// gRPC applies Timeout to unacknowledged packets. A ping would wait behind the buffered data.
	packetTimeout := grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: time.Hour, Timeout: t.stallTimeout})
	connection, err := t.dial(member, target.address, packetTimeout)
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	var watchdog sync.WaitGroup
	defer watchdog.Wait()
	defer cancel(nil)
	watchdog.Go(func() {
		previousCount := target.acknowledgementCount.Load()
		poll.RunAtEachTick(ctx, t.stallTimeout, func() {
			count := target.acknowledgementCount.Load()
			if count == previousCount {
				cancel(errSnapshotStalled)
			}
			previousCount = count
		})
	})
	stream, err := pb.NewReplicationClient(connection).SendSnapshot(ctx)
	if err == nil {
		err = stream.Send(&pb.SnapshotChunk{Hello: t.newHello(member)})
	}
	if err == nil {
		err = writeDump(ChunkWriter(func(data []byte) error { return stream.Send(&pb.SnapshotChunk{Data: data}) }))
	}
	if err == nil || errors.Is(err, io.EOF) { // After io.EOF, CloseAndRecv returns the receiver's error.
		_, err = stream.CloseAndRecv()
	}
	if err != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	return nil
}

// SendSnapshot implements pb.ReplicationServer.
func (t *Transport) SendSnapshot(stream pb.Replication_SendSnapshotServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	if err := t.admitHello(first.Hello, true); err != nil {
		return err
	}
	if t.blockedSnapshotCount.Load() > 0 {
		return status.Error(codes.Unavailable, "an earlier snapshot is blocked on the disk")
	}
	// The pipe lets a stall or Close interrupt the handler while Recv blocks.
	// Returning from this function cancels the stream, which ends the goroutine.
	reader, writer := io.Pipe()
	defer reader.Close()
	watchdog := time.NewTimer(t.stallTimeout)
	defer watchdog.Stop()
	defer context.AfterFunc(t.ctx, func() { writer.CloseWithError(errClosed) })()
	go func() {
		for {
			chunk, err := stream.Recv()
			if err == nil {
				watchdog.Reset(t.stallTimeout)
				_, err = writer.Write(chunk.Data)
			}
			if err != nil {
				writer.CloseWithError(err)
				return
			}
		}
	}()
	result := make(chan error, 1)
	go func() { result <- t.config.Handler.ReceiveSnapshot(stream.Context(), first.Hello.From, reader) }()
	select {
	case err := <-result:
		if err != nil {
			return err
		}
		return stream.SendAndClose(&pb.Acknowledgement{})
	case <-watchdog.C:
		t.abandonSnapshot(result)
		return errSnapshotStalled
	}
}

// abandonSnapshot refuses further snapshots until a handler, which a hung disk may block, has sent its result.
func (t *Transport) abandonSnapshot(result <-chan error) {
	t.blockedSnapshotCount.Add(1)
	go func() {
		<-result //nolint:errcheck // The transfer has already failed.
		t.blockedSnapshotCount.Add(-1)
	}()
}

// ChunkWriter is an io.Writer that passes its input to a gRPC stream, in chunks
// that the function may keep.
type ChunkWriter func(chunk []byte) error

func (send ChunkWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, snapshotChunkSize) {
		if err := send(bytes.Clone(chunk)); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}
