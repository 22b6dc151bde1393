package storagenode_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"go.uber.org/goleak"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/bloom"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/node/piecestore"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/node/storagenode/nodetest"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/proto/nodepb"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func waitForOwnerStatus(
	t *testing.T, node *nodetest.Node, description string, isSatisfied func(storagenode.Status) bool,
) {
	t.Helper()
	testcheck.WaitUntil(t, description, func() bool {
		actual, err := storagenode.GetStatus(t.Context(), node.DataDirectory, storagenode.ProbeWrites)
		testcheck.RequireNoError(t, err)
		return actual.Space != nil && isSatisfied(actual)
	})
}

func TestRestartedNodeServesWithoutCoordinators(t *testing.T) {
	t.Parallel()
	node, stop := startJoinedNode(t, 1)
	put := node.NewPut(t, 30_000)
	node.StorePieces(t, put)
	stop()
	node.Network.Coordinators[0].Stop()
	stop = node.Start(t, storagenode.Options{})
	testcheck.RequireNoError(t, node.VerifyStripes(t, put, merkle.StripeRange{}))
	stop()

	testcheck.RequireNoError(
		t, os.WriteFile(filepath.Join(node.DataDirectory, "session.json"), []byte(`{"order_k`), 0o600),
	)
	node.Start(t, storagenode.Options{})
	requireGetStatus(t, node, node.NewGet(put), piecerpc.StatusUnavailable)
	requireGetStatus(t, node, node.NewGet(node.NewPut(t, 1)), piecerpc.StatusUnavailable)
}

func TestHeartbeatsMoveToAnotherCoordinator(t *testing.T) {
	t.Parallel()
	node, stop := startJoinedNode(t, 2)
	first, second := node.Network.Coordinators[0], node.Network.Coordinators[1]
	first.IsFrozen.Store(true)
	testcheck.WaitUntil(t, "a heartbeat at the second coordinator", func() bool {
		return second.HeartbeatCount.Load() > 0
	})
	stop()

	// The token names only the first coordinator, so the node must have saved the second.
	first.Stop()
	var firstInstanceID uint64
	node.Network.AccessState(func(state *nodetest.State) { firstInstanceID = state.LastHeartbeat.GetInstanceId() })
	node.Start(t, storagenode.Options{})
	node.Network.WaitForState(t, "a heartbeat with a new instance ID", func(state *nodetest.State) bool {
		return state.LastHeartbeat.GetInstanceId() != firstInstanceID
	})
}

func TestFailedDialBackIsShownAndRetried(t *testing.T) {
	t.Parallel()
	const reason = "dial-back timed out"
	node := nodetest.NewNetwork(t, 1).InitNode(t)
	node.Network.AccessState(func(state *nodetest.State) {
		state.JoinError = status.Error(codes.FailedPrecondition, reason)
	})
	node.Start(t, storagenode.Options{})
	waitForOwnerStatus(t, node, "the reason is shown", func(actual storagenode.Status) bool {
		return strings.Contains(actual.String(), reason)
	})
	node.Network.AccessState(func(state *nodetest.State) { state.JoinError = nil })
	waitForOwnerStatus(t, node, "the problem is cleared", func(actual storagenode.Status) bool {
		return actual.HeartbeatProblem == ""
	})
}

func TestRefusedTokenEndsRun(t *testing.T) {
	t.Parallel()
	node := nodetest.NewNetwork(t, 1).InitNode(t)
	node.Network.AccessState(func(state *nodetest.State) { state.JoinSecret = []byte("another secret") })
	err := storagenode.Run(t.Context(), node.DataDirectory, storagenode.Options{})
	if err == nil || !strings.Contains(err.Error(), "unknown join token") {
		t.Fatalf("Run returned %v, expected the coordinator's refusal", err)
	}
}

func TestRunRefusesUnusableDirectories(t *testing.T) {
	t.Parallel()
	mountPoint := t.TempDir()
	err := storagenode.Run(t.Context(), mountPoint, storagenode.Options{})
	if !errors.Is(err, storagenode.ErrNotInitialized) {
		t.Fatalf("Run in an empty directory returned %v, expected %v", err, storagenode.ErrNotInitialized)
	}
	if entries, _ := os.ReadDir(mountPoint); len(entries) != 0 {
		t.Fatalf("Run created %v in an empty directory", entries)
	}
	node, _ := startJoinedNode(t, 1)
	err = storagenode.Run(t.Context(), node.DataDirectory, storagenode.Options{})
	if !errors.Is(err, piecestore.ErrLocked) {
		t.Fatalf("second Run returned %v, expected %v", err, piecestore.ErrLocked)
	}
}

func TestFiltersFromAnyCoordinatorTrashAndThenPurge(t *testing.T) {
	t.Parallel()
	const retention = 500
	node, _ := startJoinedNode(t, 3)
	node.Network.Coordinators[1].Stop()
	live, garbage := node.NewPut(t, 1000), node.NewPut(t, 1000)
	node.StorePieces(t, live, garbage)
	publishFilter := func(shardTime int64) {
		filter := bloom.New(uint64(shardTime), 1, 1e-9)
		filter.Add(live.Order.Piece)
		message := &nodepb.Filter{ShardTime: shardTime, TrashRetentionNanos: retention}
		message.Seed, message.HashCount, message.Bits = filter.Encode()
		node.Network.AccessState(func(state *nodetest.State) {
			// A filter without bits is malformed; it must not be read as an empty set.
			malformed := &nodepb.Filter{ShardTime: shardTime + 1, HashCount: 1}
			state.Filters = map[*nodetest.Coordinator][]*nodepb.Filter{
				node.Network.Coordinators[0]: {malformed},
				node.Network.Coordinators[2]: {message},
			}
			state.FilterGeneration++
		})
	}
	publishFilter(int64(nodetest.CommitDeadline) + 1)
	waitForOwnerStatus(t, node, "one piece is in the trash", func(actual storagenode.Status) bool {
		return actual.Space.TrashCount == 1
	})
	testcheck.RequireNoError(t, node.VerifyStripes(t, garbage, merkle.StripeRange{}))
	publishFilter(int64(nodetest.CommitDeadline) + 1 + retention)
	waitForOwnerStatus(t, node, "compaction has returned the space", func(actual storagenode.Status) bool {
		logs, _ := filepath.Glob(filepath.Join(storagenode.GetPieceDirectory(node.DataDirectory), "0000000001-*.log"))
		return actual.Space.PieceCount == 1 && len(logs) == 0
	})
	requireGetStatus(t, node, node.NewGet(garbage), piecerpc.StatusNotFound)
	testcheck.RequireNoError(t, node.VerifyStripes(t, live, merkle.StripeRange{}))
}

// startNodeWithDeferredReport returns a node whose report of one damaged piece was refused.
func startNodeWithDeferredReport(t *testing.T) (node *nodetest.Node, damaged piecerpc.PutItem, stop func()) {
	node, stop = startJoinedNode(t, 1)
	damaged = node.NewPut(t, 30_000)
	node.StorePieces(t, damaged, node.NewPut(t, 30_000))
	stop()
	logs, err := filepath.Glob(filepath.Join(storagenode.GetPieceDirectory(node.DataDirectory), "*.log"))
	testcheck.RequireNoError(t, err)
	content, err := os.ReadFile(logs[0])
	testcheck.RequireNoError(t, err)
	content[bytes.Index(content, damaged.Data)]++
	testcheck.RequireNoError(t, os.WriteFile(logs[0], content, 0o600))

	node.Network.AccessState(func(state *nodetest.State) {
		state.ReportError = status.Error(codes.ResourceExhausted, "deferred")
	})
	stop = node.Start(t, storagenode.Options{ScrubInterval: 10 * time.Millisecond})
	node.Network.WaitForState(t, "a refused report", func(state *nodetest.State) bool { return state.ReportCount > 0 })
	return node, damaged, stop
}

func TestScrubReportsDamageUntilAccepted(t *testing.T) {
	t.Parallel()
	node, damaged, _ := startNodeWithDeferredReport(t)
	acceptDamageReport(t, node, damaged)
}

func TestDeferredReportSurvivesRestart(t *testing.T) {
	t.Parallel()
	node, damaged, stop := startNodeWithDeferredReport(t)
	stop()
	// The pass continues behind the piece, and the next one starts after the test's timeout.
	path := filepath.Join(node.DataDirectory, "scrub.json")
	content, err := os.ReadFile(path)
	testcheck.RequireNoError(t, err)
	content = bytes.Replace(content, []byte(`"log":0`), []byte(`"log":9`), 1)
	testcheck.RequireNoError(t, os.WriteFile(path, content, 0o600))
	node.Start(t, storagenode.Options{ScrubInterval: 200 * time.Millisecond})
	acceptDamageReport(t, node, damaged)
}

// failingReadFile fails each read for which getReadError returns an error.
type failingReadFile struct {
	piecestore.File
	getReadError func() error
}

func (failingReadFile) TryReadAt([]byte, int64) bool { return false }

func (file failingReadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := file.getReadError(); err != nil {
		return 0, err
	}
	return file.File.ReadAt(buffer, offset)
}

func TestResourceShortageDoesNotConfirmDamage(t *testing.T) {
	t.Parallel()
	node, stop := startJoinedNode(t, 1)
	stop()
	put := node.NewPut(t, 1000)
	node.Network.AccessState(func(state *nodetest.State) {
		state.ListedPieces = []ids.PieceID{put.Order.Piece}
		state.ReportError = status.Error(codes.ResourceExhausted, "deferred")
	})
	var lacksMemory atomic.Bool
	var failedReadCount atomic.Int64
	getReadError := func() error {
		if !lacksMemory.Load() {
			return nil
		}
		failedReadCount.Add(1)
		return syscall.ENOMEM
	}
	node.Start(t, storagenode.Options{
		ScrubInterval: 50 * time.Millisecond,
		WrapFile: func(_ string, opened piecestore.File) piecestore.File {
			return failingReadFile{File: opened, getReadError: getReadError}
		},
	})
	node.Network.WaitForState(t, "a refused report", func(state *nodetest.State) bool { return state.ReportCount > 0 })
	node.WaitForKeys(t)
	lacksMemory.Store(true)
	node.StorePieces(t, put)
	getReportCountAfterReads := func(readCount int64) (reportCount int) {
		testcheck.WaitUntil(t, "reads of the stored piece", func() bool { return failedReadCount.Load() >= readCount })
		node.Network.AccessState(func(state *nodetest.State) { reportCount = state.ReportCount })
		return reportCount
	}
	expectedCount := getReportCountAfterReads(1)
	if actualCount := getReportCountAfterReads(3); actualCount != expectedCount {
		t.Fatalf("the node sent %d reports of an intact piece, expected none", actualCount-expectedCount)
	}
}

func acceptDamageReport(t *testing.T, node *nodetest.Node, damaged piecerpc.PutItem) {
	t.Helper()
	node.Network.AccessState(func(state *nodetest.State) { state.ReportError = nil })
	expected := append(damaged.Order.Piece.Segment[:], byte(damaged.Order.Piece.Number))
	node.Network.WaitForState(t, "a report of only the damaged piece", func(state *nodetest.State) bool {
		return bytes.Equal(state.DamagedPieceIDs, expected)
	})
}

func TestStatusPageEscapesTextAndChecksHost(t *testing.T) {
	t.Parallel()
	node := nodetest.NewNetwork(t, 1).InitNode(t)
	node.Network.AccessState(func(state *nodetest.State) {
		state.Status = &nodepb.GetStatusResponse{
			State: "exiting",
			Exit:  &nodepb.ExitProgress{Blocker: "<b>no eligible node</b>"},
		}
	})
	config, err := storagenode.LoadConfig(node.DataDirectory)
	testcheck.RequireNoError(t, err)
	config.StatusAddress = nodetest.FindFreeAddress(t)
	testcheck.RequireNoError(t, storagenode.SaveConfig(node.DataDirectory, config))
	node.Start(t, storagenode.Options{})
	for _, testCase := range []struct{ path, host, expected string }{
		{"/", config.StatusAddress, "&lt;b&gt;no eligible node&lt;/b&gt;"},
		{"/status.json", "localhost", `"state":"exiting"`},
		{"/", "example.test", "the Host header is not localhost"},
	} {
		request, err := http.NewRequestWithContext(
			t.Context(), http.MethodGet, "http://"+config.StatusAddress+testCase.path, nil,
		)
		testcheck.RequireNoError(t, err)
		request.Host, request.Close = testCase.host, true
		response, err := new(http.Transport).RoundTrip(request)
		testcheck.RequireNoError(t, err)
		body, err := io.ReadAll(response.Body)
		testcheck.RequireNoError(t, errors.Join(err, response.Body.Close()))
		if !strings.Contains(string(body), testCase.expected) {
			t.Errorf("GET %s with host %s returned %q, expected it to contain %q",
				testCase.path, testCase.host, body, testCase.expected)
		}
	}
}

func TestStatusPageAnswersWhileNoCoordinatorDoes(t *testing.T) {
	t.Parallel()
	node := nodetest.NewNetwork(t, 9).InitNode(t)
	config, err := storagenode.LoadConfig(node.DataDirectory)
	testcheck.RequireNoError(t, err)
	config.StatusAddress = nodetest.FindFreeAddress(t)
	testcheck.RequireNoError(t, storagenode.SaveConfig(node.DataDirectory, config))
	node.Start(t, storagenode.Options{})
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+config.StatusAddress+"/status.json", nil)
	testcheck.RequireNoError(t, err)
	request.Close = true
	var response *http.Response
	// Every call of a coordinator waits for the state's lock.
	node.Network.AccessState(func(*nodetest.State) {
		response, err = new(http.Transport).RoundTrip(request) //nolint:bodyclose // It is closed below.
	})
	testcheck.RequireNoError(t, err)
	body, err := io.ReadAll(response.Body)
	testcheck.RequireNoError(t, errors.Join(err, response.Body.Close()))
	if !strings.Contains(string(body), `"network_error"`) {
		t.Errorf("status is %s, expected a network_error", body)
	}
}
