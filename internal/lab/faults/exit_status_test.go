package faults

import (
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestExitStatusDistinguishesSignalsFromExitCodes(t *testing.T) {
	for script, expected := range map[string]string{"exit 3": "exit code 3", "kill -KILL $$": "signal 9 (killed)"} {
		command := exec.Command("sh", "-c", script)
		testcheck.RequireNoError(t, command.Start())
		testcheck.RequireNoError(t, unix.Waitid(unix.P_PID, command.Process.Pid, nil, unix.WEXITED|unix.WNOWAIT, nil))
		if actual := describeExitStatus(command.Process.Pid); actual != expected {
			t.Errorf("the status of %q is %q, expected %q", script, actual, expected)
		}
		_ = command.Wait() // Both scripts fail.
	}
}
