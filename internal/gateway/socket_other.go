//go:build !linux

package gateway

import "golang.org/x/sys/unix"

const peerClosedEvent = unix.POLLHUP
