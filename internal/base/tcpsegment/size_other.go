//go:build !linux

package tcpsegment

import "syscall"

// limitSegmentSize is needed only on Linux.
func limitSegmentSize(string, string, syscall.RawConn) error { return nil }
