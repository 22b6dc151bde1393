package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
)

// Role is the kind of a process.
type Role string

// The roles, in start order.
const (
	RoleCoordinator Role = "coordinator"
	RoleWorker      Role = "worker"
	RoleGateway     Role = "gateway"
	RoleNode        Role = "node"
)

// exitTimeout bounds the wait for a killed process, which may be blocked in a disk write.
const exitTimeout = time.Minute

// Process is one row of processes.json.
type Process struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// PID is 0 while the process is stopped.
	PID           int    `json:"pid"`
	DataDirectory string `json:"data_dir"`
	Region        string `json:"region"`
	NodeID        string `json:"node_id"`
	// Zone is the data centre of a coordinator, worker or gateway, if the cluster has zones.
	Zone string `json:"zone,omitempty"`
	// GuestNames has the further nodes that the process of this node runs. They have IsGuest set and no PID.
	GuestNames []string `json:"guests,omitempty"`
	IsGuest    bool     `json:"is_guest,omitempty"`
	// Address is what clients dial to reach a coordinator, gateway or node.
	Address string `json:"address,omitempty"`
	// MetricsAddress serves /metrics, /ready and /debug/pprof. Nodes have none.
	MetricsAddress string `json:"metrics_address,omitempty"`
}

// GetLogPath returns the file that receives the output of the process name.
func (cluster *Cluster) GetLogPath(name string) string {
	return filepath.Join(cluster.Directory, "logs", name+".log")
}

// GetConfigPath returns the configuration file of a coordinator, worker or gateway.
func (cluster *Cluster) GetConfigPath(name string) string {
	return filepath.Join(cluster.Directory, name, clustersetup.ConfigFileName)
}

// lockLog opens and locks the log of the process name, and returns nil if that
// process is running. A process inherits the lock with its standard output, which
// proves that a recorded PID has not been reused.
func (cluster *Cluster) lockLog(name string) (*os.File, error) {
	log, err := os.OpenFile(cluster.GetLogPath(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(log.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = log.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, nil
		}
		return nil, fmt.Errorf("lock %s: %w", log.Name(), err)
	}
	return log, nil
}

// IsRunning reports whether the process name exists, paused or not.
func (cluster *Cluster) IsRunning(name string) (bool, error) {
	log, err := cluster.lockLog(name)
	if log == nil {
		return err == nil, err
	}
	// The explicit unlock also covers a copy of the descriptor in a concurrent fork.
	return false, errors.Join(syscall.Flock(int(log.Fd()), syscall.LOCK_UN), log.Close())
}

func (cluster *Cluster) getCommandLine(process *Process) []string {
	if cluster.getCustomCommandLine != nil {
		if commandLine := cluster.getCustomCommandLine(*process); commandLine != nil {
			return commandLine
		}
	}
	if process.Role == RoleNode {
		return []string{"nimbara-node", "run", "--data-dir", process.DataDirectory}
	}
	return []string{"nimbara", string(process.Role), "--config", cluster.GetConfigPath(process.Name)}
}

// startProcess does nothing if process is running or a guest.
func (cluster *Cluster) startProcess(process *Process, commandLine []string) error {
	if process.IsGuest {
		return nil
	}
	log, err := cluster.lockLog(process.Name)
	if log == nil {
		return err
	}
	defer log.Close()
	command := exec.Command(cluster.GetProgramPath(commandLine[0]), commandLine[1:]...)
	command.Dir = cluster.Directory
	command.Stdout = log
	command.Stderr = log
	command.ExtraFiles = []*os.File{cluster.portLock}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if !cluster.isDetached {
		command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", process.Name, err)
	}
	process.PID = command.Process.Pid
	// Waiting on every child would hold a thread each. reapProcess collects them instead.
	return command.Process.Release()
}

func (cluster *Cluster) signalProcess(process *Process, signal syscall.Signal) error {
	isRunning, err := cluster.IsRunning(process.Name)
	if err != nil || !isRunning || process.PID == 0 {
		return err
	}
	if err := syscall.Kill(process.PID, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("send %s to %s (pid %d): %w", signal, process.Name, process.PID, err)
	}
	return nil
}

// reapProcess waits until process has exited.
func (cluster *Cluster) reapProcess(process *Process) error {
	ctx, cancel := context.WithTimeout(context.Background(), exitTimeout)
	defer cancel()
	err := poll.WaitUntil(ctx, 2*time.Millisecond, func() error {
		isRunning, err := cluster.IsRunning(process.Name)
		if isRunning {
			return fmt.Errorf("%s (pid %d) is still running", process.Name, process.PID)
		}
		return err
	})
	if err != nil {
		return err
	}
	if process.PID != 0 {
		// ECHILD means that another invocation started the process.
		_, _ = syscall.Wait4(process.PID, nil, 0, nil)
	}
	process.PID = 0
	return nil
}

// ReadLogTail returns the last lineCount lines that the process name wrote.
func (cluster *Cluster) ReadLogTail(name string, lineCount int) string {
	content, err := os.ReadFile(cluster.GetLogPath(name))
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}
