package piecerpc

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestSocketReplacesTheCongestionControlOfTheSystem(t *testing.T) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	testcheck.RequireNoError(t, err)
	defer func() { testcheck.RequireNoError(t, unix.Close(descriptor)) }()
	for _, name := range []string{"bbr", "reno"} {
		if err := unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name); err != nil {
			t.Skipf("the kernel does not offer %s: %v", name, err)
		}
	}
	setSocketOptions(uintptr(descriptor))
	actual, err := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	if err != nil || actual != "bbr" {
		t.Fatalf("TCP_CONGESTION is %q with error %v, expected bbr", actual, err)
	}
}
