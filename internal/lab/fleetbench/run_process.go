package fleetbench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/nimbara/nimbara/internal/model/config"
)

// newCommand returns a command whose whole process group is killed when ctx ends.
func (run *hostRun) newCommand(ctx context.Context, output io.Writer, program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, filepath.Join(run.programDirectory, program), arguments...)
	command.Env = append(os.Environ(), config.ClientVariable+"="+run.options.getAdminConfigPath())
	command.Stdout = output
	command.Stderr = run.log
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	return command
}

// childProcess fails the run if it exits without a call of stop.
type childProcess struct {
	pid                   int
	isStopping, hasExited chan struct{}
}

func (run *hostRun) startProcess(ctx context.Context, output io.Writer, program string, arguments ...string) (*childProcess, error) {
	command := run.newCommand(ctx, output, program, arguments...)
	if err := command.Start(); err != nil {
		return nil, err
	}
	child := &childProcess{pid: command.Process.Pid, isStopping: make(chan struct{}), hasExited: make(chan struct{})}
	run.startTask(func() error {
		defer close(child.hasExited)
		err := command.Wait()
		select {
		case <-child.isStopping:
			return nil
		default:
			return errors.Join(fmt.Errorf("%s %s exited", program, arguments[0]), err)
		}
	})
	return child, nil
}

func (child *childProcess) signalGroup(signal syscall.Signal) error {
	return syscall.Kill(-child.pid, signal)
}

func (child *childProcess) stop(signal syscall.Signal) {
	close(child.isStopping)
	_ = child.signalGroup(signal) // It fails only if the group has exited.
	<-child.hasExited
}
