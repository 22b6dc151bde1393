package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// observedHandler calls afterServe when the node has served a piece and before it responds.
type observedHandler struct {
	piecerpc.Handler
	afterServe func(ctx context.Context, served order.Order)
}

func (handler observedHandler) Get(
	ctx context.Context, priority piecerpc.Priority, item *piecerpc.GetItem, output piecerpc.Output,
) piecerpc.Status {
	status := handler.Handler.Get(ctx, priority, item, output)
	if status == piecerpc.StatusOK {
		handler.afterServe(ctx, item.Order)
	}
	return status
}

func (handler observedHandler) Put(
	ctx context.Context, priority piecerpc.Priority, items []piecerpc.PutItem, results []piecerpc.PutResult,
) {
	if handler.Handler.Put(ctx, priority, items, results); results[0].Status == piecerpc.StatusOK {
		handler.afterServe(ctx, items[0].Order)
	}
}

// droppingProxy forwards TCP connections until dropConnections closes them.
type droppingProxy struct{ connections sync.Map }

func (proxy *droppingProxy) forwardConnections(listener net.Listener, target string) {
	var copies sync.WaitGroup
	defer copies.Wait()
	defer proxy.dropConnections()
	for {
		accepted, err := listener.Accept()
		if err != nil {
			return
		}
		dialed, err := net.Dial("tcp", target)
		if err != nil {
			_ = accepted.Close()
			continue
		}
		for source, destination := range map[net.Conn]net.Conn{accepted: dialed, dialed: accepted} {
			proxy.connections.Store(source, nil)
			copies.Go(func() {
				_, _ = io.Copy(destination, source)
				_ = destination.Close()
			})
		}
	}
}

func (proxy *droppingProxy) dropConnections() {
	// The list comes first, so that a retry's new connection is not closed.
	var open []net.Conn
	for connection := range proxy.connections.Range {
		open = append(open, connection.(net.Conn))
	}
	for _, connection := range open {
		proxy.connections.Delete(connection)
		_ = connection.Close()
	}
}

// moveFirstNodeInProcess runs the first node in the test process, behind proxy.
func (cluster *smallCluster) moveFirstNodeInProcess(
	proxy *droppingProxy, afterServe func(context.Context, order.Order),
) {
	t, node := cluster.t, cluster.nodes[0]
	testcheck.RequireNoError(t, cluster.Terminate(node.Name))
	nodeConfig, err := storagenode.LoadConfig(node.DataDirectory)
	testcheck.RequireNoError(t, err)
	public, err := net.Listen("tcp", node.Address)
	testcheck.RequireNoError(t, err)
	private, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	nodeConfig.ListenAddress = private.Addr().String()
	testcheck.RequireNoError(t, errors.Join(storagenode.SaveConfig(node.DataDirectory, nodeConfig), private.Close()))
	var run errgroup.Group
	run.Go(func() error { proxy.forwardConnections(public, nodeConfig.ListenAddress); return nil })
	run.Go(func() error {
		return storagenode.Run(t.Context(), node.DataDirectory, storagenode.Options{
			Logger: slog.New(slog.DiscardHandler),
			WrapHandler: func(handler piecerpc.Handler) piecerpc.Handler {
				return observedHandler{handler, afterServe}
			},
		})
	})
	t.Cleanup(func() { testcheck.RequireNoError(t, errors.Join(public.Close(), run.Wait())) })
	waitForNodeListener(t, nodeConfig.ListenAddress)
}

func TestConnectionLossAfterAcceptedRequestCostsNoReputation(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, map[string]string{"node.offline_timeout": "30s", "audit.timeout": "1m"})
	var (
		proxy droppingProxy
		mutex sync.Mutex
		// serveCounts counts how often the node served the first order of each action.
		firstOrders = map[order.Action]order.Order{}
		serveCounts = map[order.Action]int{}
	)
	cluster.moveFirstNodeInProcess(&proxy, func(_ context.Context, served order.Order) {
		mutex.Lock()
		defer mutex.Unlock()
		if serveCounts[served.Action] == 0 {
			firstOrders[served.Action] = served
			proxy.dropConnections()
		}
		if served == firstOrders[served.Action] {
			serveCounts[served.Action]++
		}
	})

	// storePieces requires a receipt from every node. The only gets are those of audits.
	upload := cluster.beginUpload(t, "object", 1000)
	response, err := cluster.metadata.CommitObject(cluster.newOwnerContext(t), upload.storePieces(t))
	if err != nil || response.GetPieceCount() != smallClusterNodeCount {
		t.Fatalf("the commit returned %d pieces and %v, expected %d",
			response.GetPieceCount(), err, smallClusterNodeCount)
	}
	cluster.requireNoPenalty()
	mutex.Lock()
	defer mutex.Unlock()
	if serveCounts[order.ActionPut] != 2 || serveCounts[order.ActionGet] < 2 {
		t.Errorf("the first put and get were served %d and %d times, expected each to be retried",
			serveCounts[order.ActionPut], serveCounts[order.ActionGet])
	}
}

// One node's answers are delayed while the challenged segments are deleted or
// overwritten, and the other nodes purge their pieces of them.
func TestCollectionBetweenSamplingAndVerdictCostsNoReputation(t *testing.T) {
	t.Parallel()
	const objectCount = 4
	cluster := startSmallCluster(t, getFastGCSettings(map[string]string{
		"node.offline_timeout":   "30s",
		"containment.overdue":    "1h",
		"containment.deadline":   "1h",
		"gc.false_positive_rate": "0.001",
	}))
	var isDelaying atomic.Bool
	cluster.moveFirstNodeInProcess(&droppingProxy{}, func(ctx context.Context, served order.Order) {
		if served.Action == order.ActionGet && isDelaying.Load() {
			<-ctx.Done()
		}
	})
	for index := range objectCount {
		_, err := cluster.metadata.CommitObject(
			cluster.newOwnerContext(t), cluster.beginUpload(t, fmt.Sprint("object-", index), 1000).storePieces(t),
		)
		testcheck.RequireNoError(t, err)
	}
	isDelaying.Store(true)
	cluster.waitForNode(0, "an owed audit", func(report admin.NodeAudit) bool { return len(report.Owed) > 0 })

	deleteAuditObjects(t, cluster.Cluster, 1, objectCount)
	testcheck.RequireNoError(t, cluster.putObject(t.Context(), 0))
	devtest.WaitUntil(t, func(context.Context) error {
		expected := objectCount * (smallClusterNodeCount - 1)
		if purgedCount := sumFilterResults(t, cluster.Cluster, cluster.nodes[1:]).PurgedCount; purgedCount < expected {
			return fmt.Errorf("the other nodes have purged %d pieces, expected %d", purgedCount, expected)
		}
		return nil
	})
	waitForGCCycles(t, cluster.Cluster, 2)
	isDelaying.Store(false)

	cluster.waitForNode(0, "no owed audit", func(report admin.NodeAudit) bool { return len(report.Owed) == 0 })
	cluster.waitForAllNodes("no open challenge", nil, func(node admin.Node) bool { return node.AuditsPending == 0 })
	_, err := cluster.metadata.CommitObject(
		cluster.newOwnerContext(t), cluster.beginUpload(t, "later", 1000).storePieces(t),
	)
	testcheck.RequireNoError(t, err)
	cluster.requireNoPenalty()
}
