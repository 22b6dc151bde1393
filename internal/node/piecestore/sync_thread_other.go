//go:build !linux || !(amd64 || arm64)

package piecestore

import "os"

// syncThread uses the calling thread on this platform.
type syncThread struct{}

func (*syncThread) writeAndSync(file *os.File, data []byte, offset int64) error {
	return writeThenSync(osFile{File: file}, data, offset)
}

func (*syncThread) stop() error { return nil }
