package callstream

import (
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/proto/callpb"
)

const (
	// minStallTimeout is the time without any reply after which a stream with pending calls
	// fails. It exceeds two consecutive TCP retransmission timeouts. gRPC's keepalive would take
	// 20 s, and does not detect a stream that stalls on a working connection.
	minStallTimeout = time.Second
	// For raisedTimeoutDuration, the successor of a stalled stream has twice its timeout, up to
	// maxStallTimeout. So a large message passes a slow link after a few attempts.
	maxStallTimeout       = 16 * time.Second
	raisedTimeoutDuration = time.Minute
	stallCheckInterval    = minStallTimeout / 4
	// probeMethod does not exist, so the server answers it at once, even while all calls block.
	probeMethod = "probe"
)

// stallError is the cause of a stream's failure if it received no reply for timeout.
type stallError struct {
	timeout time.Duration
}

func (stall *stallError) Error() string { return fmt.Sprintf("no reply within %s", stall.timeout) }

// detectStall fails the stream if it stalls, and returns when it has failed. It counts checks
// instead of measuring time, so that a pause of this process is not a stall.
func (stream *clientStream) detectStall() {
	var age, idleDuration time.Duration
	var probe *pendingCall
	poll.RunAtEachTick(stream.ctx, stallCheckInterval, func() {
		age += stallCheckInterval
		hasSlowDirectCall := stream.hasSlowDirectCall.Swap(false)
		if stream.hasNewReply.Swap(false) {
			idleDuration = 0
			return
		}
		// The probe stays pending, so a stall is also detected if every caller gives up earlier.
		if probe == nil || len(probe.reply) > 0 {
			if len(stream.permits) == 0 && !hasSlowDirectCall {
				return
			}
			probe = stream.startCall(&callpb.Call{Method: probeMethod})
		}
		timeout := minStallTimeout
		if age < raisedTimeoutDuration {
			timeout = stream.initialStallTimeout
		}
		if idleDuration >= timeout {
			stream.fail(&stallError{timeout: timeout})
		}
		idleDuration += stallCheckInterval
	})
}
