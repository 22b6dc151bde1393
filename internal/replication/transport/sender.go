package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// reconnectInterval is short because a restarted member waits for its peers.
	reconnectInterval = 100 * time.Millisecond
	// acknowledgementTimeout ends a connection that delivers nothing, rather than
	// waiting for TCP's retransmission backoff after a partition.
	acknowledgementTimeout = 5 * time.Second
	// maxQueuedMessages bounds each queue to a frozen member. Raft bounds the bytes.
	maxQueuedMessages = 16384
	// maxBatchBytes ends a batch after the append that exceeds it.
	maxBatchBytes = 512 << 10
)

var errAcknowledgementTimeout = fmt.Errorf("no acknowledgement within %s", acknowledgementTimeout)

// sender maintains the stream to one member.
type sender struct {
	transport     *Transport
	name, address string
	ctx           context.Context
	cancel        context.CancelFunc
	wake          chan struct{}

	mutex sync.Mutex
	// Heartbeats, votes and acknowledgements overtake the queued appends.
	urgent, appends []consensus.Message
}

func newSender(transport *Transport, name, address string) *sender {
	ctx, cancel := context.WithCancel(transport.ctx)
	return &sender{transport: transport, name: name, address: address, ctx: ctx, cancel: cancel, wake: make(chan struct{}, 1)}
}

// isDeferrable reports whether message may wait for the next batch, which is at most
// one heartbeat away. An empty append only tells a follower the commit index, and
// nothing reads a shard's followers. See journal/metadata-replication.md.
func isDeferrable(message consensus.Message) bool {
	return message.Group != ids.ControlGroup && message.Raft.GetType() == raftpb.MsgApp && len(message.Raft.Entries) == 0
}

func (s *sender) enqueue(message consensus.Message) {
	s.mutex.Lock()
	queue := &s.urgent
	if message.Raft.GetType() == raftpb.MsgApp {
		queue = &s.appends
	}
	if len(*queue) >= maxQueuedMessages {
		*queue = nil
	}
	*queue = append(*queue, message)
	s.mutex.Unlock()
	if isDeferrable(message) {
		return
	}
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *sender) takeBatch() []consensus.Message {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := 0
	for byteCount := 0; count < len(s.appends) && byteCount < maxBatchBytes; count++ {
		for _, entry := range s.appends[count].Raft.Entries {
			byteCount += len(entry.Data)
		}
	}
	batch := append(s.urgent, s.appends[:count]...)
	clear(s.appends[:count])
	s.urgent, s.appends = nil, s.appends[count:]
	return batch
}

func (s *sender) run() {
	logger := s.transport.config.Logger.With("member", s.name, "address", s.address)
	var lastLogged time.Time
	for {
		wasConnected, err := s.runConnection()
		if s.ctx.Err() != nil {
			return
		}
		if wasConnected || time.Since(lastLogged) > time.Minute {
			logger.Warn("cannot reach coordinator", "error", err)
			lastLogged = time.Now()
		}
		s.mutex.Lock()
		s.urgent, s.appends = nil, nil
		s.mutex.Unlock()
		select {
		case <-s.ctx.Done():
			return
		case <-time.After(reconnectInterval):
		}
	}
}

func (s *sender) runConnection() (wasConnected bool, err error) {
	connection, err := s.transport.dial(s.address)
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
		watchdog.Reset(acknowledgementTimeout)
	}
}

// writeBatches returns nil if the stream ends, because Recv reports the cause.
func (s *sender) writeBatches(ctx context.Context, stream pb.Replication_ExchangeClient) error {
	for batch := (&pb.MessageBatch{Hello: s.transport.newHello(s.name)}); stream.Send(batch) == nil; {
		messages := s.takeBatch()
		for ; len(messages) == 0; messages = s.takeBatch() {
			select {
			case <-ctx.Done():
				return nil
			case <-s.wake:
			}
		}
		var err error
		if batch, err = encodeBatch(messages); err != nil {
			return err
		}
	}
	return nil
}

func encodeBatch(messages []consensus.Message) (*pb.MessageBatch, error) {
	batch := &pb.MessageBatch{Envelopes: make([]*pb.Envelope, len(messages))}
	for index, message := range messages {
		envelope := &pb.Envelope{Group: uint32(message.Group), Epoch: message.Epoch, Signal: message.Signal}
		if message.Raft != nil {
			var err error
			if envelope.RaftMessage, err = proto.Marshal(message.Raft); err != nil {
				return nil, fmt.Errorf("encode Raft message: %w", err)
			}
		}
		batch.Envelopes[index] = envelope
	}
	return batch, nil
}
