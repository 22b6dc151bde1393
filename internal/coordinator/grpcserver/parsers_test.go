package grpcserver

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

func TestSelectVictimsTakesFromTheLargestSource(t *testing.T) {
	flooding, other := source{subnet: 1}, source{subnet: 2}
	candidates := []candidate{{source: other, usage: 30}}
	for index := range int64(10) {
		candidates = append(candidates, candidate{source: flooding, usage: 10, lastRequestAt: index + 1})
	}
	var actual []int64
	for _, victim := range selectVictims(candidates, 25) {
		actual = append(actual, victim.lastRequestAt)
	}
	if expected := []int64{1, 2, 3}; !slices.Equal(actual, expected) {
		t.Errorf("victims were last used at %v, expected %v", actual, expected)
	}
}

// The frames must not depend on how the bytes are split into reads, and the end of all
// requests must release exactly what they were charged.
func FuzzFrameAccounting(f *testing.F) {
	f.Add(
		slices.Concat(
			appendFrame(nil, frameHeaders, 0, 1, []byte("headers")),
			largeResponseRequest,
			appendFrame(nil, frameReset, 0, 3, make([]byte, 4)),
		),
		uint8(3),
	)
	f.Fuzz(func(t *testing.T, wire []byte, readSize uint8) {
		var expected, actual []frameHeader
		new(frameScanner).scanBytes(wire, func(frame frameHeader) { expected = append(expected, frame) })
		var scanner frameScanner
		for data := range slices.Chunk(wire, int(readSize)+1) {
			scanner.scanBytes(data, func(frame frameHeader) { actual = append(actual, frame) })
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("reads of %d bytes gave frames %v, expected %v", int(readSize)+1, actual, expected)
		}
		metered := &connection{requests: map[uint32]request{}}
		for _, frame := range actual {
			metered.recordReceivedFrame(frame)
			metered.chargeResponse(int64(readSize))
		}
		for _, frame := range actual {
			metered.recordSentFrame(frame)
			metered.recordSentFrame(frameHeader{kind: frameReset, streamID: frame.streamID})
		}
		if metered.chargedSize != 0 || len(metered.requests) != 0 {
			t.Fatalf("%d bytes and %d requests remain, expected none", metered.chargedSize, len(metered.requests))
		}
	})
}

func FuzzCountElements(f *testing.F) {
	encoded, err := proto.Marshal(
		&metadatapb.CommitObjectRequest{
			Attributes: &metadatapb.Attributes{Tags: map[string]string{"a": "b", "c": "d"}},
		},
	)
	testcheck.RequireNoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		request := &metadatapb.CommitObjectRequest{}
		count := countElements(encoded, request.ProtoReflect().Descriptor())
		_ = proto.Unmarshal(encoded, request) // The elements before an error are allocated too.
		attributes := request.GetAttributes()
		decodedCount := len(attributes.GetTags()) + len(attributes.GetUserMetadata()) + len(
			attributes.GetContentHeaders(),
		)
		if count < decodedCount {
			t.Fatalf("counted %d elements, expected at least the %d that were decoded", count, decodedCount)
		}
	})
}
