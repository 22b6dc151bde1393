//go:build !linux

package piecerpc

import (
	"errors"
	"net"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
)

// directIO uses the ordinary net.Conn path on this platform: tryWrite writes
// nothing, so every write blocks on the sender's goroutine.
type directIO struct{ connection net.Conn }

func (direct *directIO) initialize(connection net.Conn) { direct.connection = connection }
func (direct *directIO) read(destination []byte) (int, error) {
	return direct.connection.Read(destination)
}
func (*directIO) readPooled(int) (*bufferpool.Buffer, error) { return nil, errors.ErrUnsupported }

func (*directIO) resumeDelayedAcks()      {}
func (*directIO) canReadPooled() bool     { return false }
func (*directIO) tryWrite([]byte) int     { return 0 }
func (*directIO) isDrained() bool         { return true }
func (*directIO) waitUntilDrained() error { return nil }
