package record_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
)

const nodeCount = 20_000

func newRandomSegment(random *rand.Rand) *record.Segment {
	segment := &record.Segment{
		ShareSize: 4096, PlaintextSize: 1 + random.Uint32N(ids.MaxSegmentSize), PieceSize: 1 + random.Uint32N(1<<22),
		Account: ids.AccountID(random.Uint64()), Bucket: ids.BucketID(random.Uint64()), Root: ids.Hash{1, 31: 2},
		Flags: record.Flags(random.UintN(2)), WrappedKey: bytes.Repeat([]byte{7}, 48),
	}
	for number := range segment.Slots {
		if random.IntN(10) > 0 {
			alias := ids.NodeAlias(1 + random.IntN(nodeCount))
			segment.Slots[number] = record.Slot{
				Alias:      alias,
				Generation: record.Generation(random.IntN(int(record.MaxGeneration) + 1)),
				Lost:       random.IntN(10) == 0,
			}
		}
	}
	segment.Slots[ids.TotalPieces-1] = record.Slot{Alias: record.MaxAlias, Generation: record.MaxGeneration}
	return segment
}

func encodeView(t testing.TB, segment *record.Segment) record.View {
	t.Helper()
	encoded, err := segment.Encode()
	if err != nil {
		t.Fatal(err)
	}
	view, err := record.NewView(segment.ID, encoded)
	if err != nil {
		t.Fatal(err)
	}
	return view
}

func TestViewMatchesTheEncodedSegment(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		segment := newRandomSegment(random)
		view := encodeView(t, segment)
		if decoded := view.ToSegment(); !reflect.DeepEqual(decoded, segment) {
			t.Fatalf("decoded %+v, expected %+v", decoded, segment)
		}
		expected := map[bool][]ids.NodeAlias{}
		for _, slot := range segment.Slots {
			if !slot.IsEmpty() {
				expected[slot.Lost] = append(expected[slot.Lost], slot.Alias)
			}
		}
		for _, readHolders := range []func(*record.Holders){view.ReadHolders, segment.Slots.ReadHolders} {
			var holders record.Holders
			readHolders(&holders)
			if !slices.Equal(holders.GetAliases(), expected[false]) ||
				!slices.Equal(holders.GetLostAliases(), expected[true]) {
				t.Fatalf("holders are %+v, expected %v and lost %v", holders, expected[false], expected[true])
			}
		}
	}
}

func TestEncodeWithoutKeyLeavesTheViewIntact(t *testing.T) {
	view := encodeView(t, newRandomSegment(rand.New(rand.NewPCG(2, 2))))
	before := bytes.Clone(view.GetBytes())
	stripped, err := record.Decode(view.GetID(), view.EncodeWithoutKey())
	if err != nil || len(stripped.WrappedKey) != 0 || !bytes.Equal(before, view.GetBytes()) {
		t.Fatalf("decoded %+v with error %v, expected no key and an unchanged view", stripped, err)
	}
}

func TestEncodeRejectsSlotsThatDoNotFit(t *testing.T) {
	for _, slot := range []record.Slot{{Alias: record.MaxAlias + 1}, {Alias: 1, Generation: record.MaxGeneration + 1}, {Lost: true}} {
		segment := newRandomSegment(rand.New(rand.NewPCG(3, 3)))
		segment.Slots[5] = slot
		if _, err := segment.Encode(); !errors.Is(err, record.ErrMalformed) {
			t.Errorf("Encode with slot %+v returned %v, expected %v", slot, err, record.ErrMalformed)
		}
	}
}

func FuzzDecode(f *testing.F) {
	valid := encodeView(f, newRandomSegment(rand.New(rand.NewPCG(4, 4)))).GetBytes()
	f.Add(valid)
	f.Add(valid[:len(valid)-1])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		segment, err := record.Decode(ids.SegmentID{}, encoded)
		if err == nil && !bytes.Equal(encodeView(t, segment).GetBytes(), encoded) {
			t.Fatalf("record %x does not encode to itself", encoded)
		}
	})
}
