package transport

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// FuzzBatchDecoder sends a batch in fragments, which must give one message per envelope or an error.
func FuzzBatchDecoder(f *testing.F) {
	message, _ := proto.Marshal(&raftpb.Message{Term: new(uint64(3))})
	batch, _ := proto.Marshal(&pb.MessageBatch{Envelopes: []*pb.Envelope{{Group: 1, RaftMessage: message}}})
	f.Add(batch, uint8(2))
	f.Fuzz(func(t *testing.T, encoded []byte, fragmentSize uint8) {
		var decoder batchDecoder
		fragments, messageCount := slices.Collect(slices.Chunk(encoded, int(fragmentSize)+1)), 0
		for index, fragment := range fragments {
			messages, err := decoder.decode(
				&pb.MessageBatch{Fragment: fragment, IsLastFragment: index == len(fragments)-1},
			)
			if err != nil {
				return
			}
			messageCount += len(messages)
		}
		whole := &pb.MessageBatch{}
		err := proto.Unmarshal(encoded, whole)
		if err != nil || messageCount != len(whole.Envelopes) || decoder.byteCount != 0 {
			t.Fatalf("decoded %d messages and retained %d bytes, expected %d messages and error %v",
				messageCount, decoder.byteCount, len(whole.Envelopes), err)
		}
	})
}
