package transfer_test

import (
	"bytes"
	"fmt"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	"github.com/nimbara/nimbara/internal/rpc/servicereport"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

// nodeProfile is the link and the owner's limit of one node.
type nodeProfile struct {
	bytesPerSecond int64
	roundTrip      time.Duration
	sendLimit      int64
}

var (
	fastProfile   = nodeProfile{bytesPerSecond: 200 * megabit, roundTrip: 30 * time.Millisecond}
	mediumProfile = nodeProfile{bytesPerSecond: 50 * megabit, roundTrip: 80 * time.Millisecond}
	slowProfile   = nodeProfile{bytesPerSecond: 4 * megabit, roundTrip: 40 * time.Millisecond}
)

// testFleet is real piece servers on simulated links, in virtual time. Node i holds piece i.
type testFleet struct {
	t       *testing.T
	keys    *order.Keyring
	network simulatedNetwork
	nodes   []*piecetest.Node
	links   []*simulatedLink
	holders []transfer.Holder
}

// runWithFleet gives the profiles to the nodes in turn.
func runWithFleet(t *testing.T, nodeCount int, profiles []nodeProfile, test func(*testing.T, *testFleet)) {
	testcheck.SerializeVirtualTimers(t)
	realTime := time.Now()
	synctest.Test(t, func(t *testing.T) {
		// piecerpc counts time from the start of the process, and the virtual clock starts in the year 2000.
		time.Sleep(time.Until(realTime))
		cluster := &testFleet{t: t, keys: order.NewKeyring(order.RootKey{})}
		cluster.network.linksByAddress = map[string]*simulatedLink{}
		t.Cleanup(cluster.network.goroutines.Wait)
		for index := range nodeCount {
			cluster.addNode(profiles[index%len(profiles)])
		}
		test(t, cluster)
	})
}

func (cluster *testFleet) addNode(profile nodeProfile) {
	index := len(cluster.nodes)
	link := &simulatedLink{
		address:   fmt.Sprint("node-", index),
		roundTrip: profile.roundTrip,
		accepted:  make(chan net.Conn),
		closed:    make(chan struct{}),
	}
	link.setRate(profile.bytesPerSecond)
	node := piecetest.StartNode(cluster.t, piecetest.Config{
		Keys: cluster.keys, Listener: link, Server: piecerpc.ServerConfig{SendBytesPerSecond: profile.sendLimit},
	})
	cluster.network.linksByAddress[link.address] = link
	cluster.links = append(cluster.links, link)
	cluster.nodes = append(cluster.nodes, node)
	cluster.holders = append(cluster.holders, transfer.Holder{
		Node:   &fleet.Node{Alias: ids.NodeAlias(index + 1), ID: node.ID, Address: node.Address},
		Number: ids.PieceNumber(index),
	})
}

func (cluster *testFleet) setBehavior(first, count int, behavior piecetest.Behavior) {
	for _, node := range cluster.nodes[first : first+count] {
		node.SetBehavior(behavior)
	}
}

func (cluster *testFleet) getReceivedSize() int {
	return int(cluster.network.clientDownlink.byteCount.Load())
}

// newScheduler returns the scheduler of another process. recorder may be nil.
func (cluster *testFleet) newScheduler(recorder *servicereport.Recorder) *transfer.Scheduler {
	return transfer.NewScheduler(cluster.newSchedulerConfig(recorder))
}

func (cluster *testFleet) newSchedulerConfig(recorder *servicereport.Recorder) transfer.SchedulerConfig {
	pool := piecerpc.NewPool(piecerpc.PoolConfig{Dial: cluster.network.dialNode, StallTimeout: 10 * time.Second})
	cluster.t.Cleanup(pool.Close)
	return transfer.SchedulerConfig{
		Pool: pool, Keys: cluster.keys, GetControlTime: func() clustertime.Time { return 0 }, Recorder: recorder,
	}
}

// testSegment has the same pieces under any ID.
type testSegment struct {
	transfer.Segment
	encoded *segment.Encoded
}

var encodedBySize sync.Map

func newSegment(t *testing.T, index, size int) *testSegment {
	cached, isCached := encodedBySize.Load(size)
	if !isCached {
		encoded, err := segment.Encode(segment.Key{}, ids.SegmentID{}, make([]byte, size))
		testcheck.RequireNoError(t, err)
		cached, _ = encodedBySize.LoadOrStore(size, encoded)
	}
	encoded := cached.(*segment.Encoded)
	id := ids.SegmentID{byte(index), byte(index >> 8)}
	return &testSegment{
		Segment: transfer.Segment{ID: id, Root: encoded.Root, Geometry: encoded.Layout.Geometry},
		encoded: encoded,
	}
}

func (cluster *testFleet) storeSegment(size int) *testSegment {
	stored := newSegment(cluster.t, 0, size)
	for index, node := range cluster.nodes {
		piece := stored.encoded.Pieces[index]
		node.StorePiece(ids.PieceID{Segment: stored.ID, Number: piece.Number}, piece.Data, piece.Path)
	}
	return stored
}

func (stored *testSegment) newReads(holders []transfer.Holder, requiredCount int) (reads []*transfer.Read) {
	for _, stripes := range transfer.SplitStripes(stored.Geometry.GetFullRange()) {
		reads = append(reads, &transfer.Read{
			Segment: &stored.Segment, Stripes: stripes, Holders: holders, RequiredCount: requiredCount, Tag: stored,
		})
	}
	return reads
}

func (stored *testSegment) newShareRead(holder transfer.Holder) *transfer.Read {
	read := stored.newReads([]transfer.Holder{holder}, 1)[0]
	read.Stripes = merkle.StripeRange{Count: 1}
	return read
}

func (stored *testSegment) newWrites(targets []transfer.Holder) (writes []*transfer.Write) {
	for _, target := range targets {
		piece := stored.encoded.Pieces[target.Number]
		writes = append(writes, &transfer.Write{
			Segment: &stored.Segment, Node: target.Node, Number: target.Number,
			Path: piece.Path, Data: piece.Data[:10], Blocks: [][]byte{piece.Data[10:]},
		})
	}
	return writes
}

// waitForReads checks every range against the stored piece, and returns the number of complete reads.
func waitForReads(t *testing.T, session *transfer.Session, readCount int) (completeCount int) {
	for readCount > 0 {
		events, err := session.Wait(t.Context())
		if err != nil {
			t.Errorf("Wait returned %v", err)
			break
		}
		for _, read := range events.Reads {
			checkRanges(t, read)
			if read.IsComplete() {
				completeCount++
			}
			read.Release()
		}
		readCount -= len(events.Reads)
	}
	return completeCount
}

func checkRanges(t *testing.T, read *transfer.Read) {
	offset, length := read.Segment.Geometry.GetByteRange(read.Stripes)
	var isSeen [ids.TotalPieces]bool
	for _, actual := range read.Ranges {
		expected := read.Tag.(*testSegment).encoded.Pieces[actual.Number]
		isProofValid := bytes.Equal(actual.Path, expected.Path) &&
			actual.PieceRoot == merkle.HashPiece(read.Segment.Geometry, actual.Number, expected.Data)
		if !isProofValid || isSeen[actual.Number] || !bytes.Equal(actual.Data, expected.Data[offset:][:length]) {
			t.Errorf("stripes %v of piece %d are wrong or repeated, and isProofValid is %t", read.Stripes, actual.Number, isProofValid)
		}
		isSeen[actual.Number] = true
	}
}

// timeReads returns the duration of reads, which must all complete.
func timeReads(
	t *testing.T, scheduler *transfer.Scheduler, config transfer.SessionConfig, reads ...*transfer.Read,
) time.Duration {
	t.Helper()
	startedAt := time.Now()
	session := scheduler.NewSession(config)
	defer session.Close()
	session.AddReads(reads...)
	if completeCount := waitForReads(t, session, len(reads)); completeCount != len(reads) {
		t.Errorf("%d reads are complete, expected %d; failures of the first: %v",
			completeCount, len(reads), reads[0].Failures)
	}
	return time.Since(startedAt)
}

// runWrites cancels the stragglers, and returns their number once all writes have ended.
func runWrites(t *testing.T, scheduler *transfer.Scheduler, writes []*transfer.Write) (stragglerCount int) {
	session := scheduler.NewSession(transfer.SessionConfig{})
	defer session.Close()
	session.AddWrites(writes...)
	for pendingCount := len(writes); pendingCount > 0; {
		events, err := session.Wait(t.Context())
		testcheck.RequireNoError(t, err)
		for _, write := range events.Stragglers {
			session.CancelWrite(write)
		}
		stragglerCount += len(events.Stragglers)
		pendingCount -= len(events.Writes)
	}
	return stragglerCount
}

func requireOutcome(t *testing.T, writes []*transfer.Write, expected transfer.Outcome) {
	t.Helper()
	for _, write := range writes {
		if write.Outcome != expected {
			t.Fatalf("write of piece %d has outcome %d and error %v, expected %d",
				write.Number, write.Outcome, write.Err, expected)
		}
	}
}

func checkAtMost[Value time.Duration | int | int64](t *testing.T, name string, actual, limit Value) {
	t.Helper()
	t.Logf("%s is %v", name, actual)
	if actual > limit {
		t.Errorf("%s is %v, expected at most %v", name, actual, limit)
	}
}

func getLinkTime(byteCount int, bytesPerSecond int64) time.Duration {
	return time.Duration(int64(byteCount) * int64(time.Second) / bytesPerSecond)
}
