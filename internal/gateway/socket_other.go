//go:build !linux

package gateway

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const peerClosedEvent = unix.POLLHUP

// getUnacknowledgedSize counts every written byte as acknowledged. Only Linux is a production platform.
func getUnacknowledgedSize(uintptr) (int, error) { return 0, nil }

// getPeerIdleTime needs an option that only Linux has.
func getPeerIdleTime(*net.TCPConn) time.Duration { return 0 }

// setKeepAlive leaves the options to Accept, because their names differ between systems.
func setKeepAlive(int) error { return nil }
