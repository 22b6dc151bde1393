//go:build unix

package piecerpc

import "syscall"

func getDescriptorLimit() int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return fallbackDescriptorLimit
	}
	return int(min(limit.Cur, 1<<20))
}
