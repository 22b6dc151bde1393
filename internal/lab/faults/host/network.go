package host

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"

	"google.golang.org/grpc/resolver"
)

const (
	copyBufferSize = 16 << 10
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
}

func newNetwork() *network {
	n := &network{proxyAddresses: map[string]string{}, connections: map[string]map[net.Conn]bool{}}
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
		n.proxyAddresses[address], n.connections[address] = listener.Addr().String(), map[net.Conn]bool{}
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
	copyBytes := func(destination, source net.Conn, isHeld func(Link) bool) {
		defer destination.Close()
		buffer := make([]byte, copyBufferSize)
		for {
			count, err := source.Read(buffer)
			// The end of the stream is held too.
			if !n.waitForLink(address, resetCount, isHeld) {
				err = io.ErrClosedPipe
			} else if count > 0 {
				_, err = destination.Write(buffer[:count])
			}
			if err != nil {
				return
			}
		}
	}
	copies.Go(func() { copyBytes(remote, local, func(link Link) bool { return link.HoldsSent }) })
	copyBytes(local, remote, func(link Link) bool { return link.HoldsReceived })
	copies.Wait()

	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.connections[address], local)
	delete(n.connections[address], remote)
}

// waitForLink returns true once isHeld is false, and false once the link is reset.
func (n *network) waitForLink(address string, resetCount int, isHeld func(Link) bool) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for n.links[address].ResetCount == resetCount {
		if !isHeld(n.links[address]) {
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

func (builder proxyResolverBuilder) Build(target resolver.Target, connection resolver.ClientConn, options resolver.BuildOptions) (resolver.Resolver, error) {
	address, err := builder.network.getProxyAddress(target.Endpoint())
	if err != nil {
		return nil, err
	}
	// A proxy accepts every connection, which would hide the refusals that start an early
	// election. Only the Raft transport has its own dialer, and it resolves once per attempt.
	if options.Dialer != nil && builder.network.isRefused(target.Endpoint()) {
		address = refusingAddress
	}
	return staticResolver{}, connection.UpdateState(resolver.State{Addresses: []resolver.Address{{Addr: address}}})
}

type staticResolver struct{}

func (staticResolver) ResolveNow(resolver.ResolveNowOptions) {}
func (staticResolver) Close()                                {}
