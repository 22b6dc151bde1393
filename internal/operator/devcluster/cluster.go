// Package devcluster runs a whole cluster on loopback, each coordinator, worker,
// gateway and node as its own process. All of its state is in one directory, so
// separate invocations can control the same cluster.
package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/nimbara/nimbara/internal/base/atomicfile"
	"github.com/nimbara/nimbara/internal/base/localport"
)

const (
	processesFileName = "processes.json"
	stateFileName     = "cluster.json"
)

// ErrNoCluster is returned by Open for a directory that Up has not completed.
var ErrNoCluster = errors.New("the directory holds no cluster")

// Cluster is a handle on a local cluster. Its methods are safe for concurrent use,
// also across processes.
type Cluster struct {
	// Directory is absolute.
	Directory string

	state                state
	binaryDirectory      string
	isDetached           bool
	negotiatesVersion    bool
	getCustomCommandLine func(Process) []string
	portLock             *os.File
}

// state is the content of cluster.json, which is written last during creation.
type state struct {
	Ports     localport.Range `json:"ports"`
	AccessKey string          `json:"access_key"`
	SecretKey string          `json:"secret_key"`
}

// Launch says how a handle starts processes.
type Launch struct {
	// BinaryDirectory holds nimbara and nimbara-node. The default is the directory
	// of the running program.
	BinaryDirectory string
	// Detach lets the processes outlive the calling process.
	Detach bool
	// GetCommandLine, if set, replaces the command line of each process for which it returns one. Its
	// first word is a program in BinaryDirectory or an absolute path, and it runs in the cluster's directory.
	GetCommandLine func(Process) []string
}

// Open returns a handle on the existing cluster in directory.
func Open(directory string, launch Launch) (*Cluster, error) {
	cluster, err := newHandle(directory, launch)
	if err != nil {
		return nil, err
	}
	err = cluster.readJSON(stateFileName, &cluster.state)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s: %w", directory, ErrNoCluster)
	}
	if err == nil {
		err = cluster.state.Ports.Retain(cluster.portLock)
	}
	if err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

func newHandle(directory string, launch Launch) (*Cluster, error) {
	if launch.BinaryDirectory == "" {
		executable, err := os.Executable()
		if err != nil {
			return nil, err
		}
		launch.BinaryDirectory = filepath.Dir(executable)
	}
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	// Processes run in directory, where a relative path would have another meaning.
	if launch.BinaryDirectory, err = filepath.Abs(launch.BinaryDirectory); err != nil {
		return nil, err
	}
	portLock, err := localport.OpenLockFile()
	if err != nil {
		return nil, err
	}
	return &Cluster{
		Directory: directory, binaryDirectory: launch.BinaryDirectory, isDetached: launch.Detach,
		getCustomCommandLine: launch.GetCommandLine, portLock: portLock,
	}, nil
}

// Close releases the handle. It does not stop the processes.
func (cluster *Cluster) Close() error { return cluster.portLock.Close() }

// ListProcesses returns the processes that have one of roles, or all for no role.
func (cluster *Cluster) ListProcesses(roles ...Role) ([]Process, error) {
	var processes []Process
	err := cluster.readJSON(processesFileName, &processes)
	return slices.DeleteFunc(processes, func(process Process) bool {
		return len(roles) > 0 && !slices.Contains(roles, process.Role)
	}), err
}

// ListNames returns the names of the processes that match.
func (cluster *Cluster) ListNames(matches func(Process) bool) ([]string, error) {
	processes, err := cluster.ListProcesses()
	var names []string
	for _, process := range processes {
		if matches(process) {
			names = append(names, process.Name)
		}
	}
	return names, err
}

// ListRegion returns the names of the nodes in region.
func (cluster *Cluster) ListRegion(region string) ([]string, error) {
	names, err := cluster.ListNames(func(process Process) bool { return process.Region == region })
	if err == nil && len(names) == 0 {
		err = fmt.Errorf("region %q has no node, expected a name such as region-0", region)
	}
	return names, err
}

// Start starts those of the named processes that are stopped. It does not wait
// until they serve.
func (cluster *Cluster) Start(names ...string) error {
	return cluster.updateProcesses(names, func(process *Process) error {
		return cluster.startProcess(process, cluster.getCommandLine(process))
	})
}

// StartWith starts the stopped process name with another command line, whose first
// word is a program in the binary directory.
func (cluster *Cluster) StartWith(name string, commandLine ...string) error {
	return cluster.updateProcesses([]string{name}, func(process *Process) error {
		return cluster.startProcess(process, commandLine)
	})
}

// Kill sends SIGKILL to the named processes and waits until they have exited.
func (cluster *Cluster) Kill(names ...string) error {
	return cluster.updateProcesses(names, cluster.newSignalStep(syscall.SIGKILL), cluster.reapProcess)
}

// Terminate sends SIGTERM to the named processes and waits until they have exited.
func (cluster *Cluster) Terminate(names ...string) error {
	return cluster.updateProcesses(names,
		cluster.newSignalStep(syscall.SIGTERM), cluster.newSignalStep(syscall.SIGCONT), cluster.reapProcess)
}

// Pause sends SIGSTOP to the named processes.
func (cluster *Cluster) Pause(names ...string) error {
	return cluster.updateProcesses(names, cluster.newSignalStep(syscall.SIGSTOP))
}

// Resume sends SIGCONT to the named processes.
func (cluster *Cluster) Resume(names ...string) error {
	return cluster.updateProcesses(names, cluster.newSignalStep(syscall.SIGCONT))
}

// Signal sends signal to those of the named processes that are running.
func (cluster *Cluster) Signal(signal syscall.Signal, names ...string) error {
	return cluster.updateProcesses(names, cluster.newSignalStep(signal))
}

// Down kills every process and keeps the data. Every process recovers from SIGKILL.
func (cluster *Cluster) Down() error {
	names, err := cluster.ListNames(func(Process) bool { return true })
	if err != nil {
		return err
	}
	return cluster.Kill(names...)
}

func (cluster *Cluster) newSignalStep(signal syscall.Signal) func(*Process) error {
	return func(process *Process) error { return cluster.signalProcess(process, signal) }
}

// updateProcesses runs each step on all named processes in turn, under the
// directory's lock, and records the result. An unknown name changes nothing.
func (cluster *Cluster) updateProcesses(names []string, steps ...func(*Process) error) error {
	directory, err := os.Open(cluster.Directory)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", cluster.Directory, err)
	}
	processes, err := cluster.ListProcesses()
	if err != nil {
		return err
	}
	indexes := make(map[string]int, len(processes))
	for index, process := range processes {
		indexes[process.Name] = index
	}
	for _, name := range names {
		if _, found := indexes[name]; !found {
			return fmt.Errorf("unknown process %q: %s lists the names",
				name, filepath.Join(cluster.Directory, processesFileName))
		}
	}
	for _, step := range steps {
		for _, name := range names {
			err = errors.Join(err, step(&processes[indexes[name]]))
		}
	}
	return errors.Join(err, cluster.writeJSON(processesFileName, processes))
}

func (cluster *Cluster) readJSON(fileName string, target any) error {
	path := filepath.Join(cluster.Directory, fileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, target); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}

func (cluster *Cluster) writeJSON(fileName string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(cluster.Directory, fileName), append(content, '\n'))
}

// GetProgramPath returns the file from which the cluster runs program, such as "nimbara".
func (cluster *Cluster) GetProgramPath(program string) string {
	if filepath.IsAbs(program) {
		return program
	}
	return filepath.Join(cluster.binaryDirectory, program)
}
