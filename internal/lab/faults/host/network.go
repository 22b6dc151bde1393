package host

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc/resolver"
)

const (
	copyBufferSize    = 16 << 10
	maxChunksInFlight = 256
	// refusingAddress has a port on which no socket can listen.
	refusingAddress = "127.0.0.1:0"
)

// network has one loopback proxy for each address that the process dials. The proxies
// are in the dialing process, because only there is the source of a connection known.
// They last as long as the process.
type network struct {
	mutex   sync.Mutex
	changed *sync.Cond
	links   map[string]Link
	// proxyAddresses and connections are keyed by the dialed address.
	proxyAddresses map[string]string
	connections    map[string]map[net.Conn]bool
	// busyUntil is the state of Impairment.scheduleDelivery.
	busyUntil map[direction]time.Time
}

func newNetwork() *network {
	n := &network{proxyAddresses: map[string]string{}, connections: map[string]map[net.Conn]bool{}}
	n.busyUntil = map[direction]time.Time{}
	n.changed = sync.NewCond(&n.mutex)
	return n
}

func (n *network) setLinks(links map[string]Link) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for address, link := range links {
		if link.ResetCount != n.links[address].ResetCount {
			for connection := range n.connections[address] {
				_ = connection.Close()
			}
		}
	}
	n.links = links
	n.changed.Broadcast()
}

func (n *network) getProxyAddress(address string) (string, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.proxyAddresses[address] == "" {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return "", err
		}
		n.proxyAddresses[address] = listener.Addr().String()
		n.connections[address] = map[net.Conn]bool{}
		go func() {
			for {
				accepted, err := listener.Accept()
				if err != nil {
					panic("accept on the proxy of " + address + ": " + err.Error())
				}
				go n.forwardConnection(accepted, address)
			}
		}()
	}
	return n.proxyAddresses[address], nil
}

func (n *network) dialAddress(ctx context.Context, protocol, address string) (net.Conn, error) {
	proxyAddress, err := n.getProxyAddress(address)
	if err != nil {
		return nil, err
	}
	return (&net.Dialer{}).DialContext(ctx, protocol, proxyAddress)
}

// isRefused reports whether address refuses connections and its link delivers the refusal.
func (n *network) isRefused(address string) bool {
	n.mutex.Lock()
	link := n.links[address]
	n.mutex.Unlock()
	if link.HoldsSent || link.HoldsReceived {
		return false
	}
	connection, err := net.Dial("tcp", address)
	if err == nil {
		_ = connection.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}

func (n *network) forwardConnection(local net.Conn, address string) {
	defer local.Close()
	remote, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer remote.Close()
	n.mutex.Lock()
	n.connections[address][local], n.connections[address][remote] = true, true
	resetCount := n.links[address].ResetCount
	n.mutex.Unlock()

	var copies sync.WaitGroup
	copies.Go(func() { n.copyBytes(remote, local, direction{address: address, isSent: true}, resetCount) })
	n.copyBytes(local, remote, direction{address: address}, resetCount)
	copies.Wait()

	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.connections[address], local)
	delete(n.connections[address], remote)
}

// direction is one half of the link to address.
type direction struct {
	address string
	isSent  bool
}

func (d direction) getState(link Link) (isHeld bool, impairment Impairment) {
	if d.isSent {
		return link.HoldsSent, link.SentImpairment
	}
	return link.HoldsReceived, link.ReceivedImpairment
}

// chunk is the result of one read from a connection.
type chunk struct {
	content   []byte
	deliverAt time.Time
}

// copyBytes closes both connections when source ends or the link is reset.
func (n *network) copyBytes(destination, source net.Conn, copied direction, resetCount int) {
	chunks := make(chan chunk, maxChunksInFlight)
	go n.readChunks(source, copied, chunks)
	for next := range chunks {
		time.Sleep(time.Until(next.deliverAt))
		if !n.waitForLink(copied, resetCount) {
			break
		}
		if _, err := destination.Write(next.content); err != nil {
			break
		}
	}
	n.waitForLink(copied, resetCount) // The end of the stream is held too.
	_ = errors.Join(destination.Close(), source.Close())
	for range chunks { // Draining lets readChunks return.
	}
}

func (n *network) readChunks(source net.Conn, copied direction, chunks chan<- chunk) {
	defer close(chunks)
	buffer := make([]byte, copyBufferSize)
	for {
		count, err := source.Read(buffer)
		if err != nil {
			return
		}
		n.mutex.Lock()
		_, impairment := copied.getState(n.links[copied.address])
		busyUntil := n.busyUntil[copied]
		deliverAt := impairment.scheduleDelivery(time.Now(), count, &busyUntil)
		n.busyUntil[copied] = busyUntil
		n.mutex.Unlock()
		chunks <- chunk{content: bytes.Clone(buffer[:count]), deliverAt: deliverAt}
		time.Sleep(time.Until(busyUntil)) // The connections of a limited link take turns.
	}
}

// waitForLink returns true once awaited is not held, and false once its link is reset.
func (n *network) waitForLink(awaited direction, resetCount int) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for n.links[awaited.address].ResetCount == resetCount {
		if isHeld, _ := awaited.getState(n.links[awaited.address]); !isHeld {
			return true
		}
		n.changed.Wait()
	}
	return false
}

// proxyResolverBuilder replaces gRPC's "passthrough" scheme, with which every
// connection to a coordinator is dialed.
type proxyResolverBuilder struct{ network *network }

func (proxyResolverBuilder) Scheme() string { return "passthrough" }

func (builder proxyResolverBuilder) Build(
	target resolver.Target, connection resolver.ClientConn, options resolver.BuildOptions,
) (resolver.Resolver, error) {
	address, err := builder.network.getProxyAddress(target.Endpoint())
	if err != nil {
		return nil, err
	}
	built := &proxyResolver{
		network: builder.network, connection: connection, targetAddress: target.Endpoint(), proxyAddress: address,
	}
	// A proxy accepts every connection, which would hide the refusals that start an early
	// election. The Raft transport has its own dialer, and it resolves once per attempt.
	if options.Dialer != nil && builder.network.isRefused(target.Endpoint()) {
		built.isRefusing.Store(true)
		address = refusingAddress
	}
	return built, built.publishAddress(address)
}

// proxyResolver resolves to refusingAddress at most until its target first accepts a connection.
type proxyResolver struct {
	network                     *network
	connection                  resolver.ClientConn
	targetAddress, proxyAddress string
	isRefusing                  atomic.Bool
}

func (r *proxyResolver) publishAddress(address string) error {
	return r.connection.UpdateState(resolver.State{Addresses: []resolver.Address{{Addr: address}}})
}

// ResolveNow is called by gRPC after each failed attempt to connect.
func (r *proxyResolver) ResolveNow(resolver.ResolveNowOptions) {
	if r.isRefusing.Load() && !r.network.isRefused(r.targetAddress) {
		r.isRefusing.Store(false)
		_ = r.publishAddress(r.proxyAddress) // gRPC rejects only an empty address list.
	}
}

func (*proxyResolver) Close() {}
