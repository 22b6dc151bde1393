package grpcserver

import (
	"os"
	"runtime"
	"time"
)

// handshakeScheduler bounds the TLS handshakes that are runnable. Go serves runnable goroutines in turn, so thousands of
// them would delay each message of replication by seconds. No permit is held while a handshake waits for its client.
type handshakeScheduler struct {
	runPermits chan struct{}
	// startPermits bounds the first steps that wait for runPermits, so that a handshake ends before many others begin.
	startPermits chan struct{}
}

func newHandshakeScheduler() *handshakeScheduler {
	permitCount := runtime.GOMAXPROCS(0)
	return &handshakeScheduler{runPermits: make(chan struct{}, permitCount), startPermits: make(chan struct{}, permitCount)}
}

// scheduledHandshake is used only by the goroutine of its handshake.
type scheduledHandshake struct {
	scheduler *handshakeScheduler
	deadline  time.Time
	// hasAnswered is set by the server's first write.
	hasAnswered, holdsPermit bool
}

// acquirePermit follows each read. It fails after the deadline, so that no processor time is spent in vain.
func (handshake *scheduledHandshake) acquirePermit() error {
	scheduler := handshake.scheduler
	if !handshake.hasAnswered {
		scheduler.startPermits <- struct{}{}
		defer func() { <-scheduler.startPermits }()
	}
	scheduler.runPermits <- struct{}{}
	handshake.holdsPermit = true
	if time.Now().After(handshake.deadline) {
		return os.ErrDeadlineExceeded
	}
	runtime.Gosched() // The receiver of a permit would otherwise run before the goroutines that have waited longer.
	return nil
}

// releasePermit precedes each read and write, and follows the handshake.
func (handshake *scheduledHandshake) releasePermit() {
	if handshake.holdsPermit {
		handshake.holdsPermit = false
		<-handshake.scheduler.runPermits
	}
}
