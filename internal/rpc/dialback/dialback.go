// Package dialback tests whether a storage node answers at an address with its own
// key. The address is untrusted input, so non-public destinations are refused.
package dialback

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/rpc/handshake"
)

// ErrAddressRefused is returned, without a connection attempt, for an address that
// a node may not advertise.
var ErrAddressRefused = errors.New("address is not allowed")

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,252}$`)

var (
	// reservedPrefixes never hold a node: "this network", reserved and broadcast
	// space, and the ranges that embed an IPv4 address in an IPv6 address.
	reservedPrefixes = parsePrefixes("0.0.0.0/8",
		"240.0.0.0/4", "::/96", "64:ff9b::/96", "64:ff9b:1::/48", "2001::/32", "2002::/16")
	// internalPrefixes are private, although netip.Addr.IsPrivate omits them.
	internalPrefixes = parsePrefixes("100.64.0.0/10", "192.0.0.0/24", "198.18.0.0/15", "fec0::/10")
)

func parsePrefixes(texts ...string) (prefixes []netip.Prefix) {
	for _, text := range texts {
		prefixes = append(prefixes, netip.MustParsePrefix(text))
	}
	return prefixes
}

// CheckIP returns nil if a node may listen at address. allowPrivate admits private
// and loopback addresses, but never link-local, multicast or reserved ones.
func CheckIP(address netip.Addr, allowPrivate bool) error {
	address = address.Unmap()
	containsAddress := func(prefix netip.Prefix) bool { return prefix.Contains(address) }
	isRoutable := address.IsGlobalUnicast() && address.Zone() == "" &&
		!slices.ContainsFunc(reservedPrefixes, containsAddress)
	if !isRoutable && !address.IsLoopback() {
		return fmt.Errorf("%s is not a routable unicast address: %w", address, ErrAddressRefused)
	}
	if !allowPrivate &&
		(address.IsLoopback() || address.IsPrivate() || slices.ContainsFunc(internalPrefixes, containsAddress)) {
		return fmt.Errorf("%s is private or loopback, and setting %s is false: %w",
			address, settings.NodeAllowPrivateAddresses.GetName(), ErrAddressRefused)
	}
	return nil
}

// CheckSyntax returns nil if address is HOST:PORT with an IP address or a DNS name.
func CheckSyntax(address string) error {
	host, port, splitErr := net.SplitHostPort(address)
	portNumber, portErr := strconv.ParseUint(port, 10, 16)
	ip, ipErr := netip.ParseAddr(host)
	isValidHost := (ipErr == nil && ip.Zone() == "") || hostNamePattern.MatchString(host)
	if splitErr != nil || portErr != nil || portNumber == 0 || len(port) > len("65535") || !isValidHost {
		return fmt.Errorf("address is %.80q, expected HOST:PORT: %w", address, ErrAddressRefused)
	}
	return nil
}

// NewDialer returns a dialer that applies CheckIP to each resolved address.
func NewDialer(allowPrivate bool) *net.Dialer {
	checkDestination := func(_, resolved string, _ syscall.RawConn) error {
		destination, err := netip.ParseAddrPort(resolved)
		if err != nil {
			return err
		}
		return CheckIP(destination.Addr(), allowPrivate)
	}
	return &net.Dialer{Control: checkDestination}
}

// handshakeScheduler is not that of a server, so that no dial times out behind the connections of clients.
var handshakeScheduler = handshake.NewScheduler()

// Func is the signature of Dial.
type Func func(ctx context.Context, id ids.NodeID, address string, allowPrivate bool) error

// Dial returns nil if address completes a TLS handshake with the key id before ctx
// ends. CheckIP is applied to each address after DNS resolution, at connect time.
func Dial(ctx context.Context, id ids.NodeID, address string, allowPrivate bool) error {
	if err := CheckSyntax(address); err != nil {
		return err
	}
	connection, err := NewDialer(allowPrivate).DialContext(ctx, "tcp", address)
	if err == nil {
		transport := &handshake.Conn{Conn: connection}
		stream := tls.Client(transport, pki.NewNodeDialTLS(id))
		deadline, _ := ctx.Deadline()
		err = transport.RunClient(handshakeScheduler, deadline, func() error { return stream.HandshakeContext(ctx) })
		_ = stream.Close() // The completed handshake is the result.
	}
	if err != nil {
		return fmt.Errorf("dial back %s: %w", address, err)
	}
	return nil
}

// ListReachable dials the nodes of aliases concurrently and returns those that answer.
func ListReachable(ctx context.Context, dial Func, view fleet.View, aliases []uint32) []uint32 {
	var (
		dials     sync.WaitGroup
		mutex     sync.Mutex
		reachable []uint32
	)
	for _, alias := range aliases {
		dials.Go(func() {
			node := view.Nodes.GetNode(ids.NodeAlias(alias))
			if node != nil &&
				dial(ctx, node.ID, node.Address, settings.NodeAllowPrivateAddresses.Get(view.Settings)) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				reachable = append(reachable, alias)
			}
		})
	}
	dials.Wait()
	return reachable
}
