package acceptretry

import (
	"errors"
	"net"
	"syscall"
	"testing"
)

// scriptedListener returns its errors in order.
type scriptedListener struct {
	net.Listener
	errs []error
}

func (listener *scriptedListener) Accept() (net.Conn, error) {
	err := listener.errs[0]
	listener.errs = listener.errs[1:]
	return nil, err
}

func TestAcceptFailsOnlyAfterClose(t *testing.T) {
	listener := Listener{&scriptedListener{errs: []error{syscall.ENOBUFS, nil, syscall.ENOMEM, net.ErrClosed}}}
	for _, expected := range []error{nil, net.ErrClosed} {
		if _, err := listener.Accept(); !errors.Is(err, expected) {
			t.Fatalf("Accept returned %v, expected %v", err, expected)
		}
	}
}
