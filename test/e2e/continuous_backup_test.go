package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/backup"
	"github.com/nimbara/nimbara/internal/operator/backup/archive"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/internal/replication"
)

var (
	backupFaultDuration = flag.Duration("backup.duration", 2*time.Minute, "the duration of the faults of BenchmarkContinuousBackup")
	backupFaultSeed     = flag.Uint64("backup.seed", 1, "the seed of those faults")
)

const backupNodeCount = 49

// backedUpCluster has production's shard count, a continuous backup and running writers.
type backedUpCluster struct {
	*devtest.Cluster
	t           testing.TB
	directory   string
	process     *exec.Cmd
	log         *os.File
	writers     []*sequentialWriter
	stopWriters func()
}

func startBackedUpCluster(t testing.TB, writerCount int, stepInterval time.Duration) *backedUpCluster {
	shape := devtest.NewShape(backupNodeCount)
	shape.ShardCount = replication.DefaultShardCount
	cluster := &backedUpCluster{
		Cluster: devtest.Start(t, shape, map[string]string{"gc.trash_retention": "1h"}), t: t, directory: filepath.Join(t.TempDir(), "backup"),
	}
	var err error
	cluster.log, err = os.Create(filepath.Join(t.TempDir(), "backup.log"))
	testcheck.RequireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	for index := range writerCount {
		writer := &sequentialWriter{index: index}
		cluster.writers = append(cluster.writers, writer)
		tasks.Go(func() { writer.run(ctx, cluster.Client, stepInterval) })
	}
	cluster.stopWriters = func() {
		cancel()
		tasks.Wait()
	}
	cluster.startBackup()
	t.Cleanup(func() {
		cluster.stopWriters()
		cluster.killBackup()
		content, err := os.ReadFile(cluster.log.Name())
		t.Logf("the backup logged (%v):\n%s", err, content)
		cluster.log.Close()
	})
	return cluster
}

func (cluster *backedUpCluster) startBackup() {
	cluster.process = cluster.NewCommand(cluster.t, "nimbara", "admin", "backup", cluster.directory, "--continuous")
	cluster.process.Stderr = cluster.log
	testcheck.RequireNoError(cluster.t, cluster.process.Start())
}

func (cluster *backedUpCluster) killBackup() {
	_ = cluster.process.Process.Kill() // The end of the test may have killed it.
	_ = cluster.process.Wait()
}

// waitForRestorePoint waits until each writer has made progress, and then for a restore point, whose time it returns.
func (cluster *backedUpCluster) waitForRestorePoint(writers ...*sequentialWriter) (pointTime time.Time) {
	cluster.t.Helper()
	for _, writer := range writers {
		expectedCount := writer.acknowledgedCount.Load() + stepsPerDeletion
		devtest.WaitUntil(cluster.t, func(context.Context) error {
			if count := writer.acknowledgedCount.Load(); count < expectedCount {
				return fmt.Errorf("writer %d has completed %d steps, expected %d", writer.index, count, expectedCount)
			}
			return nil
		})
	}
	earliest := time.Now()
	devtest.WaitUntil(cluster.t, func(context.Context) error {
		if pointTime = cluster.getLastPointTime(); pointTime.Before(earliest) {
			return fmt.Errorf("the last restore point is of %s, expected one after %s", pointTime, earliest)
		}
		return nil
	})
	return pointTime
}

func (cluster *backedUpCluster) getLastPointTime() time.Time {
	listing, err := backup.ListRestorePoints(cluster.directory)
	if err != nil || len(listing.Spans) == 0 {
		return time.Time{}
	}
	return listing.Spans[len(listing.Spans)-1].Last
}

// restoreAndCheck replaces the coordinators, and requires the writers' state at pointTime.
func (cluster *backedUpCluster) restoreAndCheck(pointTime time.Time, arguments ...string) (objectCount int) {
	cluster.t.Helper()
	output := restoreCoordinatorsWith(cluster.t, cluster.Cluster, cluster.directory, arguments)
	if !strings.Contains(output, "restore point of "+archive.FormatTime(pointTime)) {
		cluster.t.Fatalf("the restore printed %q, expected the restore point of %s", output, archive.FormatTime(pointTime))
	}
	waitForBackupNodes(cluster.t, cluster.Cluster)
	return requireWritersState(cluster.t, cluster.Client, cluster.writers, pointTime)
}

func (cluster *backedUpCluster) killCoordinators() {
	testcheck.RequireNoError(cluster.t, cluster.Kill("coordinator-0", "coordinator-1", "coordinator-2"))
}

func TestContinuousBackupRestoresEachPointExactly(t *testing.T) {
	t.Parallel()
	cluster := startBackedUpCluster(t, 3, 20*time.Millisecond)
	earlyTime := cluster.waitForRestorePoint(cluster.writers...)
	cluster.WaitForStatus(t, "it shows the continuous backup", func(status admin.Status) bool {
		return status.Backup != nil && status.Backup.IsContinuous
	})
	output, err := cluster.NewCommand(t, "nimbara", "admin", "backup", cluster.directory, "--continuous").CombinedOutput()
	if err == nil || !strings.Contains(string(output), "another backup is writing") {
		t.Fatalf("a second backup printed %q and returned %v, expected a refusal", output, err)
	}
	cluster.killBackup()
	testcheck.RequireNoError(t, cluster.Kill("coordinator-1"))
	cluster.startBackup()
	cluster.waitForRestorePoint(cluster.writers...)

	cluster.killCoordinators()
	cluster.killBackup()
	cluster.stopWriters()
	objectCount := cluster.restoreAndCheck(cluster.getLastPointTime())

	cluster.startBackup()
	cluster.waitForRestorePoint()
	listing := decodeAdminOutput[archive.Listing](t, cluster.Cluster, "backup", cluster.directory, "--list")
	if !slices.ContainsFunc(listing.Spans, func(span archive.Span) bool { return span.FollowsRestore }) {
		t.Errorf("the restore points are %+v, expected some of the restored cluster", listing.Spans)
	}
	earlyObjectCount := cluster.restoreAndCheck(earlyTime, "--until", archive.FormatTime(earlyTime))
	if earlyObjectCount == 0 || earlyObjectCount >= objectCount {
		t.Errorf("the early point has %d objects and the last one %d, expected some and then more", earlyObjectCount, objectCount)
	}
}

// The files of a backup without its manifest and one dump are those that an interruption leaves.
func TestInterruptedFullBackupResumes(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.NewShape(backupNodeCount), nil)
	writer := &sequentialWriter{}
	executeSteps := func(count int) {
		for range count {
			begunAt := time.Now()
			testcheck.RequireNoError(t, writer.executeStep(t.Context(), cluster.Client, len(writer.steps)))
			writer.steps = append(writer.steps, stepTimes{begunAt, time.Now()})
		}
	}
	directory := filepath.Join(t.TempDir(), "backup")
	executeSteps(14)
	cluster.Run(t, "nimbara", "admin", "backup", directory)
	damagedDump, err := os.Stat(filepath.Join(directory, "shard-2.dump"))
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, errors.Join(
		os.Remove(filepath.Join(directory, "manifest.json")),
		os.Rename(filepath.Join(directory, "shard-1.dump"), filepath.Join(directory, "shard-1.dump~")),
		os.Truncate(filepath.Join(directory, "shard-2.dump"), damagedDump.Size()-1),
	))
	executeSteps(20)
	manifest := decodeAdminOutput[backup.Manifest](t, cluster, "backup", directory)
	if expected := len(manifest.Dumps) - 2; manifest.ResumedGroupCount != expected {
		t.Errorf("the backup kept %d groups, expected %d", manifest.ResumedGroupCount, expected)
	}
	restoreCoordinators(t, cluster, directory)
	waitForBackupNodes(t, cluster)
	requireWritersState(t, cluster.Client, []*sequentialWriter{writer}, time.Now())
}

func waitForBackupNodes(t testing.TB, cluster *devtest.Cluster) {
	t.Helper()
	cluster.WaitForStatus(t, "all nodes are online", func(status admin.Status) bool {
		return status.Nodes[fleet.StateOnline] == backupNodeCount && status.UnreportedNodes == 0
	})
}

// injectFault returns after the fault has ended.
func (cluster *backedUpCluster) injectFault(random *rand.Rand) {
	name := fmt.Sprint("coordinator-", random.IntN(3))
	outage := time.Duration(random.IntN(6000)) * time.Millisecond
	kind := random.IntN(5)
	cluster.t.Logf("%s: fault %d of %s for %s", archive.FormatTime(time.Now()), kind, name, outage)
	switch kind {
	case 0:
		testcheck.RequireNoError(cluster.t, cluster.Kill(name))
		time.Sleep(outage)
		testcheck.RequireNoError(cluster.t, cluster.Start(name))
	case 1:
		testcheck.RequireNoError(cluster.t, cluster.Pause(name))
		time.Sleep(outage)
		testcheck.RequireNoError(cluster.t, cluster.Resume(name))
	case 2:
		testcheck.RequireNoError(cluster.t, cluster.Terminate(name))
		testcheck.RequireNoError(cluster.t, cluster.Start(name))
	case 3:
		cluster.killBackup()
		time.Sleep(outage / 2)
		cluster.startBackup()
	default:
		testcheck.RequireNoError(cluster.t, cluster.process.Process.Signal(syscall.SIGSTOP))
		time.Sleep(outage / 2)
		testcheck.RequireNoError(cluster.t, cluster.process.Process.Signal(syscall.SIGCONT))
	}
}

// BenchmarkContinuousBackup injects random faults under load, and then loses all coordinators. It reports the age
// of the newest restore point at its worst, and at that loss.
func BenchmarkContinuousBackup(b *testing.B) {
	cluster := startBackedUpCluster(b, 8, 0)
	cluster.waitForRestorePoint(cluster.writers...)
	var worstAge time.Duration
	var sampler sync.WaitGroup
	samplerContext, stopSampler := context.WithCancel(b.Context())
	defer stopSampler()
	sampler.Go(func() {
		for ; samplerContext.Err() == nil; time.Sleep(100 * time.Millisecond) {
			sampledAt := time.Now()
			worstAge = max(worstAge, sampledAt.Sub(cluster.getLastPointTime()))
		}
	})
	random := rand.New(rand.NewPCG(*backupFaultSeed, 0))
	faultCount := 0
	for end := time.Now().Add(*backupFaultDuration); time.Now().Before(end); faultCount++ {
		cluster.Run(b, "nimbara", "admin", "coordinator", "wait")
		time.Sleep(time.Duration(2000+random.IntN(3000)) * time.Millisecond)
		cluster.injectFault(random)
	}
	lostAt := time.Now()
	cluster.killCoordinators()
	stopSampler()
	sampler.Wait()
	cluster.killBackup()
	cluster.stopWriters()
	pointTime := cluster.getLastPointTime()
	b.ReportMetric(float64(cluster.restoreAndCheck(pointTime)), "objects")
	b.ReportMetric(float64(faultCount), "faults")
	b.ReportMetric(worstAge.Seconds(), "worst-age-s")
	b.ReportMetric(lostAt.Sub(pointTime).Seconds(), "lost-s")
}
