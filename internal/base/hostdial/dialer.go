// Package hostdial opens TCP connections to a few host names, also while a lookup takes longer than a dial may.
// That is the case while the first name server is dead: the resolver asks the second one only after 5 s.
package hostdial

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// lookupTimeout covers two attempts at each of three name servers.
	lookupTimeout = 30 * time.Second
	// fallbackDelay is the wait for a lookup before a dial uses the previous result, and that for one IP address
	// before it also tries the next.
	fallbackDelay = 300 * time.Millisecond
)

var defaultDialer = &dialer{lookupHost: net.DefaultResolver.LookupHost, dial: (&net.Dialer{}).DialContext}

// DialTCP connects to address, a HOST:PORT. It may reach a former IP address of the host, so the caller must
// authenticate its peer.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	return defaultDialer.dialTCP(ctx, address)
}

type dialer struct {
	lookupHost func(ctx context.Context, host string) ([]string, error)
	dial       func(ctx context.Context, network, address string) (net.Conn, error)
	lookups    singleflight.Group
	// results has the IP addresses of each host's last answered lookup, as a []string.
	results sync.Map
}

func (dialer *dialer) dialTCP(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if _, parseErr := netip.ParseAddr(host); err != nil || host == "" || parseErr == nil {
		return dialer.dial(ctx, "tcp", address)
	}
	ips, err := dialer.resolveHost(ctx, host)
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", address, err)
	}
	return dialer.dialFirstReachable(ctx, ips, port)
}

// resolveHost starts a lookup that outlives ctx, so that a later dial has its result.
func (dialer *dialer) resolveHost(ctx context.Context, host string) ([]string, error) {
	lookup := dialer.lookups.DoChan(host, func() (any, error) { return dialer.refreshHost(host) })
	var fallback <-chan time.Time
	previous, hasPrevious := dialer.results.Load(host)
	if hasPrevious {
		fallback = time.After(fallbackDelay)
	}
	select {
	case result := <-lookup:
		return result.Val.([]string), result.Err
	case <-fallback:
		return previous.([]string), nil
	case <-ctx.Done():
		return nil, fmt.Errorf("wait for the name servers: %w", ctx.Err())
	}
}

func (dialer *dialer) refreshHost(host string) ([]string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	ips, err := dialer.lookupHost(ctx, host)
	if err == nil {
		dialer.results.Store(host, ips)
	} else if failure, isDNSError := errors.AsType[*net.DNSError](err); isDNSError && failure.IsNotFound {
		dialer.results.Delete(host)
	}
	return ips, err
}

// dialFirstReachable returns the error of the first of ips if all fail.
func (dialer *dialer) dialFirstReachable(ctx context.Context, ips []string, port string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connections := make([]net.Conn, len(ips))
	failures := make([]error, len(ips))
	var dials sync.WaitGroup
	for index, ip := range ips {
		finished := make(chan struct{})
		dials.Go(func() {
			defer close(finished)
			connections[index], failures[index] = dialer.dial(ctx, "tcp", net.JoinHostPort(ip, port))
			if failures[index] == nil {
				cancel()
			}
		})
		select {
		case <-finished:
		case <-time.After(fallbackDelay):
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			break
		}
	}
	dials.Wait()
	var selected net.Conn
	for _, connection := range connections {
		if selected == nil {
			selected = connection
		} else if connection != nil {
			_ = connection.Close() // It is unused.
		}
	}
	if selected == nil {
		return nil, failures[0]
	}
	return selected, nil
}
