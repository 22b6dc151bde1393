package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/backup/archive"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/backuppb"
	"github.com/nimbara/nimbara/proto/replicationpb"
	"github.com/nimbara/nimbara/proto/restorepb"
)

const (
	topologyInterval = time.Second
	settingsInterval = time.Minute
	// backgroundCallTimeout bounds a call that no round waits for.
	backgroundCallTimeout = 20 * time.Second
	// sessionRetryDelay follows a failure of the destination.
	sessionRetryDelay = time.Second
	// behindLogInterval is the interval of the warnings while there is no new restore point.
	behindLogInterval = 10 * time.Second
	// The delay after a verification of the archive leaves nine tenths of the disk's time to the rounds.
	verificationDelayFactor = 9
	minVerificationDelay    = 30 * time.Second
)

var (
	errOtherCluster    = errors.New("the directory holds the continuous backup of another cluster")
	errMaxSizeExceeded = errors.New("the changes after the last restore point exceed --max-size")
)

// ContinuousOptions configures RunContinuous.
type ContinuousOptions struct {
	// Directory must be empty or new, or hold a backup of the same cluster.
	Directory    string
	AuthorityPEM []byte
	// Limits has gc.trash_retention as its Retention if that is zero.
	Limits archive.Limits
	// Coordinators and DumpCoordinators need role admin. The second has its own connections, so that no cut waits
	// behind a dump.
	Coordinators, DumpCoordinators *router.Router
	Logger                         *slog.Logger
}

// continuousBackup is the state of RunContinuous that outlasts a failure of the destination.
type continuousBackup struct {
	ContinuousOptions
	// cluster is nil until a coordinator has answered.
	cluster atomic.Pointer[clusterView]
	// trashRetention is a time.Duration, and 0 while it is unknown.
	trashRetention atomic.Int64
	// unreportedPoint has the newest restore point that the cluster has yet to learn of.
	unreportedPoint chan *backuppb.Checkpoint
	// archivedPositions has those of the groups while the rounds fail.
	archivedPositions atomic.Pointer[[]*replicationpb.ViewPosition]
	lock              *os.File
	foundDamage       chan archive.Damage
	// awaitsConsistentCut is set by a lack of space. The archive then ends at its last restore point, and nothing is
	// appended until the cluster can give another.
	awaitsConsistentCut bool
	// dumpRetryDelay is 0 after a complete dump. No dump starts before nextDumpAt.
	dumpRetryDelay time.Duration
	nextDumpAt     time.Time

	logMutex sync.Mutex
	// lastPointAt is the start of the process before the first restore point.
	lastPointAt, lastWarningAt time.Time
	isCurrent                  bool
}

// clusterView is the result of one poll of the coordinators. Its maps are keyed by coordinator name.
type clusterView struct {
	groupCount int
	// leaders is indexed by group, and has "" for one without a leader.
	leaders   []string
	addresses map[string]string
	// connections omits the coordinators that do not answer.
	connections map[string]grpc.ClientConnInterface
}

// listCutters returns the coordinators, of which the first is asked for a cut. The control leader is usually in
// the central zone, where the round trips to the others are shortest. After failed rounds, they take turns.
func (view *clusterView) listCutters(failedRoundCount int) []string {
	names := slices.Sorted(maps.Keys(view.connections))
	if len(names) == 0 {
		return nil
	}
	firstIndex := (max(slices.Index(names, view.leaders[ids.ControlGroup]), 0) + failedRoundCount) % len(names)
	return slices.Concat(names[firstIndex:], names[:firstIndex])
}

// leadsAnyGroup reports whether the last poll has found the coordinator name reachable and leading.
func (backup *continuousBackup) leadsAnyGroup(name string) bool {
	view := backup.cluster.Load()
	return view.connections[name] != nil && slices.Contains(view.leaders, name)
}

// RunContinuous adds a restore point to the archive in options.Directory every few seconds, until ctx ends, which
// returns nil. It retries after every failure of the cluster or the destination.
func RunContinuous(ctx context.Context, options ContinuousOptions) error {
	backup := &continuousBackup{
		ContinuousOptions: options, unreportedPoint: make(chan *backuppb.Checkpoint, 1), lastPointAt: time.Now(),
		foundDamage: make(chan archive.Damage),
	}
	if err := backup.lockDirectory(); err != nil {
		return err
	}
	defer func() { backup.lock.Close() }()
	if _, err := backup.readArchiveEnd(); err != nil {
		return err
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.Go(func() { poll.RunNowAndAtEachTick(ctx, topologyInterval, func() { backup.pollCoordinators(ctx) }) })
	tasks.Go(func() { poll.RunNowAndAtEachTick(ctx, settingsInterval, func() { backup.fetchTrashRetention(ctx) }) })
	tasks.Go(func() { poll.RunAtEachTick(ctx, topologyInterval, func() { backup.reportPositions(ctx) }) })
	tasks.Go(func() { backup.reportPoints(ctx) })
	tasks.Go(func() { backup.verifyArchive(ctx) })
	for backup.cluster.Load() == nil && ctx.Err() == nil {
		_ = poll.SleepFor(ctx, topologyInterval/20) // The loop checks ctx.
	}
	for ctx.Err() == nil {
		err := backup.runSession(ctx)
		if errors.Is(err, errOtherCluster) || errors.Is(err, errDestinationLocked) {
			return err
		}
		if ctx.Err() == nil {
			backup.logFailure(err)
		}
		backup.awaitsConsistentCut = backup.awaitsConsistentCut || isLackOfSpace(err)
		_ = poll.SleepFor(ctx, sessionRetryDelay) // The loop checks ctx.
	}
	return nil
}

func isLackOfSpace(err error) bool {
	return errors.Is(err, errMaxSizeExceeded) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// lockDirectory also recreates a directory or a lock that has been removed.
func (backup *continuousBackup) lockDirectory() error {
	if backup.lock != nil && checkLock(backup.lock) == nil {
		return nil
	}
	lock, err := lockDestination(backup.Directory, func(name string) bool {
		return archive.IsArchiveFile(name) || isDumpFile(name) || name == manifestFileName
	})
	if err != nil {
		return err
	}
	if backup.lock != nil {
		backup.lock.Close()
	}
	backup.lock = lock
	return nil
}

func (backup *continuousBackup) readArchiveEnd() (archive.End, error) {
	end, err := archive.ReadEnd(backup.Directory)
	if last, digest := end.Checkpoint, digestAuthority(backup.AuthorityPEM); last != nil && last.AuthorityDigest != digest {
		return end, fmt.Errorf("%w: %s has authority %.12s, expected %.12s", errOtherCluster, backup.Directory, last.AuthorityDigest, digest)
	}
	return end, err
}

// verifyArchive repeatedly reads the files on which the newest restore points depend.
func (backup *continuousBackup) verifyArchive(ctx context.Context) {
	for ctx.Err() == nil {
		startedAt := time.Now()
		damage, err := archive.FindDamage(ctx, backup.Directory)
		delay := max(minVerificationDelay, verificationDelayFactor*time.Since(startedAt))
		if err != nil {
			backup.Logger.Debug("the archive could not be verified", "error", err)
		} else if len(damage.Causes) > 0 {
			select {
			case backup.foundDamage <- damage:
			case <-ctx.Done():
			}
		}
		_ = poll.SleepFor(ctx, delay) // The loop checks ctx.
	}
}

func (backup *continuousBackup) pollCoordinators(ctx context.Context) {
	pollContext, cancel := context.WithTimeout(ctx, archive.MaxPointInterval)
	defer cancel()
	topology, err := backup.Coordinators.GetTopology(pollContext)
	if err != nil {
		if ctx.Err() == nil {
			backup.logFailure(err)
		}
		return
	}
	view := &clusterView{
		groupCount: len(topology.Leaders), leaders: topology.Leaders,
		addresses: map[string]string{}, connections: map[string]grpc.ClientConnInterface{},
	}
	for _, coordinator := range topology.Coordinators {
		view.addresses[coordinator.Name] = coordinator.Address
		connection, err := backup.Coordinators.GetConnection(pollContext, coordinator.Name)
		if err == nil && coordinator.State != router.StateUnreachable {
			view.connections[coordinator.Name] = connection
		}
	}
	backup.cluster.Store(view)
}

// fetchTrashRetention keeps the previous value after a failure.
func (backup *continuousBackup) fetchTrashRetention(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, backgroundCallTimeout)
	defer cancel()
	if values, err := admin.New(backup.Coordinators).FetchSettings(ctx); err == nil {
		backup.trashRetention.Store(int64(max(settings.GCTrashRetention.Get(values), minExpiredBackupAge)))
	}
}

// getLimits keeps by default exactly the restore points that a restore accepts without AcceptsExpiredBackup.
func (backup *continuousBackup) getLimits() archive.Limits {
	limits := backup.Limits
	if limits.Retention == 0 {
		limits.Retention = time.Duration(backup.trashRetention.Load())
	}
	return limits
}

// recordPoint follows each durable restore point.
func (backup *continuousBackup) recordPoint(point *backuppb.Checkpoint) {
	select {
	case <-backup.unreportedPoint:
	default:
	}
	backup.unreportedPoint <- point
	backup.logMutex.Lock()
	defer backup.logMutex.Unlock()
	backup.lastPointAt = time.Now()
	if !backup.isCurrent {
		backup.Logger.Info("the backup is current", "restore_point", archive.FormatTime(archive.GetWallTime(point)))
	}
	backup.isCurrent = true
}

func (backup *continuousBackup) reportPoints(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case point := <-backup.unreportedPoint:
			if point.FeatureVersion < feature.Version4 {
				continue
			}
			callContext, cancel := context.WithTimeout(ctx, backgroundCallTimeout)
			_, err := CallReconciliation(callContext, backup.Coordinators, ids.ControlGroup,
				restorepb.ReconciliationClient.RecordRestorePoint, &restorepb.RecordRestorePointRequest{ControlTime: point.ControlTime})
			cancel()
			if err != nil && ctx.Err() == nil {
				backup.Logger.Warn("the cluster has not recorded a restore point", "error", err)
			}
		}
	}
}

// reportPositions lets a recovery override compare the remaining replicas with the archive.
func (backup *continuousBackup) reportPositions(ctx context.Context) {
	positions := backup.archivedPositions.Load()
	if positions == nil || len(*positions) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, minCallTimeout)
	defer cancel()
	request := &replicationpb.GetReplicationStatusRequest{ArchivedPositions: *positions}
	var calls sync.WaitGroup
	for _, connection := range backup.cluster.Load().connections {
		calls.Go(func() {
			_, _ = replicationpb.NewCoordinatorAdminClient(connection).GetReplicationStatus(ctx, request) // The next tick repeats it.
		})
	}
	calls.Wait()
}

// logFailure logs only a failure that has kept the backup from its target.
func (backup *continuousBackup) logFailure(cause error) {
	backup.Logger.Debug("the backup has failed to add a restore point", "cause", cause)
	backup.logMutex.Lock()
	defer backup.logMutex.Unlock()
	delay := time.Since(backup.lastPointAt)
	if delay < archive.MaxPointInterval || time.Since(backup.lastWarningAt) < behindLogInterval {
		return
	}
	backup.lastWarningAt = time.Now()
	backup.isCurrent = false
	backup.Logger.Warn("the backup is behind", "without_restore_point", delay.Round(time.Second), "cause", cause)
}
