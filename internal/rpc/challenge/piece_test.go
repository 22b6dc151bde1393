package challenge

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// startHolder returns a node with a piece of three ranges, and the challenge of that piece.
func startHolder(t testing.TB) (*piecetest.Node, *auditpb.PieceChallenge) {
	geometry := merkle.Geometry{PieceLength: 70 * merkle.MaxShareSize, ShareSize: merkle.MaxShareSize}
	data := make([]byte, geometry.PieceLength)
	roots := merkle.PieceRoots{merkle.HashPiece(geometry, 0, data)}
	var tree merkle.SegmentTree
	root := tree.Build(&roots)
	node := piecetest.StartNode(t, piecetest.Config{})
	node.StorePiece(ids.PieceID{}, data, tree.AppendPath(nil, 0))
	return node, &auditpb.PieceChallenge{
		NodeId: node.ID[:], Address: node.Address, SegmentId: make([]byte, len(ids.SegmentID{})), Root: root[:],
		PieceSize: uint32(len(data)), ShareSize: merkle.MaxShareSize, StripeCount: uint32(geometry.GetStripeCount()),
		ResponseTimeoutNanos: int64(time.Minute), MinimumBytesPerSecond: 1 << 30,
	}
}

func TestPieceChallengeCountsOnlyVerifiedBytesThatArriveInTime(t *testing.T) {
	node, challenge := startHolder(t)
	pool := piecerpc.NewPool(piecerpc.PoolConfig{StallTimeout: time.Hour})
	defer pool.Close()
	scheduler := transfer.NewScheduler(transfer.SchedulerConfig{Pool: pool})
	for _, test := range []struct {
		behavior      piecetest.Behavior
		timeout       time.Duration
		expectedBytes uint32
		isRefused     bool
	}{
		{piecetest.Honest, time.Minute, challenge.PieceSize, false},
		{piecetest.Corrupting, time.Minute, 0, true},
		{piecetest.Missing, time.Minute, 0, true},
		{piecetest.Frozen, time.Millisecond, 0, false},
	} {
		node.SetBehavior(test.behavior)
		challenge.ResponseTimeoutNanos = int64(test.timeout)
		result, err := PieceReader{Scheduler: scheduler}.ReadPiece(t.Context(), challenge)
		testcheck.RequireNoError(t, err)
		if result.RequestedBytes != uint64(challenge.PieceSize) || result.VerifiedBytes != uint64(test.expectedBytes) {
			t.Errorf("behavior %d gives %v, expected %d verified bytes", test.behavior, result, test.expectedBytes)
		}
		if result.IsRefused != test.isRefused {
			t.Errorf("behavior %d gives %v, expected is_refused to be %t", test.behavior, result, test.isRefused)
		}
	}
}

func FuzzParsePieceChallenge(f *testing.F) {
	_, valid := startHolder(f)
	encoded, err := proto.Marshal(valid)
	testcheck.RequireNoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		challenge := &auditpb.PieceChallenge{}
		if proto.Unmarshal(encoded, challenge) != nil {
			return
		}
		read, err := parsePieceChallenge(challenge)
		if err != nil {
			return
		}
		_, byteCount := read.geometry.GetByteRange(read.stripes)
		if byteCount <= 0 || byteCount > int(challenge.PieceSize) {
			t.Fatalf("%v reads %d bytes, expected 1 to its piece size", challenge, byteCount)
		}
	})
}

func TestOnlyAnExtendedChallengeRepeatsAnUnservedRequest(t *testing.T) {
	node, challenge := startHolder(t)
	pool := piecerpc.NewPool(piecerpc.PoolConfig{})
	defer pool.Close()
	reader := PieceReader{Scheduler: transfer.NewScheduler(transfer.SchedulerConfig{Pool: pool})}
	challenge.FirstStripe = transfer.RangeStripeCount
	challenge.StripeCount = transfer.RangeStripeCount
	for _, isExtended := range []bool{false, true} {
		node.UnavailableCount.Store(2)
		challenge.IsExtended = isExtended
		result, err := reader.ReadPiece(t.Context(), challenge)
		testcheck.RequireNoError(t, err)
		isServed := result.VerifiedBytes == transfer.RangeStripeCount*merkle.MaxShareSize
		if isServed != isExtended || result.IsExtended != isExtended {
			t.Errorf("result is %v, expected served and is_extended to be %t", result, isExtended)
		}
	}
}
