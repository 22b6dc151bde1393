// Package devtest starts clusters of real processes for tests.
package devtest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/lab/links"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

const (
	// BinaryVariable names a directory of prebuilt programs, such as race builds.
	// Without it, each test binary builds the programs once.
	BinaryVariable = "NIMBARA_TEST_BINARIES"
	// WaitTimeout allows for a loaded machine with 2 cores.
	WaitTimeout  = 3 * time.Minute
	pollInterval = 200 * time.Millisecond
	// coresPerCluster bounds the clusters of each pool that run at once across all test binaries.
	coresPerCluster = 4
)

// Cluster is a running cluster with an operator's and a customer's connection.
type Cluster struct {
	*devcluster.Cluster
	*devcluster.Clients
	Client *client.Client
	// Options restarts the cluster when passed to devcluster.Up.
	Options devcluster.Options
	// Links has the link of each node of a cluster from StartWithLinks.
	Links *links.Emulator
}

var (
	temporaryDirectory       string
	createTemporaryDirectory = sync.OnceValue(func() (err error) {
		temporaryDirectory, err = os.MkdirTemp("", "nimbara-bin-")
		return err
	})
	buildBinaries = sync.OnceValue(func() error {
		command := exec.Command("go", "build", "-o", temporaryDirectory+"/", "github.com/nimbara/nimbara/cmd/...")
		command.Env = append(os.Environ(), "CGO_ENABLED=0")
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("build the programs: %w\n%s", err, output)
		}
		return nil
	})
)

// RunMain is the TestMain of a package that calls Start. It removes the built programs.
func RunMain(m *testing.M) {
	exitCode := m.Run()
	_ = os.RemoveAll(temporaryDirectory) // A leftover temporary directory does not fail the tests.
	os.Exit(exitCode)
}

// GetTemporaryDirectory returns a directory that all tests of the package share, until RunMain removes it.
func GetTemporaryDirectory(t testing.TB) string {
	t.Helper()
	testcheck.RequireNoError(t, createTemporaryDirectory())
	return temporaryDirectory
}

// GetBinaryDirectory returns the directory of the three programs.
func GetBinaryDirectory(t testing.TB) string {
	t.Helper()
	if directory := os.Getenv(BinaryVariable); directory != "" {
		return directory
	}
	directory := GetTemporaryDirectory(t)
	testcheck.RequireNoError(t, buildBinaries())
	return directory
}

// NewShape returns the default shape with nodeCount nodes and 4 shards.
func NewShape(nodeCount int) devcluster.Shape {
	shape := devcluster.DefaultShape
	shape.NodeCount = nodeCount
	shape.ShardCount = 4
	return shape
}

// Start returns a new cluster that stops with the test. It skips the test under
// -short, and waits while the machine runs its share of clusters. After a failure it
// logs the end of each service's log; a panic or data race in any process fails the test.
func Start(t testing.TB, shape devcluster.Shape, settings map[string]string) *Cluster {
	t.Helper()
	return StartWithLinks(t, shape, settings, links.Config{})
}

// StartWithLinks is Start with every node behind an emulated link.
func StartWithLinks(t testing.TB, shape devcluster.Shape, settings map[string]string, config links.Config) *Cluster {
	t.Helper()
	options := devcluster.Options{
		Launch:    Reserve(t),
		Directory: filepath.Join(t.TempDir(), "cluster"),
		Shape:     shape,
		Settings:  settings,
	}
	emulator := links.New(config)
	t.Cleanup(func() { testcheck.RequireNoError(t, emulator.Close()) })
	if config.IsEnabled() {
		options.AddNodeProxy = emulator.AddLink
	}
	started, err := devcluster.Up(t.Context(), options)
	testcheck.RequireNoError(t, err)
	cluster := &Cluster{Cluster: started, Options: options, Links: emulator}
	t.Cleanup(func() {
		testcheck.RequireNoError(t, cluster.Down())
		cluster.checkLogs(t)
		testcheck.RequireNoError(t, started.Close())
	})
	cluster.Clients, err = cluster.Connect()
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { testcheck.RequireNoError(t, cluster.Clients.Close()) })
	cluster.Client, err = cluster.NewClient()
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { testcheck.RequireNoError(t, cluster.Client.Close()) })
	return cluster
}

// Reserve is the first step of Start, for a test that starts its cluster by other means.
func Reserve(t testing.TB) devcluster.Launch {
	t.Helper()
	return reserveSlot(t, "cluster")
}

// ReserveSmall is Reserve for a cluster with a few nodes and no traffic. It uses about a tenth of a core,
// so such clusters have their own slots.
func ReserveSmall(t testing.TB) devcluster.Launch {
	t.Helper()
	return reserveSlot(t, "small")
}

// reserveSlot locks one of the slots of poolName until the end of the test.
func reserveSlot(t testing.TB, poolName string) devcluster.Launch {
	t.Helper()
	if testing.Short() {
		t.Skip("starts real processes")
	}
	launch := devcluster.Launch{BinaryDirectory: GetBinaryDirectory(t)}
	testcheck.RequireNoError(t, poll.WaitUntil(t.Context(), pollInterval, func() (err error) {
		for slot := range max(1, runtime.NumCPU()/coresPerCluster) {
			path := filepath.Join(os.TempDir(), fmt.Sprintf("nimbara-test-%d-%s-%d.lock", os.Getuid(), poolName, slot))
			lock, openError := os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
			testcheck.RequireNoError(t, openError)
			if err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
				t.Cleanup(func() { testcheck.RequireNoError(t, lock.Close()) })
				return nil
			}
			testcheck.RequireNoError(t, lock.Close())
		}
		return err
	}))
	return launch
}

func (cluster *Cluster) checkLogs(t testing.TB) {
	processes, err := cluster.ListProcesses()
	testcheck.RequireNoError(t, err)
	for _, process := range processes {
		content, err := os.ReadFile(cluster.GetLogPath(process.Name))
		testcheck.RequireNoError(t, err)
		for _, marker := range []string{"\npanic: ", "\nfatal error: ", "\nWARNING: DATA RACE"} {
			if _, report, found := strings.Cut("\n"+string(content), marker); found {
				t.Errorf("%s reported%s%.4000s", process.Name, marker, report)
			}
		}
		if t.Failed() && process.Role != devcluster.RoleNode {
			t.Logf("end of the log of %s:\n%s", process.Name, cluster.ReadLogTail(process.Name, 15))
		}
	}
}

// WaitUntil ends the test with the last error of check unless it passes within WaitTimeout.
func WaitUntil(t testing.TB, check func(ctx context.Context) error) {
	t.Helper()
	testcheck.WaitForSuccess(t, WaitTimeout, pollInterval, check)
}

// WaitForStatus returns the first complete status that matches.
func (cluster *Cluster) WaitForStatus(
	t testing.TB, description string, matches func(admin.Status) bool,
) (status admin.Status) {
	t.Helper()
	WaitUntil(t, func(ctx context.Context) (err error) {
		if status, err = cluster.Admin.GetStatus(ctx); err == nil && (!status.IsComplete() || !matches(status)) {
			err = fmt.Errorf("expected %s; nodes %v, segments %+v, repair %+v, alerts %v",
				description, status.Nodes, status.Segments, status.Repair, status.Alerts)
		}
		return err
	})
	return status
}

// NewCommand returns a command for one of the three programs, with the cluster's environment.
func (cluster *Cluster) NewCommand(t testing.TB, program string, arguments ...string) *exec.Cmd {
	t.Helper()
	variables, err := cluster.ListEnvironment()
	testcheck.RequireNoError(t, err)
	command := exec.CommandContext(t.Context(), filepath.Join(GetBinaryDirectory(t), program), arguments...)
	command.Env = append(os.Environ(), variables...)
	return command
}

// Run returns the standard output of a program, and ends the test if it fails.
func (cluster *Cluster) Run(t testing.TB, program string, arguments ...string) []byte {
	t.Helper()
	command := cluster.NewCommand(t, program, arguments...)
	var standardError strings.Builder
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%s %s: %v\n%s", program, strings.Join(arguments, " "), err, standardError.String())
	}
	return output
}

// WaitForCoordinatorLog waits until the last 10,000 lines of a coordinator's log contain fragment.
func (cluster *Cluster) WaitForCoordinatorLog(t testing.TB, fragment string) {
	t.Helper()
	WaitUntil(t, func(context.Context) error {
		for index := range cluster.Options.CoordinatorCount {
			if strings.Contains(cluster.ReadLogTail(fmt.Sprint("coordinator-", index), 10_000), fragment) {
				return nil
			}
		}
		return fmt.Errorf("no coordinator has logged %q", fragment)
	})
}
