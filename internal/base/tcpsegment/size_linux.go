package tcpsegment

import (
	"errors"
	"syscall"
)

// maxTCPSegmentSize holds one TLS record, and is far below the default receive window of about
// 60 KiB. Linux sends a segment that exceeds the window only after a timeout, which each packet
// from the peer restarts. So with an MTU near 64 KiB, as on loopback, one direction of a busy
// connection could stall indefinitely; see journal/call-stream-stalls.md.
const maxTCPSegmentSize = 17 << 10

func limitSegmentSize(_, _ string, socket syscall.RawConn) error {
	var optionError error
	err := socket.Control(func(descriptor uintptr) {
		optionError = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, maxTCPSegmentSize)
	})
	return errors.Join(err, optionError)
}
