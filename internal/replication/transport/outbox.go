package transport

import (
	"context"
	"fmt"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// maxQueuedMessages bounds each queue to a frozen member. Raft bounds the bytes.
	maxQueuedMessages = 16384
	// maxBatchBytes bounds the entry data in one batch, and thereby the delay of the
	// next heartbeat. More is sent in fragments.
	maxBatchBytes = 256 << 10
)

// outbox queues the messages to one member. Heartbeats, votes and acknowledgements
// overtake the appends.
type outbox struct {
	wake chan struct{}
	// unsent is the rest of a fragmented batch. Only the consumer uses it.
	unsent []byte

	mutex           sync.Mutex
	urgent, appends []consensus.Message
	// needsWake holds from the enqueue of a message until flush.
	needsWake bool
	// lastAppends holds, per group, the newest message with entries that is in appends.
	lastAppends map[ids.GroupID]*raftpb.Message
}

func newOutbox() *outbox {
	return &outbox{wake: make(chan struct{}, 1), lastAppends: map[ids.GroupID]*raftpb.Message{}}
}

// reset drops everything. Only the consumer may call it.
func (o *outbox) reset() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.unsent = nil
	o.urgent = nil
	o.appends = nil
	clear(o.lastAppends)
}

// isRepetition recognizes the probe that Raft repeats after every heartbeat. On a
// slow link the copies would delay the entries behind them.
func isRepetition(queued, next *raftpb.Message) bool {
	return queued != nil && queued.GetTo() == next.GetTo() && queued.GetTerm() == next.GetTerm() &&
		queued.GetIndex() == next.GetIndex() && len(queued.Entries) == len(next.Entries)
}

func (o *outbox) enqueue(message consensus.Message) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.urgent) >= maxQueuedMessages || len(o.appends) >= maxQueuedMessages {
		o.urgent = nil
		o.appends = nil
		clear(o.lastAppends)
	}
	switch {
	case message.Raft.GetType() != raftpb.MsgApp:
		o.urgent = append(o.urgent, message)
	case isRepetition(o.lastAppends[message.Group], message.Raft):
	default:
		o.appends = append(o.appends, message)
		if len(message.Raft.Entries) > 0 {
			o.lastAppends[message.Group] = message.Raft
		}
	}
	o.needsWake = true
}

// flush wakes the consumer if a message needs it.
func (o *outbox) flush() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.needsWake {
		o.needsWake = false
		select {
		case o.wake <- struct{}{}:
		default:
		}
	}
}

// takeMessages takes no appends while a fragmented batch is in progress. byteCount
// exceeds maxBatchBytes only for a single append.
func (o *outbox) takeMessages() (urgent, appends []consensus.Message, byteCount int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	urgent = o.urgent
	o.urgent = nil
	for len(o.unsent) == 0 && len(o.appends) > 0 {
		next := o.appends[0]
		size := consensus.SumEntrySizes(next.Raft.Entries)
		if len(appends) > 0 && byteCount+size > maxBatchBytes {
			break
		}
		appends = append(appends, next)
		byteCount += size
		o.appends[0] = consensus.Message{}
		o.appends = o.appends[1:]
		if o.lastAppends[next.Group] == next.Raft {
			delete(o.lastAppends, next.Group)
		}
	}
	return urgent, appends, byteCount
}

// takeBatch waits for messages. It returns nil when ctx ends, and with an error.
func (o *outbox) takeBatch(ctx context.Context) (*pb.MessageBatch, error) {
	urgent, appends, byteCount := o.takeMessages()
	for ; len(urgent)+len(appends)+len(o.unsent) == 0; urgent, appends, byteCount = o.takeMessages() {
		select {
		case <-ctx.Done():
			return nil, nil
		case <-o.wake:
		}
	}
	if byteCount > maxBatchBytes {
		large, err := encodeBatch(appends)
		if err == nil {
			o.unsent, err = proto.Marshal(large)
		}
		if err != nil {
			return nil, err
		}
		appends = nil
	}
	batch, err := encodeBatch(append(urgent, appends...))
	if size := min(len(o.unsent), maxBatchBytes); err == nil && size > 0 {
		batch.Fragment = o.unsent[:size]
		o.unsent = o.unsent[size:]
		batch.IsLastFragment = len(o.unsent) == 0
		if batch.IsLastFragment {
			o.unsent = nil
		}
	}
	return batch, err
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
