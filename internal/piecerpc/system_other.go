//go:build !unix

package piecerpc

import "syscall"

// directWriter writes nothing on this platform, so every write blocks on the
// sender's goroutine.
type directWriter struct{}

func (*directWriter) initialize(syscall.RawConn) {}
func (*directWriter) write([]byte) int           { return 0 }

func getDescriptorLimit() int { return fallbackDescriptorLimit }
