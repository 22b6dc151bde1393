package faults

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
)

// describeExitStatus returns how the child pid ended. It reads /proc, because a wait
// would reap the child and allow the reuse of a PID that the cluster still records.
func describeExitStatus(pid int) string {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)) // Empty content fails below.
	// The wait status is the last field.
	encoded, err := strconv.Atoi(strings.TrimSpace(string(content[strings.LastIndexByte(string(content), ' ')+1:])))
	switch status := syscall.WaitStatus(encoded); {
	case err != nil:
		return "an unknown status"
	case status.Signaled():
		return fmt.Sprintf("signal %d (%s)", status.Signal(), status.Signal())
	default:
		return fmt.Sprintf("exit code %d", status.ExitStatus())
	}
}
