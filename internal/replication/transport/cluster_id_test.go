package transport

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/replication/consensus"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// joiningHandler has no cluster ID at first.
type joiningHandler struct {
	recordingHandler
	clusterID atomic.Uint64
}

func (h *joiningHandler) GetClusterID() uint64 { return h.clusterID.Load() }

func newMembershipBatch() *pb.MessageBatch {
	gossip := &pb.Gossip{Membership: &pb.Membership{Version: 9}}
	return &pb.MessageBatch{Envelopes: []*pb.Envelope{{Signal: &pb.Signal{Kind: &pb.Signal_Gossip{Gossip: gossip}}}}}
}

func TestMembershipCrossesNoClusterBoundaryThroughAnEmptyCoordinator(t *testing.T) {
	for _, testCase := range []struct {
		senderID, receiverID uint64
		isExpected           bool
	}{{0, 7, false}, {7, 7, true}, {0, 0, false}, {7, 0, true}} {
		handler := &joiningHandler{recordingHandler: recordingHandler{messages: make(chan consensus.Message, 1)}}
		handler.clusterID.Store(testCase.receiverID)
		transport := New(Config{Name: "local", ShardCount: 4, Handler: handler, Logger: slog.New(slog.DiscardHandler)})
		t.Cleanup(transport.Close)
		stream := openStream(t, transport, &pb.Hello{From: "peer", To: "local", ShardCount: 4, ClusterId: testCase.senderID})
		stream.batches <- newMembershipBatch()
		if actual := (<-handler.messages).Signal.GetGossip().GetMembership(); (actual != nil) != testCase.isExpected {
			t.Errorf("%+v: the handler received the membership %v", testCase, actual)
		}
	}
}

func TestStreamOfAnotherClusterEndsOnceTheReceiverHasAClusterID(t *testing.T) {
	handler := &joiningHandler{recordingHandler: recordingHandler{messages: make(chan consensus.Message, 1)}}
	transport := New(Config{Name: "local", ShardCount: 4, Handler: handler, Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(transport.Close)
	stream := openStream(t, transport, &pb.Hello{From: "peer", To: "local", ShardCount: 4, ClusterId: 8})
	<-stream.acknowledged
	handler.clusterID.Store(7)
	stream.batches <- newMembershipBatch()
	select {
	case message := <-handler.messages:
		t.Errorf("the handler received %v, expected the end of the stream", message)
	case err := <-stream.result:
		if !strings.Contains(err.Error(), "belongs to cluster") {
			t.Errorf("the stream ended with %v, expected a refusal of the cluster ID", err)
		}
	case <-time.After(time.Minute):
		t.Fatal("the stream has not ended")
	}
}

func TestEmptyCoordinatorThatTwoClustersHaveContactedAcceptsNoSnapshot(t *testing.T) {
	transport := New(Config{Name: "local", ShardCount: 4, Handler: &joiningHandler{}, Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(transport.Close)
	for _, clusterID := range []uint64{8, 0, 7} {
		<-openStream(t, transport, &pb.Hello{From: "peer", To: "local", ShardCount: 4, ClusterId: clusterID}).acknowledged
	}
	hello := &pb.Hello{From: "peer", To: "local", ShardCount: 4, ClusterId: 7}
	if err := transport.SendSnapshot(helloSnapshotStream{hello: hello}); err == nil ||
		!strings.Contains(err.Error(), errTwoClusters.Error()) {
		t.Fatalf("SendSnapshot returned %v, expected %v", err, errTwoClusters)
	}
	if err := transport.WaitForClusterConflict(t.Context()); !errors.Is(err, errTwoClusters) {
		t.Errorf("WaitForClusterConflict returned %v, expected %v", err, errTwoClusters)
	}
}

// helloSnapshotStream repeats a chunk that has only hello.
type helloSnapshotStream struct {
	pb.Replication_SendSnapshotServer
	hello *pb.Hello
}

func (s helloSnapshotStream) Recv() (*pb.SnapshotChunk, error) {
	return &pb.SnapshotChunk{Hello: s.hello}, nil
}

func TestStreamEndsOnceItsSenderHasJoinedAnotherCluster(t *testing.T) {
	transport, _ := newTestTransport(t)
	stream := openStream(t, transport, &pb.Hello{From: "peer", To: "local", ShardCount: 4})
	stream.batches <- &pb.MessageBatch{Hello: &pb.Hello{From: "peer", To: "local", ShardCount: 4, ClusterId: 8}}
	if err := <-stream.result; !strings.Contains(err.Error(), "belongs to cluster") {
		t.Errorf("the stream ended with %v, expected a refusal of the cluster ID", err)
	}
}
