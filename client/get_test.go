package client

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
)

func TestGetReturnsExactRanges(t *testing.T) {
	const size = 2_500_000
	cluster, content, random := startFakeCluster(t, 40), makeContent(size), rand.New(rand.NewPCG(1, 0))
	cluster.options.SegmentSize = 1_200_000
	client := cluster.newClient(t)
	putContent(t, client, "key", content)
	expectations := map[Range][]byte{
		{Offset: -1}:                    content[size-1:],
		{Offset: -2 * size}:             content,
		{Offset: size - 5, Length: 100}: content[size-5:],
		{Offset: 1_199_999, Length: 2}:  content[1_199_999:1_200_001],
	}
	for range 12 {
		offset := random.Int64N(size)
		length := 1 + random.Int64N(size-offset)
		expectations[Range{Offset: offset, Length: length}] = content[offset:][:length]
	}
	for byteRange, expected := range expectations {
		actual, err := readContent(newTestContext(t), client, "key", GetOptions{Range: &byteRange})
		if err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("range %+v returned %d bytes and %v, expected %d matching bytes",
				byteRange, len(actual), err, len(expected))
		}
	}
	_, err := readContent(newTestContext(t), client, "key", GetOptions{Range: &Range{Offset: size}})
	if !errors.Is(err, ErrInvalidRange) {
		t.Errorf("range at the end returned %v, expected %v", err, ErrInvalidRange)
	}
	requireMemoryReleased(t, client)
}

func TestGetNeedsExactly29GoodPieces(t *testing.T) {
	cluster, content := startFakeCluster(t, 80), makeContent(200_000)
	putPieces(t, cluster.newClient(t), content, ids.TotalPieces)
	for _, fault := range []piecetest.Behavior{piecetest.Corrupting, piecetest.Failing, piecetest.Missing, piecetest.Frozen} {
		client := cluster.newClient(t)
		cluster.setBehavior(0, 80, piecetest.Honest)
		cluster.setBehavior(10, 51, fault)
		requireContent(t, client, "key", content)
		if fault != piecetest.Frozen {
			cluster.setBehavior(0, 1, fault)
			_, err := client.Get(newTestContext(t), testBucket, "key", GetOptions{})
			if !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrObjectNotFound) {
				t.Fatalf("behavior %d: Get returned %v, expected %v", fault, err, ErrUnavailable)
			}
		}
		requireMemoryReleased(t, client)
	}
}

func TestGetReportsOnlyBadPieces(t *testing.T) {
	cluster, content := startFakeCluster(t, 80), makeContent(1000)
	client := cluster.newClient(t)
	putPieces(t, client, content, ids.TotalPieces)
	cluster.setBehavior(0, 25, piecetest.Corrupting)
	cluster.setBehavior(25, 20, piecetest.Missing)
	cluster.setBehavior(45, 6, piecetest.Failing)
	requireContent(t, client, "key", content)
	requireMemoryReleased(t, client)
	cluster.runLocked(func() {
		if len(cluster.reportedAliases) == 0 {
			t.Error("no piece was reported")
		}
		for alias := range cluster.reportedAliases {
			if alias > 45 {
				t.Errorf("alias %d was reported, expected only aliases up to 45", alias)
			}
		}
	})
}

func TestFrozenNodesAreAvoided(t *testing.T) {
	const frozenCount, downloadCount = 12, 100
	cluster, content := startFakeCluster(t, 80), makeContent(1000)
	client := cluster.newClient(t)
	putPieces(t, client, content, ids.TotalPieces)
	cluster.setBehavior(0, frozenCount, piecetest.Frozen)
	for range downloadCount {
		requireContent(t, client, "key", content)
	}
	var getCount int64
	for _, node := range cluster.nodes[:frozenCount] {
		getCount += node.GetCount.Load()
	}
	// A uniform choice would send about 435.
	if getCount > downloadCount {
		t.Fatalf("frozen nodes received %d gets, expected at most %d", getCount, downloadCount)
	}
}

func TestSourcesAreReplacedMidStream(t *testing.T) {
	cluster, content := startFakeCluster(t, 80), makeContent(3<<20)
	cluster.options.SegmentSize = 1 << 20 // Get reads ahead only within the first segment.
	client := cluster.newClient(t)
	putPieces(t, client, content, ids.TotalPieces)
	reader := requireValue(client.Get(newTestContext(t), testBucket, "key", GetOptions{}))
	defer reader.Close()
	cluster.setBehavior(0, 25, piecetest.Corrupting)
	cluster.setBehavior(25, 26, piecetest.Frozen)
	if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(actual, content) {
		t.Fatalf("Read returned %d bytes and %v, expected the %d stored bytes", len(actual), err, len(content))
	}
}

func TestRecordIsReloadedAfterPiecesMove(t *testing.T) {
	cluster, content := startFakeCluster(t, 160), makeContent(1000)
	client := cluster.newClient(t)
	putPieces(t, client, content, ids.TotalPieces)
	movePieces := func(Object) error {
		cluster.runLocked(func() {
			stored := cluster.objects["key"].segments[0]
			aliases := stored.Receipts.Aliases
			// An upload replaces a straggling target, so any 80 nodes can be the holders.
			var spareAliases []uint32
			for index := range uint32(len(cluster.nodes)) {
				if !slices.Contains(aliases, index+1) {
					spareAliases = append(spareAliases, index+1)
				}
			}
			for index, number := range stored.Receipts.PieceNumbers {
				id := ids.PieceID{Segment: ids.SegmentID(stored.Ticket), Number: ids.PieceNumber(number)}
				piece, _ := cluster.nodes[aliases[index]-1].LoadPiece(id)
				cluster.setBehavior(int(aliases[index])-1, 1, piecetest.Missing)
				aliases[index] = spareAliases[index]
				cluster.nodes[aliases[index]-1].StorePiece(id, piece.Data, piece.Path)
			}
		})
		return nil
	}
	actual, err := readContent(newTestContext(t), client, "key", GetOptions{Check: movePieces})
	if err != nil || !bytes.Equal(actual, content) {
		t.Fatalf("read returned %d bytes and %v, expected the stored bytes", len(actual), err)
	}
}

func TestReaderNeverMixesVersions(t *testing.T) {
	cluster, content := startFakeCluster(t, 40), makeContent(300_000)
	cluster.options.SegmentSize = 100_000
	client := cluster.newClient(t)
	putContent(t, client, "key", content)
	reader := requireValue(client.Get(newTestContext(t), testBucket, "key", GetOptions{}))
	defer reader.Close()
	putContent(t, client, "key", make([]byte, len(content)))
	if actual, err := io.ReadAll(reader); !errors.Is(err, ErrObjectChanged) || !bytes.HasPrefix(content, actual) {
		t.Fatalf("Read returned %d bytes and %v, expected a prefix of the first version and %v",
			len(actual), err, ErrObjectChanged)
	}
}

func TestIdleReadersDoNotBlockOthers(t *testing.T) {
	cluster, content := startFakeCluster(t, 40), makeContent(6<<20)
	cluster.options.MemoryLimit = minMemoryLimit
	client := cluster.newClient(t)
	putContent(t, client, "key", content)
	// The first windows of these readers together exceed the download budget.
	var readers []*Reader
	for range 14 {
		readers = append(readers, requireValue(client.Get(newTestContext(t), testBucket, "key", GetOptions{})))
	}
	requireContent(t, client, "key", content)
	for _, reader := range readers[1:] {
		_ = reader.Close()
	}
	if actual, err := io.ReadAll(readers[0]); err != nil || !bytes.Equal(actual, content) {
		t.Fatalf("the evicted reader returned %d bytes and %v, expected the stored bytes", len(actual), err)
	}
	requireMemoryReleased(t, client)
}

func TestReaderReportsADeletedBucketAsAChangedObject(t *testing.T) {
	cluster, client := startOverloadCluster(t)
	putContent(t, client, "key", makeContent(2*overloadSegmentSize))
	reader := requireValue(client.Get(t.Context(), testBucket, "key", GetOptions{}))
	defer reader.Close()
	cluster.runLocked(func() {
		cluster.bucketID++
		cluster.outdatedIDError = ErrBucketNotFound
	})
	results := map[string]error{"reloadRecord": reader.segment.reloadRecord(t.Context())}
	_, results["Read"] = io.ReadAll(reader)
	for name, err := range results {
		if !errors.Is(err, ErrObjectChanged) || errors.Is(err, ErrBucketNotFound) {
			t.Errorf("%s returned %v, expected only %v", name, err, ErrObjectChanged)
		}
	}
}
