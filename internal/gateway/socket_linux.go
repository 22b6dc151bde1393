package gateway

import "golang.org/x/sys/unix"

const peerClosedEvent = unix.POLLRDHUP

// getUnacknowledgedSize returns the number of written bytes that the peer has not acknowledged, also after a reset.
func getUnacknowledgedSize(descriptor uintptr) (int, error) {
	return unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
}
