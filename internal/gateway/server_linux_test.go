package gateway

import (
	"log/slog"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// failingListener returns its errors in order.
type failingListener struct {
	net.Listener
	errors []error
}

func (listener *failingListener) Accept() (net.Conn, error) {
	err := listener.errors[0]
	listener.errors = listener.errors[1:]
	return nil, &net.OpError{Op: "accept", Err: err}
}

func TestAcceptContinuesAfterErrors(t *testing.T) {
	listener := &failingListener{errors: []error{unix.EMFILE, unix.ENFILE, unix.ENOBUFS, unix.ENOMEM, net.ErrClosed}}
	settings := Config{Logger: slog.New(slog.DiscardHandler), MaxConnections: 1, MaxActiveRequests: 1}
	server := &connectionServer{filter: newRequestFilter(t.Context(), nil, nil, nil, settings)}
	server.acceptConnections(t.Context(), listener)
	if len(listener.errors) > 0 {
		t.Errorf("acceptConnections returned before %v, expected it to continue until the close", listener.errors)
	}
}

func TestQueuedConnectionHasKeepAlive(t *testing.T) {
	listener, err := listenWithKeepAlive(t.Context(), "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	testcheck.RequireNoError(t, err)
	defer connection.Close()

	// Unlike listener.Accept, the system call sets no option.
	rawListener, err := listener.(*net.TCPListener).SyscallConn()
	testcheck.RequireNoError(t, err)
	var accepted int
	testcheck.WaitUntil(t, "an accepted connection", func() bool {
		_ = rawListener.Control(func(descriptor uintptr) { accepted, _, err = unix.Accept(int(descriptor)) })
		return err == nil
	})
	defer unix.Close(accepted)
	getOption := func(level, name int) int {
		value, err := unix.GetsockoptInt(accepted, level, name)
		testcheck.RequireNoError(t, err)
		return value
	}
	seconds := getOption(unix.IPPROTO_TCP, unix.TCP_KEEPIDLE) +
		getOption(unix.IPPROTO_TCP, unix.TCP_KEEPINTVL)*getOption(unix.IPPROTO_TCP, unix.TCP_KEEPCNT)
	if enabled := getOption(unix.SOL_SOCKET, unix.SO_KEEPALIVE); enabled != 1 || seconds != int(peerTimeout.Seconds()) {
		t.Errorf("SO_KEEPALIVE is %d with a timeout of %d s, expected 1 and %s", enabled, seconds, peerTimeout)
	}
}
