package coordinatorbench

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
)

// processSet runs child processes by name, each with a log in one directory.
type processSet struct {
	binaryDirectory, logDirectory string
	running                       map[string]*exec.Cmd
}

func (processes *processSet) startProcess(name, program string, arguments ...string) error {
	log, err := os.OpenFile(
		filepath.Join(processes.logDirectory, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600,
	)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(filepath.Join(processes.binaryDirectory, program), arguments...)
	command.Stdout = log
	command.Stderr = log
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	processes.running[name] = command
	return nil
}

// killProcess returns the peak resident memory of the process in bytes.
func (processes *processSet) killProcess(name string) int64 {
	command := processes.running[name]
	delete(processes.running, name)
	// The errors report only that the process has exited.
	_ = command.Process.Kill()
	_ = command.Wait()
	return command.ProcessState.SysUsage().(*syscall.Rusage).Maxrss << 10
}

func (processes *processSet) killAll() {
	for name := range processes.running {
		processes.killProcess(name)
	}
}

// allocateAddress returns a free port, followed by another, on a random loopback
// address. Outgoing connections originate from 127.0.0.1, so none takes the ports
// while their coordinator is down.
func allocateAddress() (address string, err error) {
	host := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
	for range 100 {
		var first, second net.Listener
		if first, err = net.Listen("tcp", net.JoinHostPort(host, "0")); err != nil {
			return "", err
		}
		second, err = net.Listen("tcp", net.JoinHostPort(host, strconv.Itoa(first.Addr().(*net.TCPAddr).Port+1)))
		_ = first.Close()
		if err == nil {
			return first.Addr().String(), second.Close()
		}
	}
	return "", fmt.Errorf("find two consecutive free ports on %s: %w", host, err)
}
