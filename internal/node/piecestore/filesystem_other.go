//go:build !linux

package piecestore

func (f osFile) SyncData() error { return f.Sync() }

// TryReadAt always fails, because only Linux has a non-blocking file read.
func (osFile) TryReadAt([]byte, int64) bool { return false }
