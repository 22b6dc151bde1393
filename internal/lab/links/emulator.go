// Package links emulates the Internet link of each storage node with a loopback TCP proxy.
//
// All connections to a node share its link. A link models propagation delay, serialization,
// a bounded queue, the round trip of the TCP handshake, and outages. It models
// neither packet loss nor slow start. Connections that a node opens do not cross it.
package links

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
)

// Config describes the links of a cluster. The zero value emulates nothing.
type Config struct {
	Profile Profile
	// Seed selects the links of the profiles Random and Home, and their changes.
	Seed uint64
	// ClientMegabitsPerSecond, if not 0, limits each direction of one more link, which all
	// connections to all nodes share.
	ClientMegabitsPerSecond uint
}

// IsEnabled reports whether config limits any link.
func (config Config) IsEnabled() bool {
	return config.Profile != "" || config.ClientMegabitsPerSecond > 0
}

// Emulator owns the links of one cluster. Its methods are safe for concurrent use.
type Emulator struct {
	config                       Config
	isBypassed                   atomic.Bool
	clientUplink, clientDownlink transmitter

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex sync.Mutex
	links []*Link
	// firstError is a failure of the emulator itself, such as exhausted file descriptors.
	firstError error
}

// New returns an emulator without links. The caller must close it.
func New(config Config) *Emulator {
	emulator := &Emulator{config: config}
	emulator.ctx, emulator.cancel = context.WithCancel(context.Background())
	emulator.SetClientRate(float64(config.ClientMegabitsPerSecond) * MegabitPerSecond)
	return emulator
}

// AddLink creates the next link, to the loopback address nodeAddress, and returns the
// address that clients dial instead.
func (emulator *Emulator) AddLink(nodeAddress string) (publicAddress string, err error) {
	if parsed, err := netip.ParseAddrPort(nodeAddress); err != nil || !parsed.Addr().IsLoopback() {
		return "", fmt.Errorf("nodeAddress is %q, expected a loopback IP:PORT", nodeAddress)
	}
	emulator.mutex.Lock()
	defer emulator.mutex.Unlock()
	linkIndex := len(emulator.links)
	random := rand.New(rand.NewPCG(emulator.config.Seed, uint64(linkIndex)))
	link := &Link{emulator: emulator, nodeAddress: nodeAddress, line: &line{index: linkIndex}}
	link.SetSpec(emulator.config.Profile.selectSpec(linkIndex, random))
	if emulator.config.Profile == Home && homeSharingCycle[linkIndex%len(homeSharingCycle)] {
		link.line = emulator.links[linkIndex-1].line
	}

	listenConfig := net.ListenConfig{Control: newSocketControl(link.GetSpec().ToNodeBytesPerSecond)}
	listenConfig.SetMultipathTCP(false) // An MPTCP socket rejects TCP_MAXSEG.
	listener, err := listenConfig.Listen(emulator.ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return "", fmt.Errorf("listen for link %d: %w", linkIndex, err)
	}
	emulator.links = append(emulator.links, link)
	emulator.goroutines.Go(func() { link.acceptConnections(listener.(*net.TCPListener)) })
	if emulator.config.Profile == Random {
		emulator.goroutines.Go(func() { varyLink(emulator.ctx, link, random) })
	}
	if emulator.config.Profile == Home && link.GetLineIndex() == linkIndex {
		emulator.goroutines.Go(func() { varyHomeLine(emulator.ctx, link, random) })
	}
	return listener.Addr().String(), nil
}

// GetLink returns the link that call number linkIndex of AddLink created. In a local
// cluster, linkIndex is the number in the node's name.
func (emulator *Emulator) GetLink(linkIndex int) *Link { return emulator.ListLinks()[linkIndex] }

// ListLinks returns the links in the order of their creation.
func (emulator *Emulator) ListLinks() []*Link {
	emulator.mutex.Lock()
	defer emulator.mutex.Unlock()
	return slices.Clip(emulator.links)
}

// SumTraffic returns the bytes that all links have carried.
func (emulator *Emulator) SumTraffic() Traffic {
	var total Traffic
	for linkIndex, link := range emulator.ListLinks() {
		if link.GetLineIndex() != linkIndex {
			continue
		}
		traffic := link.GetTraffic()
		total.ToNodeBytes += traffic.ToNodeBytes
		total.FromNodeBytes += traffic.FromNodeBytes
	}
	return total
}

// SetBypassed suspends or resumes all delays, rate limits and outages, also on open connections.
func (emulator *Emulator) SetBypassed(isBypassed bool) { emulator.isBypassed.Store(isBypassed) }

// SetClientRate limits each direction of the clients' shared link. 0 is unlimited.
func (emulator *Emulator) SetClientRate(bytesPerSecond float64) {
	emulator.clientUplink.setRate(bytesPerSecond)
	emulator.clientDownlink.setRate(bytesPerSecond)
}

// Close ends every connection. It returns an error if the emulator itself failed at any
// time, which invalidates a measurement.
func (emulator *Emulator) Close() error {
	emulator.cancel()
	emulator.goroutines.Wait()
	return emulator.firstError
}

func (emulator *Emulator) recordError(err error) {
	emulator.mutex.Lock()
	defer emulator.mutex.Unlock()
	if emulator.firstError == nil && !errors.Is(err, net.ErrClosed) {
		emulator.firstError = fmt.Errorf("link emulator: %w", err)
	}
}
