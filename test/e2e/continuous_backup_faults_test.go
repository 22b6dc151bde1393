package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/backup"
	"github.com/nimbara/nimbara/internal/operator/backup/archive"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	faultyBackupBucket  = "faulty-backup"
	faultyBackupMaxSize = 1 << 20
)

// faultyBackup runs a continuous backup in this process, with faults in its calls.
type faultyBackup struct {
	t                  *testing.T
	cluster            *devtest.Cluster
	directory, logPath string
	// blockedAddress is that of a coordinator that the backup cannot reach.
	blockedAddress atomic.Pointer[string]
	// fetchDelay is a time.Duration that each call of ReadChanges waits.
	fetchDelay atomic.Int64
	// hidesFirstShard removes the marks of group 1 from each cut.
	hidesFirstShard atomic.Bool
	// clockLead is a time.Duration by which the coordinators' replies are ahead of the backup's clock.
	clockLead    atomic.Int64
	coordinators *router.Router
	stop         func()
}

func startFaultyBackup(t *testing.T, cluster *devtest.Cluster) *faultyBackup {
	run := &faultyBackup{t: t, cluster: cluster, directory: filepath.Join(t.TempDir(), "archive"), logPath: filepath.Join(t.TempDir(), "log")}
	run.start()
	t.Cleanup(func() { run.stop() })
	run.waitForRestorePoint()
	return run
}

func (run *faultyBackup) interceptCall(
	ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	if address := run.blockedAddress.Load(); address != nil && strings.HasSuffix(connection.Target(), *address) {
		return status.Error(codes.Unavailable, "the link is down")
	}
	if method == replicationpb.CoordinatorAdmin_ReadChanges_FullMethodName {
		_ = poll.SleepFor(ctx, time.Duration(run.fetchDelay.Load())) // The call reports the end of ctx.
	}
	err := invoke(ctx, method, request, reply, connection, options...)
	switch reply := reply.(type) {
	case *replicationpb.TakeCutResponse:
		reply.WallTime += run.clockLead.Load()
		for _, answer := range reply.Marks {
			answer.Marks = slices.DeleteFunc(answer.Marks, func(mark *replicationpb.CutMark) bool {
				return run.hidesFirstShard.Load() && mark.Group == 1
			})
		}
	case *controlpb.GatewayList:
		reply.WallUnixNanos += run.clockLead.Load()
	}
	return err
}

func (run *faultyBackup) start() {
	routerConfig, err := run.cluster.Config.GetRouterConfig()
	testcheck.RequireNoError(run.t, err)
	routerConfig.DialOptions = []grpc.DialOption{grpc.WithChainUnaryInterceptor(run.interceptCall)}
	coordinators, routerError := router.New(routerConfig)
	log, logError := os.Create(run.logPath)
	testcheck.RequireNoError(run.t, errors.Join(routerError, logError))
	run.coordinators = coordinators
	ctx, cancel := context.WithCancel(run.t.Context())
	var process errgroup.Group
	process.Go(func() error {
		return backup.RunContinuous(ctx, backup.ContinuousOptions{
			Directory: run.directory, AuthorityPEM: run.cluster.Config.AuthorityPEM,
			Limits:       archive.Limits{MaxSize: faultyBackupMaxSize, Retention: time.Minute},
			Coordinators: coordinators, DumpCoordinators: coordinators,
			Logger: slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelDebug})),
		})
	})
	run.stop = sync.OnceFunc(func() {
		cancel()
		testcheck.RequireNoError(run.t, errors.Join(process.Wait(), coordinators.Close(), log.Close()))
	})
}

func (run *faultyBackup) waitForRestorePoint() time.Time {
	run.t.Helper()
	return (&backedUpCluster{t: run.t, directory: run.directory}).waitForRestorePoint()
}

func (run *faultyBackup) waitForLog(fragment string) {
	run.t.Helper()
	devtest.WaitUntil(run.t, func(context.Context) error {
		if log, err := os.ReadFile(run.logPath); !bytes.Contains(log, []byte(fragment)) {
			return fmt.Errorf("the log is %q (%w), expected %q", log, err, fragment)
		}
		return nil
	})
}

// requireBoundedSize changes several times faultyBackupMaxSize in rows that stay few.
func (run *faultyBackup) requireBoundedSize() {
	run.t.Helper()
	var writes errgroup.Group
	for writer := range 16 {
		writes.Go(func() (err error) {
			key := fmt.Sprint(writer, strings.Repeat("k", 1000))
			for index := 0; index < 250 && err == nil; index++ {
				_, err = run.cluster.Client.Put(run.t.Context(), faultyBackupBucket, key, bytes.NewReader(nil), 0, client.PutOptions{})
			}
			return err
		})
	}
	testcheck.RequireNoError(run.t, writes.Wait())
	if run.blockedAddress.Load() == nil {
		run.waitForRestorePoint()
	}
	devtest.WaitUntil(run.t, func(context.Context) error {
		listing, err := archive.List(run.directory)
		if err == nil && listing.SizeBytes > faultyBackupMaxSize {
			err = fmt.Errorf("the archive has %d bytes, expected at most %d", listing.SizeBytes, faultyBackupMaxSize)
		}
		return err
	})
}

func (run *faultyBackup) requireRestorablePoint() {
	run.t.Helper()
	pointTime := run.waitForRestorePoint()
	run.stop()
	point, err := archive.Load(run.t.Context(), run.directory, archive.LoadOptions{TemporaryDirectory: run.t.TempDir()})
	testcheck.RequireNoError(run.t, err)
	defer point.Close()
	if actual := archive.GetWallTime(point.Checkpoint); actual.Before(pointTime) {
		run.t.Errorf("the newest whole restore point is of %s, expected %s or later", actual, pointTime)
	}
}

func (run *faultyBackup) checkUnreachableLeader() {
	topology, err := run.cluster.Router.GetTopology(run.t.Context())
	testcheck.RequireNoError(run.t, err)
	var blocked router.Coordinator
	for _, coordinator := range topology.Coordinators {
		if isLeader := coordinator.LeadsControl || coordinator.ShardsLed > 0; isLeader && (blocked.Name == "" || coordinator.ShardsLed < blocked.ShardsLed) {
			blocked = coordinator
		}
	}
	run.blockedAddress.Store(&blocked.Address)
	run.requireBoundedSize()
	run.blockedAddress.Store(nil)
	run.requireRestorablePoint()
}

func (run *faultyBackup) checkLeaderlessShard() {
	wholeTime := run.waitForRestorePoint()
	run.hidesFirstShard.Store(true)
	run.waitForLog("group shard-0 has no confirmed leader")
	run.stop()
	run.start() // The shard's position and time are in the archive.
	restartedAt := time.Now()
	options := archive.LoadOptions{AcceptsPartialPoint: true, TemporaryDirectory: run.t.TempDir()}
	devtest.WaitUntil(run.t, func(ctx context.Context) error {
		point, err := archive.Load(ctx, run.directory, options)
		if err != nil {
			return err
		}
		defer point.Close()
		checkpoint := point.Checkpoint
		hasShardTime := time.Duration(checkpoint.TimeOffsets[1]).Abs() < time.Hour &&
			checkpoint.CompleteUntil >= wholeTime.Add(-time.Second).UnixNano() && checkpoint.CompleteUntil < restartedAt.UnixNano()
		if archive.GetWallTime(checkpoint).Before(restartedAt) || !slices.Equal(checkpoint.LaggingGroups, []uint32{1}) || !hasShardTime {
			return fmt.Errorf("the newest point is {%v}, expected one after %s in which group 1 lags", checkpoint, restartedAt)
		}
		return nil
	})
	run.hidesFirstShard.Store(false)
	run.requireRestorablePoint()
}

func (run *faultyBackup) checkSlowRounds() {
	run.fetchDelay.Store(int64(1900 * time.Millisecond))
	run.requireBoundedSize()
	run.requireRestorablePoint()
}

func (run *faultyBackup) checkRemovedDirectory() {
	testcheck.RequireNoError(run.t, os.Rename(run.directory, run.directory+".moved"))
	run.waitForRestorePoint()
	output, err := run.cluster.NewCommand(run.t, "nimbara", "admin", "backup", run.directory, "--continuous").CombinedOutput()
	if err == nil || !strings.Contains(string(output), "another backup is writing") {
		run.t.Errorf("a second backup printed %q and returned %v, expected a refusal", output, err)
	}
}

func (run *faultyBackup) checkFlippedBit() {
	run.stop()
	paths, err := filepath.Glob(filepath.Join(run.directory, "*.0.*.dump"))
	testcheck.RequireNoError(run.t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		testcheck.RequireNoError(run.t, err)
		content[len(content)/2] ^= 1
		testcheck.RequireNoError(run.t, os.WriteFile(path, content, 0o600))
	}
	run.start()
	run.waitForLog("a file of the archive is damaged")
	run.requireRestorablePoint()
}

func (run *faultyBackup) checkCoordinatorsClock() {
	earliest := time.Now().Add(time.Hour)
	run.clockLead.Store(int64(time.Hour))
	options := backup.CreateOptions{Directory: run.t.TempDir(), AuthorityPEM: run.cluster.Config.AuthorityPEM}
	if manifest, err := backup.Create(run.t.Context(), run.coordinators, options); err != nil || manifest.CreatedAt.Before(earliest) {
		run.t.Errorf("the full backup is of %s (%v), expected the coordinators' time after %s", manifest.CreatedAt, err, earliest)
	}
	devtest.WaitUntil(run.t, func(context.Context) error {
		if pointTime := run.waitForRestorePoint(); pointTime.Before(earliest) {
			return fmt.Errorf("the last restore point is of %s, expected the coordinators' time after %s", pointTime, earliest)
		}
		return nil
	})
}

func (run *faultyBackup) checkSupersededCluster() {
	run.stop()
	end, err := archive.ReadEnd(run.directory)
	testcheck.RequireNoError(run.t, err)
	writer, err := archive.OpenWriter(run.directory, end.Checkpoint)
	testcheck.RequireNoError(run.t, err)
	end.Checkpoint.Incarnation = new(uint64(time.Now().Unix()))
	testcheck.RequireNoError(run.t, errors.Join(writer.AppendCheckpoint(end.Checkpoint, archive.Limits{}), writer.Close()))
	run.start()
	run.waitForLog("in the archive has superseded")
	run.stop()
	if later, err := archive.ReadEnd(run.directory); err != nil || later.Checkpoint.WallTime != end.Checkpoint.WallTime {
		run.t.Errorf("the archive ends with {%v} (%v), expected no checkpoint of the superseded cluster", later.Checkpoint, err)
	}
}

func TestContinuousBackupOutlastsFaults(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.NewShape(42), map[string]string{"upload.commit_timeout": "5s"})
	_, err := cluster.Client.CreateBucket(t.Context(), faultyBackupBucket)
	testcheck.RequireNoError(t, err)
	for _, test := range []struct {
		name  string
		check func(*faultyBackup)
	}{
		{"RemovedDirectory", (*faultyBackup).checkRemovedDirectory},
		{"FlippedBit", (*faultyBackup).checkFlippedBit},
		{"CoordinatorsClock", (*faultyBackup).checkCoordinatorsClock},
		{"SupersededCluster", (*faultyBackup).checkSupersededCluster},
		{"LeaderlessShard", (*faultyBackup).checkLeaderlessShard},
		{"UnreachableLeader", (*faultyBackup).checkUnreachableLeader},
		{"SlowRounds", (*faultyBackup).checkSlowRounds},
	} {
		t.Run(test.name, func(t *testing.T) { test.check(startFaultyBackup(t, cluster)) }) //nolint:paralleltest // They share the cluster's writes.
	}
}

func TestRestoreToAnEarlierPointKeepsLaterRevocations(t *testing.T) {
	t.Parallel()
	cluster := operatedCluster{Cluster: devtest.Start(t, devtest.NewShape(42), nil), t: t}
	_, err := cluster.Client.CreateBucket(t.Context(), faultyBackupBucket)
	testcheck.RequireNoError(t, err)
	run := startFaultyBackup(t, cluster.Cluster)
	earlyTime := run.waitForRestorePoint()
	accessKey := cluster.GetCredentials().AccessKey
	cluster.requireSuccess("key revoke " + accessKey)
	run.waitForRestorePoint()
	run.stop()

	output := restoreCoordinatorsWith(t, cluster.Cluster, run.directory, []string{"--until", archive.FormatTime(earlyTime)})
	if !strings.Contains(output, accessKey) {
		t.Errorf("the restore printed %q, expected the key %s", output, accessKey)
	}
	devtest.WaitUntil(t, func(ctx context.Context) error {
		if _, err := cluster.Client.GetBucket(ctx, faultyBackupBucket); !errors.Is(err, client.ErrUnauthenticated) {
			return fmt.Errorf("the revoked key got %w, expected %w", err, client.ErrUnauthenticated)
		}
		return nil
	})
}
