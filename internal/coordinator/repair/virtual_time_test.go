package repair_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
)

const connectionBufferSize = 64 << 10

// virtualCluster is a testCluster in the virtual time of synctest, with in-memory connections. Computation takes no
// time, so no delay or timeout depends on the speed of the machine.
type virtualCluster struct {
	*testCluster
	listenersByAddress map[string]*bufconn.Listener
	// The rates are the bytes per second of the slow nodes. They are constant after startWorker.
	downlinkRatesByAddress, uplinkRatesByAddress map[string]int
}

// slowConnection limits the rate of writes.
type slowConnection struct {
	net.Conn
	ctx            context.Context
	bytesPerSecond int
	writeDeadline  atomic.Pointer[time.Time]
}

func (connection *slowConnection) Write(data []byte) (writtenSize int, err error) {
	const packetSize = 4 << 10
	for packet := range slices.Chunk(data, packetSize) {
		if deadline := connection.writeDeadline.Load(); deadline != nil && !deadline.IsZero() && time.Now().After(*deadline) {
			return writtenSize, os.ErrDeadlineExceeded
		}
		duration := time.Duration(len(packet)) * time.Second / time.Duration(connection.bytesPerSecond)
		if err := poll.SleepFor(connection.ctx, duration); err != nil {
			return writtenSize, err
		}
		size, err := connection.Conn.Write(packet)
		writtenSize += size
		if err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

// SetWriteDeadline replaces that of bufconn, whose error is not os.ErrDeadlineExceeded.
func (connection *slowConnection) SetWriteDeadline(deadline time.Time) error {
	connection.writeDeadline.Store(&deadline)
	return nil
}

// nodeListener applies the uplink rate of the node at address.
type nodeListener struct {
	net.Listener
	cluster *virtualCluster
	address string
}

func (listener nodeListener) Accept() (net.Conn, error) {
	connection, err := listener.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if rate := listener.cluster.uplinkRatesByAddress[listener.address]; rate != 0 {
		connection = &slowConnection{Conn: connection, ctx: listener.cluster.t.Context(), bytesPerSecond: rate}
	}
	return connection, nil
}

func runInVirtualTime(t *testing.T, test func(*testing.T, *virtualCluster)) {
	testcheck.SerializeVirtualTimers(t)
	realTime := time.Now()
	synctest.Test(t, func(t *testing.T) {
		// piecerpc counts time from the start of the process, and the virtual clock starts in the year 2000.
		time.Sleep(time.Until(realTime))
		cluster := &virtualCluster{
			testCluster:            startCluster(t, 0, 0),
			listenersByAddress:     map[string]*bufconn.Listener{},
			downlinkRatesByAddress: map[string]int{},
			uplinkRatesByAddress:   map[string]int{},
		}
		rows := make([]fleet.Node, slowTargetNodeCount)
		for index := range rows {
			rows[index] = cluster.startNode()
		}
		cluster.publishView(rows, nil)
		test(t, cluster)
	})
}

func (cluster *virtualCluster) startNode() fleet.Node {
	alias := ids.NodeAlias(len(cluster.nodes))
	listener := bufconn.Listen(connectionBufferSize)
	address := fmt.Sprint("node-", alias)
	nodeConfig := piecetest.Config{
		Keys: cluster.keys, ControlTime: replicationtest.StartTime,
		Listener: nodeListener{Listener: listener, cluster: cluster, address: address},
	}
	node := &testNode{Node: piecetest.StartNode(cluster.t, nodeConfig)}
	node.row = fleet.Node{
		Alias: alias, ID: node.ID, Address: address,
		Region: fleet.RegionID(alias % regionCount), Subnet: fleet.SubnetID(alias),
	}
	cluster.listenersByAddress[node.row.Address] = listener
	cluster.nodes = append(cluster.nodes, node)
	return node.row
}

func (cluster *virtualCluster) limitDownlinks(firstAlias, lastAlias, bytesPerSecond int) {
	for _, node := range cluster.nodes[firstAlias : lastAlias+1] {
		cluster.downlinkRatesByAddress[node.row.Address] = bytesPerSecond
	}
}

func (cluster *virtualCluster) limitUplinks(lastAlias, bytesPerSecond int) {
	for _, node := range cluster.nodes[1 : lastAlias+1] {
		cluster.uplinkRatesByAddress[node.row.Address] = bytesPerSecond
	}
}

// startWorker starts a worker that keeps its connections to frozen nodes.
func (cluster *virtualCluster) startWorker() (stop context.CancelFunc) {
	return cluster.startWorkerWithPool(piecerpc.PoolConfig{
		StallTimeout: time.Hour,
		Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
			connection, err := cluster.listenersByAddress[address].DialContext(ctx)
			if rate := cluster.downlinkRatesByAddress[address]; err == nil && rate != 0 {
				connection = &slowConnection{Conn: connection, ctx: cluster.t.Context(), bytesPerSecond: rate}
			}
			return connection, err
		},
	})
}
