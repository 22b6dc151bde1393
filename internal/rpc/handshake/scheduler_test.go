package handshake

import (
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyHandshakesWithInputHoldOneOfFewPermits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := NewScheduler()
		permitCount := runtime.GOMAXPROCS(0)
		var handshakes sync.WaitGroup
		var computingCount atomic.Int64
		computationEnd := make(chan struct{})
		var peers []net.Conn
		for range 4 * permitCount {
			local, peer := net.Pipe()
			peers = append(peers, peer)
			connection := &Conn{Conn: local}
			handshakes.Go(func() {
				err := connection.RunClient(scheduler, time.Time{}, func() error {
					_, err := connection.Read(make([]byte, 1))
					computingCount.Add(1)
					<-computationEnd
					return err
				})
				if err != nil {
					t.Errorf("RunClient returned %v, expected nil", err)
				}
			})
		}
		synctest.Wait()
		// A write returns only if its handshake has begun to read, although all others wait for input too.
		for _, peer := range peers {
			if _, err := io.WriteString(peer, "x"); err != nil {
				t.Error(err)
			}
		}
		synctest.Wait()
		if actual := computingCount.Load(); actual != int64(permitCount) {
			t.Errorf("%d handshakes compute at once, expected %d", actual, permitCount)
		}
		close(computationEnd)
		handshakes.Wait()
	})
}

func TestExpiredHandshakeIsNotExecuted(t *testing.T) {
	scheduler := NewScheduler()
	err := new(Conn).RunClient(scheduler, time.Now().Add(-time.Second), func() error { return nil })
	if !errors.Is(err, os.ErrDeadlineExceeded) || len(scheduler.runPermits) > 0 {
		t.Errorf("RunClient returned %v and left %d permits in use, expected %v and none", err, len(scheduler.runPermits), os.ErrDeadlineExceeded)
	}
}

func TestClosedHandshakeIsNotExecuted(t *testing.T) {
	local, _ := net.Pipe()
	connection := &Conn{Conn: local}
	if err := connection.Close(); err != nil {
		t.Fatal(err)
	}
	if err := connection.RunClient(NewScheduler(), time.Time{}, func() error { return nil }); !errors.Is(err, net.ErrClosed) {
		t.Errorf("RunClient returned %v, expected %v", err, net.ErrClosed)
	}
}
