package piecerpc

import (
	"context"
	"time"
)

// probeSilence is the silence after which the pool tests whether a new connection would work. It is above the
// time after which a loaded node answers "busy", and several retransmission timeouts.
const probeSilence = 2 * time.Second

// claimProbe reports whether the connection is due for a probe, which is at most once per silence.
func (connection *clientConnection) claimProbe(silence time.Duration) bool {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	requiredSilence := probeSilence
	for _, call := range connection.calls {
		if call != nil && call.request.header.size > maxFramePayload {
			// The buffers on the path deliver the end of a large put without any sign of progress.
			requiredSilence = max(probeSilence, connection.pool.config.StallTimeout/2)
		}
	}
	progress := connection.lastProgress.Load()
	if silence < requiredSilence || connection.probedProgress == progress {
		return false
	}
	connection.probedProgress = progress
	return true
}

// probeConnection replaces a silent connection if its node completes a handshake on another, as after a NAT
// router has forgotten the first. The calls are then repeated. A node that is frozen or cut off fails the probe
// and keeps its whole StallTimeout, and so does one whose replacement is silent too.
func (pool *Pool) probeConnection(ctx context.Context, connection *clientConnection) {
	progress := connection.lastProgress.Load()
	known := connection.peer
	if getMonotonicTime() < time.Duration(known.nextProbeAt.Load()) {
		return
	}
	socket, _, err := pool.dialer.dial(ctx, connection.node, &known.sessions)
	if err != nil {
		return
	}
	_ = socket.Close()
	if connection.lastProgress.Load() == progress {
		known.nextProbeAt.Store(int64(getMonotonicTime() + 2*pool.config.StallTimeout))
		connection.close(errReplaced)
	}
}
