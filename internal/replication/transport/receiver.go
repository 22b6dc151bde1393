package transport

import (
	"bytes"
	"fmt"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// acknowledgementInterval is well below acknowledgementTimeout.
	acknowledgementInterval = time.Second
	// maxReassembledBytes is twice the largest command.
	maxReassembledBytes = 32 << 20
)

var (
	errClosed     = status.Error(codes.Unavailable, "replication has stopped")
	errSuperseded = status.Error(codes.Aborted, "a newer stream from the same coordinator is open")
)

// inbound admits only the newest stream of a member. A message that a process
// sent before it restarted therefore never follows one that it sent afterwards.
type inbound struct {
	mutex        sync.Mutex
	newestStream uint64
}

func (t *Transport) openInbound(member string) (*inbound, uint64) {
	t.mutex.Lock()
	if t.inbounds[member] == nil {
		t.inbounds[member] = &inbound{}
	}
	source := t.inbounds[member]
	t.mutex.Unlock()
	source.mutex.Lock()
	defer source.mutex.Unlock()
	source.newestStream++
	return source, source.newestStream
}

// Exchange implements pb.ReplicationServer. It returns when the transport closes,
// so that an idle stream does not delay the server's shutdown.
func (t *Transport) Exchange(stream pb.Replication_ExchangeServer) error {
	result := make(chan error, 1)
	// Returning from the handler cancels the stream, which ends this goroutine.
	go func() { result <- t.receiveBatches(stream) }()
	select {
	case err := <-result:
		return err
	case <-t.ctx.Done():
		return errClosed
	}
}

func (t *Transport) receiveBatches(stream pb.Replication_ExchangeServer) error {
	batch, err := stream.Recv()
	if err != nil {
		return err
	}
	hello := batch.Hello
	if err := t.admitHello(hello, false); err != nil {
		return err
	}
	t.config.Handler.RecordAddress(hello.From, hello.FromAddress)
	source, streamNumber := t.openInbound(hello.From)
	var lastAcknowledged time.Time
	var decoder batchDecoder
	for {
		if time.Since(lastAcknowledged) >= acknowledgementInterval {
			lastAcknowledged = time.Now()
			if err := stream.Send(&pb.Acknowledgement{}); err != nil {
				return err
			}
		}
		if batch, err = stream.Recv(); err != nil {
			return err
		}
		messages, err := decoder.decode(batch)
		if err != nil {
			return status.Error(codes.InvalidArgument, err.Error())
		}
		// Either coordinator may have received its first replica since the last check.
		if hello.ClusterId == 0 && batch.Hello.GetFrom() == hello.From {
			hello = batch.Hello
		}
		if err := t.admitHello(hello, false); err != nil {
			return err
		}
		if hello.ClusterId == 0 {
			removeMemberships(messages)
		}
		source.mutex.Lock()
		isNewest := source.newestStream == streamNumber
		if isNewest {
			t.config.Handler.ReceiveMessages(hello.From, messages)
		}
		source.mutex.Unlock()
		if !isNewest {
			return errSuperseded
		}
	}
}

// removeMemberships is for the messages of an empty coordinator. Every cluster accepts its streams, so it
// would pass the members of one to another, such as a restored one at an address in its configuration file.
// That includes an empty receiver, whose recordContact must know the cluster of every list that it adopts.
func removeMemberships(messages []consensus.Message) {
	for _, message := range messages {
		if gossip := message.Signal.GetGossip(); gossip.GetMembership() != nil {
			gossip.Membership = nil
		}
	}
}

// batchDecoder decodes the batches of one stream.
type batchDecoder struct {
	fragments [][]byte
	byteCount int
}

// reassemble returns the envelopes of the fragmented batch that batch completes, if any.
func (d *batchDecoder) reassemble(batch *pb.MessageBatch) ([]*pb.Envelope, error) {
	if len(batch.Fragment) == 0 {
		return nil, nil
	}
	d.byteCount += len(batch.Fragment)
	if d.byteCount > maxReassembledBytes {
		return nil, fmt.Errorf("fragmented batch exceeds %d bytes", maxReassembledBytes)
	}
	d.fragments = append(d.fragments, batch.Fragment)
	if !batch.IsLastFragment {
		return nil, nil
	}
	large := &pb.MessageBatch{}
	if err := proto.Unmarshal(bytes.Join(d.fragments, nil), large); err != nil {
		return nil, fmt.Errorf("decode fragmented batch: %w", err)
	}
	*d = batchDecoder{}
	return large.Envelopes, nil
}

func (d *batchDecoder) decode(batch *pb.MessageBatch) ([]consensus.Message, error) {
	reassembled, err := d.reassemble(batch)
	if err != nil {
		return nil, err
	}
	envelopes := append(batch.Envelopes, reassembled...)
	messages := make([]consensus.Message, len(envelopes))
	for index, envelope := range envelopes {
		messages[index] = consensus.Message{
			Group:  ids.GroupID(envelope.Group),
			Epoch:  envelope.Epoch,
			Signal: envelope.Signal,
		}
		if envelope.Signal == nil {
			messages[index].Raft = &raftpb.Message{}
			if err := proto.Unmarshal(envelope.RaftMessage, messages[index].Raft); err != nil {
				return nil, fmt.Errorf("decode Raft message of group %d: %w", envelope.Group, err)
			}
		}
	}
	return messages, nil
}
