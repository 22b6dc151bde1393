package host

import (
	"context"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nimbara/nimbara/internal/base/poll"
)

const (
	// filterInterval is shorter than most TLS handshakes.
	filterInterval = time.Millisecond
	// idleFilterInterval applies while no address is dropped.
	idleFilterInterval = 100 * time.Millisecond
	// maxFilteredDescriptor exceeds the descriptors of a gateway in a fault test.
	maxFilteredDescriptor = 1024
)

// packetFilter drops the packets that the sockets of this process receive from some addresses. It serves
// the gateway's connections to the nodes, whose dialer cannot be replaced.
type packetFilter struct {
	droppedAddresses atomic.Pointer[map[string]bool]
}

// setLinks drops the addresses of the links that are held in both directions.
func (filter *packetFilter) setLinks(links map[string]Link) {
	addresses := map[string]bool{}
	for address, link := range links {
		if link.HoldsSent && link.HoldsReceived && link.IsDirect {
			addresses[address] = true
		}
	}
	filter.droppedAddresses.Store(&addresses)
}

// run filters the existing and the new sockets until ctx ends. It requires a call of setLinks.
func (filter *packetFilter) run(ctx context.Context) {
	wasDropping := false
	for interval := idleFilterInterval; poll.SleepFor(ctx, interval) == nil; {
		addresses := *filter.droppedAddresses.Load()
		if wasDropping || len(addresses) > 0 {
			for descriptor := range maxFilteredDescriptor {
				updateSocketFilter(descriptor, addresses)
			}
		}
		wasDropping = len(addresses) > 0
		interval = idleFilterInterval
		if wasDropping {
			interval = filterInterval
		}
	}
}

// updateSocketFilter ignores errors, because descriptor may be closed or reused at any time. The next
// pass corrects a filter on the wrong socket.
func updateSocketFilter(descriptor int, droppedAddresses map[string]bool) {
	peer, _ := unix.Getpeername(descriptor)
	address, isIPv4 := peer.(*unix.SockaddrInet4)
	if !isIPv4 {
		return
	}
	if !droppedAddresses[netip.AddrPortFrom(netip.AddrFrom4(address.Addr), uint16(address.Port)).String()] {
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		return
	}
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	_ = unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
}
