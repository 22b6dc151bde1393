//go:build unix

package processlimit

import "syscall"

// GetDescriptorLimit returns the descriptor limit of the process.
func GetDescriptorLimit() int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return fallbackDescriptorLimit
	}
	return int(min(limit.Cur, 1<<20))
}
