package pacing

import "time"

// tolerance is the delay that paced bytes may cause.
type tolerance struct {
	// quantumDuration is the link time of one grant, and so the longest wait behind it.
	quantumDuration time.Duration
	// targetDelay is the queue that a frame may meet, beyond its own link time and the jitter of the path.
	targetDelay time.Duration
	// ackTimeout is the time beyond its round trip for which a flow sends without an acknowledgment. It bounds what
	// an outage or other traffic adds to a queue.
	ackTimeout time.Duration
}

var (
	// customerTolerance is about a third of the round trip of a home connection.
	customerTolerance = tolerance{
		quantumDuration: 8 * time.Millisecond, targetDelay: 2 * time.Millisecond, ackTimeout: 100 * time.Millisecond,
	}
	// auditTolerance applies to a link without customers. It needs few writes and acknowledgments, and is far below
	// the timeout of a challenge.
	auditTolerance = tolerance{
		quantumDuration: 80 * time.Millisecond, targetDelay: 250 * time.Millisecond, ackTimeout: time.Second,
	}
)

// getMarkInterval bounds the acknowledgments of a flow to about one for two grants.
func (limits *tolerance) getMarkInterval() time.Duration { return limits.quantumDuration * 3 / 2 }
