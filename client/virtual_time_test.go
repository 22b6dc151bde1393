package client

import (
	"context"
	"net"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
)

const connectionBufferSize = 64 << 10

// testNetwork connects a fakeCluster and its clients.
type testNetwork interface {
	newListener() net.Listener
	newClient(options Options) (*Client, error)
}

type loopbackNetwork struct{}

func (loopbackNetwork) newListener() net.Listener {
	return requireValue(net.Listen("tcp", "127.0.0.1:0"))
}

func (loopbackNetwork) newClient(options Options) (*Client, error) { return New(options) }

// memoryNetwork has no sockets, because a goroutine that waits for one stops the clock of synctest.
type memoryNetwork struct {
	mutex              sync.Mutex
	listenersByAddress map[string]*bufconn.Listener
}

type memoryListener struct {
	*bufconn.Listener
	address string
}

func (listener memoryListener) Addr() net.Addr { return &net.UnixAddr{Name: listener.address} }

func (network *memoryNetwork) newListener() net.Listener {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	address := "memory.test:" + strconv.Itoa(1+len(network.listenersByAddress))
	network.listenersByAddress[address] = bufconn.Listen(connectionBufferSize)
	return memoryListener{Listener: network.listenersByAddress[address], address: address}
}

func (network *memoryNetwork) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	network.mutex.Lock()
	listener := network.listenersByAddress[address]
	network.mutex.Unlock()
	return listener.DialContext(ctx)
}

func (network *memoryNetwork) newClient(options Options) (*Client, error) {
	dialNode := func(ctx context.Context, _, address string) (net.Conn, error) {
		return network.dialAddress(ctx, address)
	}
	return newWithDialers(options, dialNode, grpc.WithContextDialer(network.dialAddress))
}

// runInVirtualTime runs test with a fakeCluster under synctest. Computation takes no time there, so no timeout or
// duration depends on the speed of the machine. A goroutine that waits for a mutex stops the clock, so no upload may
// wait for plaintext memory within a segment: upload.spillIfSlow would wait for upload.mutex meanwhile.
func runInVirtualTime(t *testing.T, nodeCount int, test func(*testing.T, *fakeCluster)) {
	testcheck.SerializeVirtualTimers(t)
	realTime := time.Now()
	synctest.Test(t, func(t *testing.T) {
		// piecerpc counts time from the start of the process, and the virtual clock starts in the year 2000.
		time.Sleep(time.Until(realTime))
		network := &memoryNetwork{listenersByAddress: map[string]*bufconn.Listener{}}
		cluster := startFakeClusterOnNetwork(t, nodeCount, network)
		cluster.options.MemoryLimit = DefaultMemoryLimit // Otherwise it depends on the machine.
		test(t, cluster)
	})
}

// sharedLink transmits one call of a fakeCluster at a time.
type sharedLink struct {
	cluster *fakeCluster
	// busyUntil is guarded by cluster.mutex.
	busyUntil time.Time
}

// transmitCall waits for the earlier calls and then for duration. It releases cluster.mutex meanwhile.
func (link *sharedLink) transmitCall(ctx context.Context, duration time.Duration) error {
	delay := max(time.Until(link.busyUntil), 0) + duration
	link.busyUntil = time.Now().Add(delay)
	link.cluster.mutex.Unlock()
	defer link.cluster.mutex.Lock()
	return poll.SleepFor(ctx, delay)
}
