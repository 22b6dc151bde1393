package transport

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

type recordingHandler struct {
	messages chan consensus.Message
	refusals chan string
}

func (recordingHandler) RecordAddress(string, string) {}

func (h recordingHandler) ReportRefusal(member string) {
	select {
	case h.refusals <- member:
	default:
	}
}

func (recordingHandler) GetClusterID() uint64                                     { return 7 }
func (recordingHandler) ReceiveSnapshot(context.Context, string, io.Reader) error { return nil }

func (h recordingHandler) ReceiveMessages(_ string, messages []consensus.Message) {
	for _, message := range messages {
		h.messages <- message
	}
}

// testStream is the server side of an Exchange call.
type testStream struct {
	grpc.ServerStream
	batches      chan *pb.MessageBatch
	acknowledged chan struct{}
	result       chan error
}

func (s testStream) Recv() (*pb.MessageBatch, error) {
	if batch, isOpen := <-s.batches; isOpen {
		return batch, nil
	}
	return nil, io.EOF
}

func (s testStream) Send(*pb.Acknowledgement) error {
	select {
	case s.acknowledged <- struct{}{}:
	default:
	}
	return nil
}

func newTestTransport(t *testing.T) (*Transport, recordingHandler) {
	handler := recordingHandler{make(chan consensus.Message, 1), make(chan string)}
	transport := New(Config{Name: "local", ShardCount: 4, Handler: handler, Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(transport.Close)
	return transport, handler
}

func openStream(t *testing.T, transport *Transport, hello *pb.Hello) testStream {
	stream := testStream{
		batches:      make(chan *pb.MessageBatch, 1),
		acknowledged: make(chan struct{}, 1),
		result:       make(chan error, 1),
	}
	t.Cleanup(func() { close(stream.batches) })
	stream.batches <- &pb.MessageBatch{Hello: hello}
	go func() { stream.result <- transport.Exchange(stream) }()
	return stream
}

func TestRefusedConnectionsAreReportedRepeatedly(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, listener.Close())
	transport, handler := newTestTransport(t)
	transport.SetPeers(map[string]string{"peer": listener.Addr().String()})
	for range 3 {
		select {
		case member := <-handler.refusals:
			if member != "peer" {
				t.Fatalf("ReportRefusal was called with %q, expected peer", member)
			}
		case <-time.After(time.Minute):
			t.Fatal("ReportRefusal was not called for a closed port")
		}
	}
}

func TestStreamFromMisconfiguredPeerIsRefused(t *testing.T) {
	transport, _ := newTestTransport(t)
	for expected, hello := range map[string]*pb.Hello{
		`not ""`:               nil,
		`not "other"`:          {From: "peer", To: "other", ShardCount: 4},
		"sender name":          {From: "local", To: "local", ShardCount: 4},
		"has 8 shards":         {From: "peer", To: "local", ShardCount: 8},
		"belongs to cluster 9": {From: "peer", To: "local", ShardCount: 4, ClusterId: 9},
	} {
		if err := <-openStream(t, transport, hello).result; !strings.Contains(err.Error(), expected) {
			t.Errorf("Exchange with hello %v returned %v, expected an error with %q", hello, err, expected)
		}
	}
}

func TestMessageOfSupersededStreamIsNotDelivered(t *testing.T) {
	transport, handler := newTestTransport(t)
	hello := &pb.Hello{From: "peer", To: "local", ShardCount: 4}
	old := openStream(t, transport, hello)
	<-old.acknowledged
	current := openStream(t, transport, hello)
	<-current.acknowledged

	old.batches <- &pb.MessageBatch{Envelopes: []*pb.Envelope{{Group: 1}}}
	current.batches <- &pb.MessageBatch{Envelopes: []*pb.Envelope{{Group: 2}}}
	if message := <-handler.messages; message.Group != 2 {
		t.Fatalf("received the message of group %d, expected that of group 2", message.Group)
	}
	select {
	case message := <-handler.messages:
		t.Errorf("received the message of group %d from the superseded stream", message.Group)
	case err := <-old.result:
		if !errors.Is(err, errSuperseded) {
			t.Errorf("the superseded stream ended with %v, expected %v", err, errSuperseded)
		}
	}
}

func TestHeartbeatsOvertakeLargeAppendWhoseRepetitionsAreDropped(t *testing.T) {
	newAppend := func(index uint64, size int) consensus.Message {
		entry := &raftpb.Entry{Data: []byte(strings.Repeat("abc", size/3))}
		return consensus.Message{
			Raft: &raftpb.Message{Type: raftpb.MsgApp.Enum(), Index: new(index), Entries: []*raftpb.Entry{entry}},
		}
	}
	large, small := newAppend(1, 10*maxBatchBytes), newAppend(2, 30)
	queue := newOutbox()
	for _, message := range []consensus.Message{large, newAppend(1, 10*maxBatchBytes), small} {
		queue.enqueue(message)
	}
	var decoder batchDecoder
	var appends []*raftpb.Message
	for len(appends) < 2 {
		queue.enqueue(consensus.Message{Raft: &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum()}})
		batch, err := queue.takeBatch(t.Context())
		if err != nil || proto.Size(batch) > 2*maxBatchBytes {
			t.Fatalf("takeBatch returned %d bytes and error %v, expected about %d bytes",
				proto.Size(batch), err, maxBatchBytes)
		}
		messages, err := decoder.decode(batch)
		if err != nil || len(messages) == 0 || messages[0].Raft.GetType() != raftpb.MsgHeartbeat {
			t.Fatalf("decoded %d messages with error %v, expected the heartbeat first", len(messages), err)
		}
		for _, message := range messages[1:] {
			appends = append(appends, message.Raft)
		}
	}
	if !proto.Equal(appends[0], large.Raft) || !proto.Equal(appends[1], small.Raft) {
		t.Errorf("received the appends at %d and %d, expected intact copies of those at 1 and 2",
			appends[0].GetIndex(), appends[1].GetIndex())
	}
}
