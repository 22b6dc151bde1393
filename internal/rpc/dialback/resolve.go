package dialback

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// maxCandidates bounds the connections that one host name causes.
const maxCandidates = 4

// Resolver is the part of net.Resolver that Resolve uses.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// HasHostName reports whether the host of address, a HOST:PORT, needs DNS resolution.
func HasHostName(address string) bool {
	_, err := netip.ParseAddrPort(address)
	return err != nil
}

// Resolve returns the IP:PORT candidates of address. IPv4 addresses come first,
// because more clients can reach them.
func Resolve(ctx context.Context, resolver Resolver, address string) ([]string, error) {
	if err := CheckSyntax(address); err != nil || !HasHostName(address) {
		return []string{address}, err
	}
	host, port, _ := net.SplitHostPort(address)
	ips, err := resolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return nil, fmt.Errorf("resolve %s: %w", address, err)
	}
	for index, ip := range ips {
		ips[index] = ip.Unmap()
	}
	slices.SortFunc(ips, netip.Addr.Compare)
	var candidates []string
	for _, ip := range ips[:min(len(ips), maxCandidates)] {
		candidates = append(candidates, net.JoinHostPort(ip.String(), port))
	}
	return candidates, nil
}

// SelectReachable dials candidates concurrently, and returns the first in their order
// at which the key id answers.
func SelectReachable(
	ctx context.Context, dial Func, id ids.NodeID, candidates []string, allowPrivate bool,
) (string, error) {
	if len(candidates) == 0 {
		return "", fmt.Errorf("the host name has no IP address: %w", ErrAddressRefused)
	}
	var dials sync.WaitGroup
	defer dials.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make([]chan error, len(candidates))
	for index, candidate := range candidates {
		results[index] = make(chan error, 1)
		dials.Go(func() { results[index] <- dial(ctx, id, candidate, allowPrivate) })
	}
	var failures []error
	for index, result := range results {
		err := <-result
		if err == nil {
			return candidates[index], nil
		}
		failures = append(failures, err)
	}
	return "", errors.Join(failures...)
}
