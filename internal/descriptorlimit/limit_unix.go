//go:build unix

package descriptorlimit

import "syscall"

// GetLimit returns the descriptor limit of the process.
func GetLimit() int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return fallbackLimit
	}
	return int(min(limit.Cur, 1<<20))
}
