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
	// For up to raisedTimeoutDuration, the successor of a stalled stream has twice its timeout, up to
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

// getRaisedDuration returns the age up to which a stream keeps its initial timeout: 4 s for one of 2 s, and 16 s
// for one of 4 s. A large message is repeated at once, and so stalls consecutive streams until it passes. Separate
// stalls do not add up. The long timeouts last, because one request has no time to reach them again.
func getRaisedDuration(timeout time.Duration) time.Duration {
	factor := int(timeout / minStallTimeout)
	return min(time.Duration(factor)*timeout, raisedTimeoutDuration)
}

// detectStall fails the stream if it stalls, and returns when it has failed. It counts checks
// instead of measuring time, so that a pause of this process is not a stall.
//
// The timeout is at least two round trips of the last probe. Before the first, it is at least
// openDuration, which includes two round trips if the connection is new.
func (stream *clientStream) detectStall(openDuration time.Duration) {
	var age, ageAtProbe, idleDuration time.Duration
	var probe *pendingCall
	latencyTimeout := openDuration
	poll.RunAtEachTick(stream.ctx, stallCheckInterval, func() {
		age += stallCheckInterval
		if probe != nil && len(probe.reply) > 0 {
			probe, latencyTimeout = nil, 2*(age-ageAtProbe)
		}
		hasCalls := stream.hasSlowDirectCall.Swap(false) || len(stream.permits) > 0
		hasNewReply := stream.hasNewReply.Swap(false)
		// The probe stays pending, so a stall is also detected if every caller gives up earlier.
		// Probes continue while they raise the timeout, so that it falls with the round trip time.
		needsProbe := (hasCalls && !hasNewReply) || latencyTimeout > minStallTimeout
		if probe == nil && needsProbe {
			probe, ageAtProbe = stream.startCall(&callpb.Call{Method: probeMethod}), age
		}
		if hasNewReply || probe == nil {
			idleDuration = 0
			return
		}
		timeout := minStallTimeout
		if age < getRaisedDuration(stream.initialStallTimeout) {
			timeout = stream.initialStallTimeout
		}
		timeout = min(max(timeout, latencyTimeout), maxStallTimeout)
		if idleDuration >= timeout {
			stream.fail(&stallError{timeout: timeout})
		}
		idleDuration += stallCheckInterval
	})
}
