package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/nimbara/nimbara/proto/replicationpb"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
)

const (
	// The delay before a new connection grows by half from minReconnectDelay, which is
	// short because each refusal advances a failover, to maxReconnectDelay, which is
	// short because a restarted member waits for its peers.
	minReconnectDelay = 2 * time.Millisecond
	maxReconnectDelay = 100 * time.Millisecond
	// acknowledgementTimeout ends a connection that delivers nothing, rather than
	// waiting for TCP's retransmission backoff after a partition.
	acknowledgementTimeout = 5 * time.Second
)

var errAcknowledgementTimeout = fmt.Errorf("no acknowledgement within %s", acknowledgementTimeout)

// sender maintains the stream to one member.
type sender struct {
	transport            *Transport
	name, address        string
	ctx                  context.Context
	cancel               context.CancelFunc
	outbox               *outbox
	acknowledgementCount atomic.Uint64
	// isLockedOut is set while the member's access lock refuses the stream.
	isLockedOut atomic.Bool
}

func newSender(transport *Transport, name, address string) *sender {
	ctx, cancel := context.WithCancel(transport.ctx)
	return &sender{transport: transport, name: name, address: address, ctx: ctx, cancel: cancel, outbox: newOutbox()}
}

func (s *sender) run() {
	logger := s.transport.config.Logger.With("member", s.name, "address", s.address)
	var lastLogged time.Time
	for delay := minReconnectDelay; ; delay = min(delay+delay/2, maxReconnectDelay) {
		startTime := time.Now()
		wasConnected, err := s.runConnection()
		if s.ctx.Err() != nil {
			return
		}
		s.isLockedOut.Store(errors.Is(rpcerror.FromStatus(err), controlerror.ErrAccessLocked))
		if wasConnected || time.Since(lastLogged) > time.Minute {
			logger.Warn("cannot reach coordinator", "error", err)
			lastLogged = time.Now()
		}
		if wasConnected && time.Since(startTime) > maxReconnectDelay {
			delay = minReconnectDelay
		}
		s.outbox.reset()
		if poll.SleepFor(s.ctx, delay) != nil {
			return
		}
	}
}

func (s *sender) runConnection() (wasConnected bool, err error) {
	connection, err := s.transport.dial(s.name, s.address)
	if err != nil {
		return false, err
	}
	defer connection.Close()
	ctx, cancel := context.WithCancelCause(s.ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(acknowledgementTimeout, func() { cancel(errAcknowledgementTimeout) })
	defer watchdog.Stop()
	stream, err := pb.NewReplicationClient(connection).Exchange(ctx)
	if err != nil {
		return false, errors.Join(err, context.Cause(ctx))
	}
	var writer sync.WaitGroup
	writer.Go(func() {
		if err := s.writeBatches(ctx, stream); err != nil {
			cancel(err)
		}
	})
	for {
		if _, err := stream.Recv(); err != nil {
			cancel(err)
			writer.Wait()
			return wasConnected, context.Cause(ctx)
		}
		wasConnected = true
		s.isLockedOut.Store(false)
		s.acknowledgementCount.Add(1)
		watchdog.Reset(acknowledgementTimeout)
	}
}

// writeBatches returns nil if the stream ends, because Recv reports the cause.
func (s *sender) writeBatches(ctx context.Context, stream pb.Replication_ExchangeClient) (err error) {
	hello := s.transport.newHello(s.name)
	batch := &pb.MessageBatch{Hello: hello}
	for batch != nil && stream.Send(batch) == nil {
		batch, err = s.outbox.takeBatch(ctx)
		// The receiver may belong to another cluster, which a new Hello lets it notice before it accepts this batch.
		// A new connection would lose the acknowledgement of the first snapshot.
		if batch != nil && s.transport.config.Handler.GetClusterID() != hello.ClusterId {
			hello = s.transport.newHello(s.name)
			batch.Hello = hello
		}
	}
	return err
}
