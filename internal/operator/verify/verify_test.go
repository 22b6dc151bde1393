package verify_test

import (
	"context"
	"errors"
	"math"
	"net"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
)

// The node of piece number N has alias N+1. These pieces are faulty in every segment.
const (
	missingPiece ids.PieceNumber = iota
	corruptPiece
	frozenPiece
	faultyPieceCount = 3
	// refusedPiece is valid once its node stops refusing.
	refusedPiece = faultyPieceCount
)

// testCluster serves the same encoded pieces for every segment ID.
type testCluster struct {
	nodes   *fleet.Table
	keys    *order.Keyring
	encoded *segment.Encoded
	servers [ids.TotalPieces]*piecetest.Node
}

func (cluster *testCluster) GetView() (fleet.View, <-chan struct{}) {
	return fleet.View{Nodes: cluster.nodes}, nil
}
func (cluster *testCluster) GetKeyring() *order.Keyring       { return cluster.keys }
func (cluster *testCluster) GetControlTime() clustertime.Time { return 0 }

func startCluster(t testing.TB) verify.Config {
	encoded, err := segment.Encode(segment.Key{}, ids.SegmentID{}, make([]byte, 29<<10))
	testcheck.RequireNoError(t, err)
	cluster := &testCluster{keys: order.NewKeyring(order.RootKey{}), encoded: encoded}
	var nodes []fleet.Node
	for number := range ids.PieceNumber(ids.TotalPieces) {
		server := piecetest.StartNode(t, piecetest.Config{Keys: cluster.keys})
		cluster.servers[number] = server
		nodes = append(nodes, fleet.Node{
			Alias: ids.NodeAlias(number) + 1, ID: server.ID, Address: server.Address, Subnet: fleet.SubnetID(number),
		})
	}
	cluster.servers[missingPiece].SetBehavior(piecetest.Missing)
	cluster.servers[corruptPiece].SetBehavior(piecetest.Corrupting)
	silentListener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { _ = silentListener.Close() })
	nodes[frozenPiece].Address = silentListener.Addr().String()
	nodes[frozenPiece].Facts = fleet.Offline
	cluster.nodes = new(fleet.Table).WithChanges(1, nodes)
	pool := piecerpc.NewPool(piecerpc.PoolConfig{})
	t.Cleanup(pool.Close)
	return verify.Config{Cluster: cluster, Pool: pool, NodeTimeout: 5 * time.Second, RetryDelay: time.Millisecond}
}

// newRecord returns a record with pieceCount slots, whose ID starts with that count.
func newRecord(t testing.TB, config verify.Config, pieceCount int) record.View {
	cluster := config.Cluster.(*testCluster)
	encoded := cluster.encoded
	id := ids.SegmentID{byte(pieceCount)}
	stored := record.Segment{
		ShareSize:     segment.ShareSize,
		PlaintextSize: 1,
		PieceSize:     uint32(encoded.Layout.PieceLength),
		Root:          encoded.Root,
	}
	for number := range pieceCount {
		stored.Slots[number].Alias = ids.NodeAlias(number + 1)
		piece := encoded.Pieces[number]
		cluster.servers[number].StorePiece(ids.PieceID{Segment: id, Number: piece.Number}, piece.Data, piece.Path)
	}
	row, err := stored.Encode()
	testcheck.RequireNoError(t, err)
	view, err := record.NewView(id, row)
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

func TestNodesMayOutnumberTheConnections(t *testing.T) {
	config := startCluster(t)
	config.Pool = piecerpc.NewPool(piecerpc.PoolConfig{MaxConnections: 12})
	defer config.Pool.Close()
	report, err := verify.VerifySegments(t.Context(), config, newRepeatingSource([]record.View{newRecord(t, config, ids.TotalPieces)}, 3))
	if expected := ids.TotalPieces - faultyPieceCount; err != nil || report.MinVerifiedPieces != expected {
		t.Errorf("VerifySegments returned %d verified pieces and %v, expected %d", report.MinVerifiedPieces, err, expected)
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
	testcheck.RequireNoError(t, err)
	const segmentCount = 4 * pageCount
	missing := verify.DefectCounts{MissingPieces: segmentCount}
	corrupt := verify.DefectCounts{CorruptPieces: segmentCount}
	expected := verify.Report{
		Segments:          segmentCount,
		BelowThreshold:    3 * pageCount,
		Unrecoverable:     pageCount,
		MinVerifiedPieces: 28,
		UnreachableNodes:  1,
		Causes:            verify.Causes{AwaitingRepair: 2 * pageCount, Invalid: pageCount},
		VerifiedPieces:    160 * pageCount,
		DefectCounts: verify.DefectCounts{
			MissingPieces: segmentCount,
			CorruptPieces: segmentCount,
			UnreadPieces:  segmentCount,
		},
		Unexpected:            verify.DefectCounts{MissingPieces: segmentCount, CorruptPieces: segmentCount},
		UnrecoverableSegments: slices.Repeat([]ids.SegmentID{page[3].GetID()}, pageCount),
	}
	nodeReports := actual.Nodes
	if actual.Nodes = nil; !reflect.DeepEqual(actual, expected) {
		t.Errorf("report is %+v, expected %+v", actual, expected)
	}
	for number, expected := range map[ids.PieceNumber]verify.NodeReport{
		missingPiece: {State: fleet.StateOnline, DefectCounts: missing, Unexpected: missing},
		corruptPiece: {State: fleet.StateOnline, DefectCounts: corrupt, Unexpected: corrupt},
		frozenPiece:  {State: fleet.StateOffline, Offline: true, DefectCounts: verify.DefectCounts{UnreadPieces: segmentCount}, LastError: nodeReports[2].LastError, WasUnreachable: true},
	} {
		expected.ID, expected.Address = getHolder(config, number).ID, getHolder(config, number).Address
		if len(nodeReports) != faultyPieceCount || !slices.Contains(nodeReports, expected) {
			t.Errorf("nodes are %+v, expected %d with %+v", nodeReports, faultyPieceCount, expected)
		}
	}
}

func getHolder(config verify.Config, number ids.PieceNumber) *fleet.Node {
	return config.Cluster.(*testCluster).nodes.GetNode(ids.NodeAlias(number) + 1)
}

// refuseDials makes the first refusalCount dials to the holder of refusedPiece fail.
func refuseDials(t *testing.T, config *verify.Config, refusalCount int64) {
	var dialCount atomic.Int64
	refusingAddress := getHolder(*config, refusedPiece).Address
	config.Pool = piecerpc.NewPool(
		piecerpc.PoolConfig{
			DialFailureTTL: time.Nanosecond,
			Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
				if address == refusingAddress && dialCount.Add(1) <= refusalCount {
					return nil, syscall.ECONNREFUSED
				}
				return (&net.Dialer{}).DialContext(ctx, network, address)
			},
		},
	)
	t.Cleanup(config.Pool.Close)
}

func TestOnlineNodeIsRetried(t *testing.T) {
	const maxAttempts = 5
	for expectedError, refuse := range map[string]func(*testing.T, *verify.Config, int64){
		"connection refused": refuseDials,
		"unavailable": func(_ *testing.T, config *verify.Config, refusalCount int64) {
			config.Cluster.(*testCluster).servers[refusedPiece].UnavailableCount.Store(refusalCount)
		},
	} {
		t.Run(expectedError, func(t *testing.T) {
			t.Parallel()
			config := startCluster(t)
			source := newRepeatingSource([]record.View{newRecord(t, config, 52+faultyPieceCount)}, 1)
			refuse(t, &config, maxAttempts-1)
			if report, err := verify.VerifySegments(t.Context(), config, source); err != nil ||
				report.BelowThreshold != 0 {
				t.Errorf("report is %+v with error %v, expected the last attempt to reach the threshold", report, err)
			}
			refuse(t, &config, maxAttempts)
			report, err := verify.VerifySegments(t.Context(), config, source)
			testcheck.RequireNoError(t, err)
			node := report.Nodes[2]
			if report.Causes != (verify.Causes{Unread: 1}) || node.ID != getHolder(config, refusedPiece).ID ||
				node.Unexpected.UnreadPieces != 1 || !strings.Contains(node.LastError, expectedError) {
				t.Errorf("report is %+v, expected one segment below the threshold by the unread piece %d",
					report, refusedPiece)
			}
		})
	}
}

func TestNodeThatFailedInAnEarlierPassGetsOneAttempt(t *testing.T) {
	config := startCluster(t)
	config.HasFailed = func(alias ids.NodeAlias) bool { return alias == getHolder(config, refusedPiece).Alias }
	remainingRefusals := &config.Cluster.(*testCluster).servers[refusedPiece].UnavailableCount
	remainingRefusals.Store(2)
	source := newRepeatingSource([]record.View{newRecord(t, config, ids.TotalPieces)}, 1)
	_, err := verify.VerifySegments(t.Context(), config, source)
	if attemptCount := 2 - remainingRefusals.Load(); err != nil || attemptCount != 1 {
		t.Errorf("the node had %d attempts with error %v, expected 1", attemptCount, err)
	}
}

func TestServedBatchDoesNotRestoreTheRetriesOfARefusingNode(t *testing.T) {
	t.Parallel()
	const maxAttempts = 5
	config := startCluster(t)
	config.RetryDelay = 250 * time.Millisecond
	config.NodeTimeout = time.Second
	pageEnds := make(chan struct{}, 1)
	config.ReportDefects = func(context.Context, []record.View, []verify.Defects) error {
		pageEnds <- struct{}{}
		return nil
	}
	page := []record.View{newRecord(t, config, refusedPiece+1)}
	remainingRefusals := &config.Cluster.(*testCluster).servers[refusedPiece].UnavailableCount
	source := func(_ context.Context, visit func([]record.View) error) error {
		for _, refusalCount := range []int64{maxAttempts, 0, maxAttempts} {
			remainingRefusals.Store(refusalCount)
			if err := visit(page); err != nil {
				return err
			}
			<-pageEnds
		}
		return nil
	}
	_, err := verify.VerifySegments(t.Context(), config, source)
	if attemptCount := maxAttempts - remainingRefusals.Load(); err != nil || attemptCount != 1 {
		t.Errorf("the last batch had %d attempts with error %v, expected 1", attemptCount, err)
	}
}

func TestSkippedOnlineNodeIsReadAgain(t *testing.T) {
	config := startCluster(t)
	config.NodeTimeout = time.Second
	refuseDials(t, &config, 5)
	page, errRead := []record.View{newRecord(t, config, ids.TotalPieces)}, errors.New("the refused piece was read")
	config.ReportDefects = func(_ context.Context, _ []record.View, defects []verify.Defects) error {
		if slices.Contains(defects[0].Unread, refusedPiece) {
			return nil
		}
		return errRead
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := verify.VerifySegments(ctx, config, newRepeatingSource(page, math.MaxInt)); !errors.Is(err, errRead) {
		t.Errorf("VerifySegments returned %v, expected %v", err, errRead)
	}
}

// BenchmarkVerify100000Segments reads from in-memory nodes in this process.
func BenchmarkVerify100000Segments(b *testing.B) {
	config := startCluster(b)
	page := slices.Repeat([]record.View{newRecord(b, config, ids.TotalPieces)}, 2000)
	for b.Loop() {
		report, err := verify.VerifySegments(b.Context(), config, newRepeatingSource(page, 50))
		if err != nil || report.MinVerifiedPieces != ids.TotalPieces-faultyPieceCount {
			b.Fatalf("report is %+v with error %v, expected %d verified pieces per segment",
				report, err, ids.TotalPieces-faultyPieceCount)
		}
	}
}
