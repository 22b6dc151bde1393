package transport

import (
	"fmt"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// acknowledgementInterval is well below acknowledgementTimeout.
const acknowledgementInterval = time.Second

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
	if err := t.checkHello(hello); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	source, streamNumber := t.openInbound(hello.From)
	var lastAcknowledged time.Time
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
		messages, err := decodeBatch(batch)
		if err != nil {
			return status.Error(codes.InvalidArgument, err.Error())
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

func decodeBatch(batch *pb.MessageBatch) ([]consensus.Message, error) {
	messages := make([]consensus.Message, len(batch.Envelopes))
	for index, envelope := range batch.Envelopes {
		messages[index] = consensus.Message{Group: ids.GroupID(envelope.Group), Epoch: envelope.Epoch, Signal: envelope.Signal}
		if envelope.Signal == nil {
			messages[index].Raft = &raftpb.Message{}
			if err := proto.Unmarshal(envelope.RaftMessage, messages[index].Raft); err != nil {
				return nil, fmt.Errorf("decode Raft message of group %d: %w", envelope.Group, err)
			}
		}
	}
	return messages, nil
}
