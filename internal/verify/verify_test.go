package verify_test

import (
	"context"
	"crypto/ed25519"
	"net"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/clustertime"
	"github.com/nimbara/nimbara/internal/fleet"
	"github.com/nimbara/nimbara/internal/ids"
	"github.com/nimbara/nimbara/internal/order"
	"github.com/nimbara/nimbara/internal/piecerpc"
	"github.com/nimbara/nimbara/internal/pki"
	"github.com/nimbara/nimbara/internal/record"
	"github.com/nimbara/nimbara/internal/segment"
	"github.com/nimbara/nimbara/internal/testcheck"
	"github.com/nimbara/nimbara/internal/verify"
)

// The node of piece number N has alias N+1. These pieces are faulty in every segment.
const (
	missingPiece ids.PieceNumber = iota
	corruptPiece
	frozenPiece
	faultyPieceCount = 3
)

// testCluster serves the same encoded pieces for every segment ID.
type testCluster struct {
	nodes   *fleet.Table
	keys    *order.Keyring
	encoded *segment.Encoded
}

func (cluster *testCluster) GetView() (fleet.View, <-chan struct{}) {
	return fleet.View{Nodes: cluster.nodes}, nil
}
func (cluster *testCluster) GetKeyring() *order.Keyring       { return cluster.keys }
func (cluster *testCluster) GetControlTime() clustertime.Time { return 0 }

func (cluster *testCluster) Put(context.Context, piecerpc.Priority, []piecerpc.PutItem, []piecerpc.PutResult) {
}

func (cluster *testCluster) Get(_ context.Context, _ piecerpc.Priority, item *piecerpc.GetItem, output piecerpc.Output) piecerpc.Status {
	piece := cluster.encoded.Pieces[item.Order.Piece.Number]
	if piece.Number == missingPiece {
		return piecerpc.StatusNotFound
	}
	data, proof, status := output.Allocate(len(piece.Data), len(piece.Path))
	copy(data, piece.Data)
	copy(proof, piece.Path)
	if piece.Number == corruptPiece && status == piecerpc.StatusOK {
		data[len(data)-1] ^= 1
	}
	return status
}

func startCluster(t testing.TB) verify.Config {
	encoded, err := segment.Encode(segment.Key{}, ids.SegmentID{}, make([]byte, 29<<10))
	testcheck.RequireNoError(t, err)
	cluster := &testCluster{keys: order.NewKeyring(order.RootKey{}), encoded: encoded}
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	var nodes []fleet.Node
	for number := range ids.PieceNumber(ids.TotalPieces) {
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		testcheck.RequireNoError(t, err)
		certificate, err := pki.NewNodeCertificate(privateKey)
		testcheck.RequireNoError(t, err)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		testcheck.RequireNoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		node := fleet.Node{Alias: ids.NodeAlias(number) + 1, ID: ids.NodeID(publicKey), Address: listener.Addr().String()}
		if number == frozenPiece {
			node.Facts = fleet.Offline
		} else {
			server := piecerpc.NewServer(piecerpc.ServerConfig{TLS: pki.NewNodeServerTLS(certificate), Handler: cluster})
			servers.Go(func() { _ = server.Serve(t.Context(), listener) })
		}
		nodes = append(nodes, node)
	}
	cluster.nodes = new(fleet.Table).WithChanges(1, nodes)
	pool := piecerpc.NewPool(piecerpc.PoolConfig{})
	t.Cleanup(pool.Close)
	return verify.Config{Cluster: cluster, Pool: pool, NodeTimeout: 5 * time.Second}
}

// newRecord returns a record with pieceCount slots, whose ID starts with that count.
func newRecord(t testing.TB, config verify.Config, pieceCount int) record.View {
	encoded := config.Cluster.(*testCluster).encoded
	stored := record.Segment{ShareSize: segment.ShareSize, PlaintextSize: 1, PieceSize: uint32(encoded.Layout.PieceLength), Root: encoded.Root}
	for number := range pieceCount {
		stored.Slots[number].Alias = ids.NodeAlias(number + 1)
	}
	row, err := stored.Encode()
	testcheck.RequireNoError(t, err)
	view, err := record.NewView(ids.SegmentID{byte(pieceCount)}, row)
	testcheck.RequireNoError(t, err)
	return view
}

func newRepeatingSource(page []record.View, pageCount int) verify.PageSource {
	return func(_ context.Context, visit func([]record.View) error) (err error) {
		for index := 0; index < pageCount && err == nil; index++ {
			err = visit(page)
		}
		return err
	}
}

func TestReportCountsOnlyVerifiedPieces(t *testing.T) {
	config := startCluster(t)
	var page []record.View
	for _, verifiedCount := range []int{52, 51, 29, 28} {
		page = append(page, newRecord(t, config, verifiedCount+faultyPieceCount))
	}
	const pageCount = 30
	actual, err := verify.VerifySegments(t.Context(), config, newRepeatingSource(page, pageCount))
	expected := verify.Report{
		Segments: 4 * pageCount, BelowThreshold: 3 * pageCount, Unrecoverable: pageCount, MinVerifiedPieces: 28, UnreachableNodes: 1,
		VerifiedPieces: 160 * pageCount, MissingPieces: 4 * pageCount, CorruptPieces: 4 * pageCount, UnreadPieces: 4 * pageCount,
		UnrecoverableSegments: slices.Repeat([]ids.SegmentID{page[3].GetID()}, pageCount),
	}
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("report is %+v with error %v, expected %+v", actual, err, expected)
	}
}

// BenchmarkVerify100000Segments reads from in-memory nodes in this process.
func BenchmarkVerify100000Segments(b *testing.B) {
	config := startCluster(b)
	page := slices.Repeat([]record.View{newRecord(b, config, ids.TotalPieces)}, 2000)
	for b.Loop() {
		if report, err := verify.VerifySegments(b.Context(), config, newRepeatingSource(page, 50)); err != nil || report.MinVerifiedPieces != ids.TotalPieces-faultyPieceCount {
			b.Fatalf("report is %+v with error %v, expected %d verified pieces per segment", report, err, ids.TotalPieces-faultyPieceCount)
		}
	}
}
