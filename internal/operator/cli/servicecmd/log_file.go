package servicecmd

import (
	"io"
	"os"

	"gopkg.in/natefinch/lumberjack.v2"
)

// openLogFile returns a writer for one goroutine. It rotates a regular file, and only appends to a pipe or a device.
func openLogFile(rotation *lumberjack.Logger) io.Writer {
	if info, err := os.Stat(rotation.Filename); err == nil && !info.Mode().IsRegular() {
		return &specialFile{path: rotation.Filename}
	}
	return &rotatedFile{rotation: rotation}
}

// rotatedFile opens its path again if another process has removed, renamed or truncated the file.
type rotatedFile struct {
	rotation *lumberjack.Logger
	// written describes the file after the last write, or is nil.
	written os.FileInfo
}

func (file *rotatedFile) Write(lines []byte) (int, error) {
	found, err := os.Stat(file.rotation.Filename)
	if err != nil || file.written == nil || !os.SameFile(found, file.written) || found.Size() != file.written.Size() {
		_ = file.rotation.Close() // The next write opens the path, and reports its errors.
	}
	count, err := file.rotation.Write(lines)
	file.written, _ = os.Stat(file.rotation.Filename)
	return count, err
}

// specialFile is opened by a write, because that blocks until a pipe has a reader.
type specialFile struct {
	path   string
	opened *os.File
}

func (file *specialFile) Write(lines []byte) (count int, err error) {
	if file.opened == nil {
		if file.opened, err = os.OpenFile(file.path, os.O_WRONLY|os.O_APPEND, 0); err != nil {
			return 0, err
		}
	}
	return file.opened.Write(lines)
}
