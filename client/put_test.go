package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"
	"time"

	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/membudget"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

// testTimeout is below the fake cluster's NodeTimeout, so an operation that waits
// for a frozen node fails.
const testTimeout = 40 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func newTestContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func makeContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(content)
	return content
}

func putContent(t testing.TB, client *Client, key string, content []byte) PutResult {
	t.Helper()
	result, err := client.Put(
		newTestContext(t), testBucket, key, bytes.NewReader(content), int64(len(content)), PutOptions{},
	)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func putPieces(t testing.TB, client *Client, content []byte, pieceCount int) PutResult {
	t.Helper()
	ctx := transfer.WithPieceCount(newTestContext(t), pieceCount)
	result, err := client.Put(ctx, testBucket, "key", bytes.NewReader(content), int64(len(content)), PutOptions{})
	testcheck.RequireNoError(t, err)
	return result
}

func readContent(ctx context.Context, client *Client, key string, options GetOptions) ([]byte, error) {
	reader, err := client.Get(ctx, testBucket, key, options)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}

func requireContent(t testing.TB, client *Client, key string, expected []byte) {
	t.Helper()
	actual, err := readContent(newTestContext(t), client, key, GetOptions{})
	if err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("read of %q returned %d bytes and %v, expected the %d stored bytes",
			key, len(actual), err, len(expected))
	}
}

// requireMemoryReleased closes client and checks that no reservation leaked.
func requireMemoryReleased(t *testing.T, client *Client) {
	t.Helper()
	if err := client.Close(); err != nil {
		t.Fatal(err)
	}
	for index, budget := range []*membudget.Budget{client.shared.plaintextMemory, client.shared.pieceMemory, client.shared.downloadMemory} {
		if reservedSize := budget.GetReservedSize(); reservedSize != 0 {
			t.Errorf("budget %d has %d reserved bytes, expected 0", index, reservedSize)
		}
	}
}

func TestPutStoresEverySize(t *testing.T) {
	cluster := startFakeCluster(t, 80)
	cluster.options.SegmentSize = 300_000
	client := cluster.newClient(t)
	for _, size := range []int{0, 1, 29 << 10, readBufferSize, 300_000, 300_001, 900_000, 1_000_000} {
		for _, declaredSize := range []int64{int64(size), UnknownSize} {
			content := makeContent(size)
			result, err := client.Put(
				newTestContext(t),
				testBucket,
				"key",
				iotest.HalfReader(bytes.NewReader(content)),
				declaredSize,
				PutOptions{
					Finalize: func(options *PutOptions) error { options.ETag = "final"; return nil },
				},
			)
			if err != nil || result.Size != int64(size) || result.ETag != "final" ||
				(size > 0 && result.PieceCount < 60) {
				t.Fatalf("Put of %d bytes, declared as %d, returned %+v and %v", size, declaredSize, result, err)
			}
			requireContent(t, client, "key", content)
		}
	}
	requireMemoryReleased(t, client)
}

func TestFailedPutCommitsNothing(t *testing.T) {
	cluster := startFakeCluster(t, 80)
	cluster.options.SegmentSize = 100_000
	client, errRejected := cluster.newClient(t), errors.New("rejected")
	for _, size := range []int{1000, 350_000} {
		newBody := func(end error) io.Reader {
			return io.MultiReader(bytes.NewReader(makeContent(size)), iotest.ErrReader(end))
		}
		for name, test := range map[string]struct {
			body     io.Reader
			size     int
			options  PutOptions
			expected error
		}{
			"error after the last byte": {newBody(errRejected), size, PutOptions{}, errRejected},
			"unexpected EOF":            {newBody(io.ErrUnexpectedEOF), UnknownSize, PutOptions{}, io.ErrUnexpectedEOF},
			"short body":                {newBody(io.EOF), size + 1, PutOptions{}, ErrBodySize},
			"long body":                 {newBody(io.EOF), size - 1, PutOptions{}, ErrBodySize},
			"Finalize error": {newBody(io.EOF), size, PutOptions{Finalize: func(*PutOptions) error {
				return errRejected
			}}, errRejected},
		} {
			_, err := client.Put(newTestContext(t), testBucket, "key", test.body, int64(test.size), test.options)
			if !errors.Is(err, test.expected) {
				t.Errorf("%s, %d bytes: Put returned %v, expected %v", name, size, err, test.expected)
			}
			_, err = readContent(newTestContext(t), client, "key", GetOptions{})
			if !errors.Is(err, ErrObjectNotFound) {
				t.Fatalf("%s, %d bytes: Get returned %v, expected %v", name, size, err, ErrObjectNotFound)
			}
		}
	}
	requireMemoryReleased(t, client)
}

func TestPutPieceCountWithFaultyNodes(t *testing.T) {
	for _, test := range []struct {
		name                   string
		nodeCount, faultyCount int
		fault                  piecetest.Behavior
		maxPieces              int
		minCount, maxCount     int
	}{
		{"12 frozen", 80, 12, piecetest.Frozen, 0, 60, 68},
		{"30 frozen are replaced", 110, 30, piecetest.Frozen, 0, 60, 80},
		{"50 failing are replaced", 130, 50, piecetest.Failing, 0, 60, 80},
		{"45 failing without spares", 80, 45, piecetest.Failing, 0, 35, 35},
		{"40 frozen without spares", 80, 40, piecetest.Frozen, 0, 40, 40},
		{"fleet of 35", 35, 0, piecetest.Honest, 0, 35, 35},
		{"exact count", 100, 10, piecetest.Failing, 53, 53, 53},
	} {
		// The cases run in turn. An upload waits for frozen nodes 10 times as long as its first 35 puts took, and
		// the concurrent handshakes of all cases can extend that beyond testTimeout.
		t.Run(test.name, func(t *testing.T) {
			cluster, content := startFakeCluster(t, test.nodeCount), makeContent(5000)
			cluster.setBehavior(0, test.faultyCount, test.fault)
			client := cluster.newClient(t)
			count := putPieces(t, client, content, test.maxPieces).PieceCount
			if count < test.minCount || count > test.maxCount {
				t.Errorf("piece count is %d, expected %d to %d", count, test.minCount, test.maxCount)
			}
			requireContent(t, client, "key", content)
			cluster.setBehavior(0, test.faultyCount, piecetest.Honest)
			requireMemoryReleased(t, client)
		})
	}
}

func TestPutIsRefusedWith34UsableNodes(t *testing.T) {
	for _, fault := range []piecetest.Behavior{piecetest.Failing, piecetest.Frozen} {
		cluster := startFakeCluster(t, 80)
		cluster.setBehavior(0, 46, fault)
		cluster.options.NodeTimeout = 2 * time.Second
		client := cluster.newClient(t)
		_, err := client.Put(newTestContext(t), testBucket, "key", bytes.NewReader(makeContent(100)), 100, PutOptions{})
		if !errors.Is(err, ErrTooFewPieces) || !errors.Is(err, ErrUnavailable) {
			t.Fatalf("Put returned %v, expected %v and %v", err, ErrTooFewPieces, ErrUnavailable)
		}
		requireMemoryReleased(t, client)
	}
}

func TestLateReceiptsAreAdded(t *testing.T) {
	cluster := startFakeCluster(t, 80)
	cluster.setBehavior(0, 10, piecetest.Frozen)
	client := cluster.newClient(t)
	countAtCommit := putContent(t, client, "key", makeContent(100)).PieceCount
	cluster.setBehavior(0, 10, piecetest.Honest)
	requireMemoryReleased(t, client)
	cluster.runLocked(func() {
		count := len(cluster.objects["key"].segments[0].Receipts.Aliases)
		if countAtCommit > 70 || count != ids.TotalPieces {
			t.Errorf("segment had %d pieces and has %d, expected at most 70 and then %d",
				countAtCommit, count, ids.TotalPieces)
		}
	})
}

func TestOutdatedBucketIDIsResolvedAgain(t *testing.T) {
	cluster, content := startFakeCluster(t, 40), makeContent(100)
	client := cluster.newClient(t)
	putContent(t, client, "key", content)
	cluster.runLocked(func() { cluster.bucketID = 2 })
	putContent(t, client, "key", content)
	cluster.runLocked(func() { cluster.bucketID = 0 })
	_, err := client.Put(newTestContext(t), testBucket, "key", bytes.NewReader(content), 100, PutOptions{})
	if !errors.Is(err, ErrBucketNotFound) {
		t.Fatalf("Put returned %v, expected %v", err, ErrBucketNotFound)
	}
}

func TestIdleUploadsNeitherBlockOthersNorGetMoreSegments(t *testing.T) {
	cluster, content := startFakeCluster(t, 40), makeContent(2<<20)
	cluster.options.MemoryLimit = minMemoryLimit
	client, ctx := cluster.newClient(t), newTestContext(t)
	// Each upload asks for the whole plaintext budget, and then blocks in Read.
	const idleCount, prefixSize = 3, 3 * readBufferSize
	var uploads errgroup.Group
	var writers []*io.PipeWriter
	for index := range idleCount {
		body, writer := io.Pipe()
		writers = append(writers, writer)
		uploads.Go(func() error {
			_, err := client.Put(ctx, testBucket, fmt.Sprint("idle", index), body, UnknownSize, PutOptions{})
			body.CloseWithError(err)
			return err
		})
		if _, err := writer.Write(content[:prefixSize]); err != nil {
			t.Fatal(err)
		}
	}
	if err := poll.WaitUntil(ctx, time.Millisecond, func() error {
		if client.shared.plaintextMemory.GetReservedSize() < int64(client.shared.options.SegmentSize) {
			return errors.New("the plaintext budget is not exhausted")
		}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	putContent(t, client, "active", content)

	for _, writer := range writers {
		_, err := writer.Write(content[prefixSize:])
		writer.CloseWithError(err)
	}
	if err := uploads.Wait(); err != nil {
		t.Fatal(err)
	}
	for index := range idleCount {
		requireContent(t, client, fmt.Sprint("idle", index), content)
	}
	cluster.runLocked(func() {
		if segmentCount := len(cluster.segments); segmentCount != idleCount+1 {
			t.Errorf("the %d objects have %d segments, expected one each", idleCount+1, segmentCount)
		}
	})
	requireMemoryReleased(t, client)
}
