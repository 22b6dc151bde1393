// Package acceptretry keeps an HTTP server running after accept errors. net/http retries only some
// of them, and returns others that are as transient, such as ENOBUFS.
package acceptretry

import (
	"errors"
	"net"
	"time"
)

const retryDelay = 100 * time.Millisecond

// Listener repeats each failed Accept until the wrapped listener is closed.
type Listener struct{ net.Listener }

// Accept returns no error but net.ErrClosed.
func (listener Listener) Accept() (net.Conn, error) {
	for {
		connection, err := listener.Listener.Accept()
		if err == nil || errors.Is(err, net.ErrClosed) {
			return connection, err
		}
		time.Sleep(retryDelay)
	}
}
