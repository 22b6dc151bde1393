package callstream

import (
	"context"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/nimbara/nimbara/internal/base/poll"
)

const (
	// The delays of the hedged dials double from minHedgeDelay, in steps of at most maxHedgeInterval.
	// All end after hedgeTimeout.
	maxHedgeInterval = 4 * minHedgeDelay
	minHedgeDelay    = minStallTimeout
	hedgeTimeout     = maxStallTimeout
)

// startHedgedDials requires mutex. While the connection is not ready, it dials others concurrently.
// A timeout could not distinguish a stalled handshake from a slow one. A slow one is not
// replaced here, because it ends before those that started later.
func (client *Client) startHedgedDials() {
	original := client.connection
	if client.isClosed || client.isHedging || original.GetState() == connectivity.Ready {
		return
	}
	client.isHedging = true
	client.goroutines.Go(func() {
		client.runHedgedDials(original)
		client.mutex.Lock()
		defer client.mutex.Unlock()
		client.isHedging = false
	})
}

// runHedgedDials returns once original is ready or closed, or after hedgeTimeout.
func (client *Client) runHedgedDials(original *grpc.ClientConn) {
	var dials sync.WaitGroup
	defer dials.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), hedgeTimeout)
	defer cancel()
	for delay := minHedgeDelay; delay < hedgeTimeout; delay += min(delay, maxHedgeInterval) {
		dials.Go(func() {
			if poll.SleepFor(ctx, delay) == nil {
				client.dialReplacement(ctx, original)
			}
		})
	}
	for state := original.GetState(); state != connectivity.Ready && state != connectivity.Shutdown; {
		if !original.WaitForStateChange(ctx, state) {
			return
		}
		state = original.GetState()
	}
}

// dialReplacement replaces original if a new connection is ready before it.
func (client *Client) dialReplacement(ctx context.Context, original *grpc.ClientConn) {
	replacement, err := client.dial()
	if err != nil {
		return // The calls keep waiting for original.
	}
	isReady := waitForHandshake(ctx, replacement)
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if !isReady || client.isClosed || client.connection != original || original.GetState() == connectivity.Ready {
		client.closeInBackground(replacement)
		return
	}
	client.connection = replacement
	client.closeInBackground(original)
}

// waitForHandshake makes one attempt to connect, and reports whether it has succeeded.
func waitForHandshake(ctx context.Context, connection *grpc.ClientConn) bool {
	connection.Connect()
	for {
		state := connection.GetState()
		isPending := state == connectivity.Idle || state == connectivity.Connecting
		if !isPending || !connection.WaitForStateChange(ctx, state) {
			return state == connectivity.Ready
		}
	}
}
