//go:build !linux

package piecestore

import "os"

func (f osFile) SyncData() error { return f.Sync() }

// TryReadAt always fails, because only Linux has a non-blocking file read.
func (osFile) TryReadAt([]byte, int64) bool { return false }

// openDirect returns nil, because only Linux has direct writes.
func (osFile) openDirect() *os.File { return nil }
