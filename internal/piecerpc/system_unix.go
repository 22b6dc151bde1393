//go:build unix

package piecerpc

import "syscall"

// directWriter performs non-blocking writes. The zero value writes nothing.
type directWriter struct {
	raw          syscall.RawConn
	callback     func(descriptor uintptr) bool
	data         []byte
	writtenCount int
}

func (writer *directWriter) initialize(raw syscall.RawConn) {
	writer.raw = raw
	writer.callback = func(descriptor uintptr) bool {
		writer.writtenCount, _ = syscall.Write(int(descriptor), writer.data)
		return true
	}
}

// write returns the number of bytes written. It reports no error, because the
// blocking write of the remainder does.
func (writer *directWriter) write(data []byte) int {
	if writer.raw == nil {
		return 0
	}
	writer.data, writer.writtenCount = data, 0
	_ = writer.raw.Write(writer.callback)
	writer.data = nil
	return max(writer.writtenCount, 0)
}

func getDescriptorLimit() int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return fallbackDescriptorLimit
	}
	return int(min(limit.Cur, 1<<20))
}
