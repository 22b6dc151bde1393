// Package handshake bounds the TLS handshakes that are runnable. Go serves runnable goroutines in turn, so thousands of
// them would delay each message of replication by seconds.
package handshake

import (
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

// Scheduler is safe for concurrent use. No permit is held while a handshake waits for its peer.
type Scheduler struct {
	runPermits chan struct{}
	// startPermits bounds the first steps that wait for runPermits, so that a handshake ends before many others begin.
	startPermits chan struct{}
}

// NewScheduler returns a Scheduler that runs one handshake for each processor.
func NewScheduler() *Scheduler {
	permitCount := runtime.GOMAXPROCS(0)
	return &Scheduler{runPermits: make(chan struct{}, permitCount), startPermits: make(chan struct{}, permitCount)}
}

// Conn is the transport of a TLS connection. Only Close may be concurrent with a handshake.
type Conn struct {
	net.Conn
	// scheduler is set from Schedule to the end of the handshake.
	scheduler               *Scheduler
	deadline                time.Time
	hasWritten, holdsPermit bool
	isClosed                atomic.Bool
}

// RunServer calls executeHandshake, which must call Schedule once it has read the client's first message.
// It fails after deadline, unless that is zero.
func (connection *Conn) RunServer(deadline time.Time, executeHandshake func() error) error {
	connection.deadline = deadline
	defer func() {
		connection.releasePermit()
		connection.scheduler = nil
	}()
	return executeHandshake()
}

// RunClient is RunServer for a handshake that computes before its first read.
func (connection *Conn) RunClient(scheduler *Scheduler, deadline time.Time, executeHandshake func() error) error {
	return connection.RunServer(deadline, func() error {
		if err := connection.Schedule(scheduler); err != nil {
			return err
		}
		return executeHandshake()
	})
}

// Schedule waits for a permit of scheduler. The handshake holds one until its next read or write, and
// again from the return of each read.
func (connection *Conn) Schedule(scheduler *Scheduler) error {
	connection.scheduler = scheduler
	return connection.acquirePermit()
}

func (connection *Conn) Read(buffer []byte) (int, error) {
	if connection.scheduler == nil {
		return connection.Conn.Read(buffer)
	}
	connection.releasePermit()
	readCount, err := connection.Conn.Read(buffer)
	if err != nil {
		return readCount, err
	}
	if err := connection.acquirePermit(); err != nil {
		return 0, err
	}
	return readCount, nil
}

func (connection *Conn) Write(data []byte) (int, error) {
	if connection.scheduler != nil {
		connection.releasePermit()
		connection.hasWritten = true
	}
	return connection.Conn.Write(data)
}

// Close also ends a handshake that waits for a permit, when its turn comes.
func (connection *Conn) Close() error {
	connection.isClosed.Store(true)
	return connection.Conn.Close()
}

// acquirePermit fails after the deadline or Close, so that no processor time is spent on a handshake that cannot complete.
func (connection *Conn) acquirePermit() error {
	scheduler := connection.scheduler
	if !connection.hasWritten {
		scheduler.startPermits <- struct{}{}
		defer func() { <-scheduler.startPermits }()
	}
	scheduler.runPermits <- struct{}{}
	connection.holdsPermit = true
	if connection.isClosed.Load() {
		return net.ErrClosed
	}
	if !connection.deadline.IsZero() && time.Now().After(connection.deadline) {
		return os.ErrDeadlineExceeded
	}
	runtime.Gosched() // The receiver of a permit would otherwise run before the goroutines that have waited longer.
	return nil
}

func (connection *Conn) releasePermit() {
	if connection.holdsPermit {
		connection.holdsPermit = false
		<-connection.scheduler.runPermits
	}
}
