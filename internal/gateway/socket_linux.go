package gateway

import (
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const peerClosedEvent = unix.POLLRDHUP

// getUnacknowledgedSize returns the number of written bytes that the peer has not acknowledged, also after a reset.
func getUnacknowledgedSize(descriptor uintptr) (int, error) {
	return unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
}

// getPeerIdleTime returns the time since the last packet of the peer, which answers each keep-alive probe.
func getPeerIdleTime(socket *net.TCPConn) (idleTime time.Duration) {
	_ = controlSocket(socket, func(descriptor uintptr) { // Both calls fail only for a closed socket.
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			idleTime = time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond
		}
	})
	return idleTime
}

// setKeepAlive applies keepAliveConfig to a listening socket.
func setKeepAlive(descriptor int) error {
	return errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, int(keepAliveConfig.Idle.Seconds())),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, int(keepAliveConfig.Interval.Seconds())),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPCNT, keepAliveConfig.Count),
	)
}
