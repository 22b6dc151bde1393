package backup

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/internal/rpc/piecelist"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/proto/restorepb"
)

const benchmarkRoundTrip = 100 * time.Millisecond

// listingNode only lists pieces. Each element of pieces is a segment's index shifted left by 8, plus a piece number.
type listingNode struct {
	piecerpc.Handler
	pieces []uint32
}

func newBenchmarkSegmentID(index uint32) (id ids.SegmentID) {
	binary.BigEndian.PutUint32(id[4:], index)
	return id
}

func (node *listingNode) Get(_ context.Context, _ piecerpc.Priority, item *piecerpc.GetItem, output piecerpc.Output) piecerpc.Status {
	time.Sleep(benchmarkRoundTrip)
	first, _ := slices.BinarySearch(node.pieces, binary.BigEndian.Uint32(item.Order.Piece.Segment[4:])<<8)
	var pieces []ids.PieceID
	for _, piece := range node.pieces[first:min(first+piecelist.PageLength, len(node.pieces))] {
		pieces = append(pieces, ids.PieceID{Segment: newBenchmarkSegmentID(piece >> 8), Number: ids.PieceNumber(piece)})
	}
	page := piecelist.EncodePage(pieces)
	data, _, status := output.Allocate(len(page), 0)
	copy(data, page)
	return status
}

// BenchmarkFindDefectsInOneBatch has 20,000 nodes with TLS over pipes in this process, of which 2% never answer.
// 90 million segments are 172 batches.
func BenchmarkFindDefectsInOneBatch(b *testing.B) {
	const nodeCount, offlineDivisor = 20_000, 50
	handlers := make([]listingNode, nodeCount)
	batch := make([]record.View, defaultBatchSegmentCount)
	for index := range uint32(len(batch)) {
		segment := record.Segment{ID: newBenchmarkSegmentID(index), ShareSize: 4096, PlaintextSize: 1, PieceSize: 4096}
		for number := range uint32(ids.TotalPieces) {
			nodeIndex := number*(nodeCount/ids.TotalPieces) + rand.Uint32N(nodeCount/ids.TotalPieces)
			segment.Slots[number].Alias = ids.NodeAlias(nodeIndex + 1)
			handlers[nodeIndex].pieces = append(handlers[nodeIndex].pieces, index<<8|number)
		}
		var err error
		batch[index], err = encodeView(&segment)
		testcheck.RequireNoError(b, err)
	}
	var servers sync.WaitGroup
	b.Cleanup(servers.Wait)
	nodes, listeners := make([]fleet.Node, nodeCount), make([]*bufconn.Listener, nodeCount)
	for index := range nodes {
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		testcheck.RequireNoError(b, err)
		certificate, err := pki.NewNodeCertificate(privateKey)
		testcheck.RequireNoError(b, err)
		nodes[index] = fleet.Node{Alias: ids.NodeAlias(index + 1), ID: ids.NodeID(publicKey), Address: strconv.Itoa(index)}
		listeners[index] = bufconn.Listen(8 << 10)
		if index%offlineDivisor == 0 {
			nodes[index].Facts = fleet.Offline
			continue
		}
		server := piecerpc.NewServer(piecerpc.ServerConfig{TLS: pki.NewNodeServerTLS(certificate), Handler: &handlers[index]})
		ctx := b.Context()
		servers.Go(func() { _ = server.Serve(ctx, listeners[index]) }) // A failure shows as defects.
	}
	dialNode := func(ctx context.Context, _, address string) (net.Conn, error) {
		time.Sleep(2 * benchmarkRoundTrip)
		index, _ := strconv.Atoi(address)
		return listeners[index].DialContext(ctx)
	}
	cluster := constantCluster{fleet.View{Nodes: new(fleet.Table).WithChanges(1, nodes)}, order.NewKeyring(order.RootKey{})}
	for _, connectionCount := range []int{768, 15_000} {
		b.Run(fmt.Sprint(connectionCount, "-connections"), func(b *testing.B) {
			pool := piecerpc.NewPool(piecerpc.PoolConfig{MaxConnections: connectionCount, Dial: dialNode})
			defer pool.Close()
			run := newAdopter(nil, verify.Config{Cluster: cluster, Pool: pool, FirstShareOnly: true}, &restorepb.Progress{})
			var unreadCount atomic.Int64
			for b.Loop() {
				_, err := run.findDefects(b.Context(), batch, func(_ context.Context, segments []verify.Defects) error {
					for _, defects := range segments {
						unreadCount.Add(int64(len(defects.Unread)))
					}
					return nil
				})
				testcheck.RequireNoError(b, err)
			}
			b.ReportMetric(100*float64(unreadCount.Load())/float64(b.N*len(batch)*ids.TotalPieces), "%unread")
		})
	}
}
