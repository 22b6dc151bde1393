package piecerpc

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

// A probe dials the node of a stalled connection, and replaces the connection if the handshake succeeds, as after a
// NAT router has forgotten it. An overloaded node stalls its connections too, and a handshake costs it as much as six
// gets. So the probes in progress are limited: their rate then falls as the nodes, or this process, slow down
// (journal/overload-budgets.md).
const (
	// probeIdleTime is the time without a response after which a connection is probed. It is above the time after
	// which a loaded node answers "busy", and several retransmission timeouts.
	probeIdleTime = 2 * time.Second
	// The limit rises by one for each probe that replaces its connection within promptProbeDuration, because this
	// process's own router may have forgotten all connections. Any other probe halves it.
	minProbeLimit       = 8
	maxProbeLimit       = 256
	promptProbeDuration = probeIdleTime / 2
)

// stall identifies one period in which a connection makes no progress.
type stall struct {
	connection *clientConnection
	// progress is the connection's lastProgress.
	progress int64
	// hasWaitingCaller is false if all unanswered calls have been canceled.
	hasWaitingCaller bool
}

func (stall stall) hasEnded() bool { return stall.connection.lastProgress.Load() != stall.progress }

// needsProbe is false once the stall has had a probe, and for the replacement of a recently probed connection.
func (stall stall) needsProbe() bool {
	connection := stall.connection
	return !stall.hasEnded() && connection.probedProgress.Load() != stall.progress &&
		getMonotonicTime() >= time.Duration(connection.peer.nextProbeAt.Load())
}

// compareStalls puts those that delay a caller first, and then the newest, so that the connections to a dead
// region cannot keep a later stall from its probe.
func compareStalls(left, right stall) int {
	switch {
	case left.hasWaitingCaller == right.hasWaitingCaller:
		return cmp.Compare(right.progress, left.progress)
	case left.hasWaitingCaller:
		return -1
	default:
		return 1
	}
}

// probeQueue holds the stalls that wait for a probe. The zero value is empty.
type probeQueue struct {
	mutex sync.Mutex
	// stalls is sorted by compareStalls.
	stalls      []stall
	activeCount int
	// limit bounds activeCount. Values below minProbeLimit stand for it.
	limit int
}

// queueProbes replaces the queued stalls.
func (pool *Pool) queueProbes(ctx context.Context, stalls []stall) {
	slices.SortFunc(stalls, compareStalls)
	pool.probes.mutex.Lock()
	defer pool.probes.mutex.Unlock()
	pool.probes.stalls = stalls
	pool.startProbes(ctx)
}

// startProbes is called with the mutex of probes held.
func (pool *Pool) startProbes(ctx context.Context) {
	probes := &pool.probes
	probes.limit = max(probes.limit, minProbeLimit)
	for len(probes.stalls) > 0 && probes.activeCount < probes.limit && ctx.Err() == nil {
		first := probes.stalls[0]
		probes.stalls = probes.stalls[1:]
		if first.needsProbe() {
			first.connection.probedProgress.Store(first.progress)
			probes.activeCount++
			pool.goroutines.Go(func() { pool.runProbe(ctx, first) })
		}
	}
}

func (pool *Pool) runProbe(ctx context.Context, probed stall) {
	startedAt := time.Now()
	isReplaced := pool.probeConnection(ctx, probed)
	probes := &pool.probes
	probes.mutex.Lock()
	defer probes.mutex.Unlock()
	probes.activeCount--
	if isReplaced && time.Since(startedAt) < promptProbeDuration {
		probes.limit = min(probes.limit+1, maxProbeLimit)
	} else {
		probes.limit /= 2
	}
	pool.startProbes(ctx)
}

// probeConnection reports whether it has closed the connection, whose calls are then repeated. A node that is frozen
// or cut off fails the probe and keeps its whole StallTimeout, and so does one whose replacement stalls too.
func (pool *Pool) probeConnection(ctx context.Context, probed stall) (isReplaced bool) {
	connection := probed.connection
	socket, _, err := pool.dialer.dial(ctx, connection.node, &connection.peer.sessions)
	if err != nil {
		connection.failedProbeProgress.Store(probed.progress)
		return false
	}
	_ = socket.Close()
	if probed.hasEnded() {
		return false
	}
	connection.peer.nextProbeAt.Store(int64(getMonotonicTime() + 2*pool.config.StallTimeout))
	connection.close(errReplaced)
	return true
}
