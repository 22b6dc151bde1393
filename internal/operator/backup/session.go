package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/backup/archive"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/proto/backuppb"
	"github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// roundInterval leaves time for a failover and a repeated round within archive.MaxPointInterval.
	roundInterval = 2 * time.Second
	// A round with over busyRoundBytes of changes is followed by the next at once, before they overflow a coordinator's buffer.
	busyRoundBytes = 32 << 20
	// retryDelayDivisor is the part of the timeout after which a failed round is repeated.
	retryDelayDivisor = 8
	// The timeout of a round's calls doubles after each failureCountPerTimeout failed rounds, and halves after a
	// success. So a frozen coordinator costs minCallTimeout, and an overloaded cluster is still backed up.
	minCallTimeout         = 2 * time.Second
	maxCallTimeout         = 16 * time.Second
	failureCountPerTimeout = 4
	maxInspectionInterval  = time.Minute
)

var errBacklogTooLarge = errors.New("the buffered changes exceed the backlog limit")

// session is a continuous backup from the opening of its archive to the first failure of that. One goroutine
// alternates between rounds and the starts of dumps, so every dump precedes the later cuts.
type session struct {
	*continuousBackup
	writer    *archive.Writer
	cutter    *replication.Cutter
	clusterID uint64
	groups    []groupProgress
	// archivedIncarnation is the highest at the opening. The router refuses those below the ones that it has seen since.
	archivedIncarnation ids.Incarnation

	callTimeout      time.Duration
	failedRoundCount int
	// hasCaughtUp holds if the last round has fetched the changes of all groups.
	hasCaughtUp      bool
	nextInspectionAt time.Time
	// uninspectedBytes counts the changes and dumps since the last inspection.
	uninspectedBytes int64

	// runningDumps has the name of the coordinator that sends each.
	runningDumps  map[ids.GroupID]string
	finishedDumps chan dumpResult
	dumpTasks     sync.WaitGroup
}

// groupProgress is the part of a group that the archive has.
type groupProgress struct {
	// position is nil, and chainStart 0, without a chain.
	position   *replicationpb.ViewPosition
	chainStart int64
	// markTime is the replicated time of the last mark that the chain has reached, or 0. markWallTime is at most that of its cut.
	markTime, markWallTime int64
	// dump is the newest in the chain.
	dump archive.Dump
	// leader is that of the last round, or empty.
	leader string
}

func (group *groupProgress) endChain() { *group = groupProgress{leader: group.leader} }

// runSession never returns nil.
func (backup *continuousBackup) runSession(ctx context.Context) error {
	current, err := backup.openSession()
	if err != nil {
		return err
	}
	defer current.writer.Close()
	defer current.dumpTasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for err == nil {
		var nextRoundAt time.Time
		if nextRoundAt, err = current.runRound(ctx); err == nil {
			err = current.manageDumps(ctx, nextRoundAt)
		}
	}
	return err
}

func (backup *continuousBackup) openSession() (*session, error) {
	if err := backup.lockDirectory(); err != nil {
		return nil, err
	}
	end, err := backup.readArchiveEnd()
	if err == nil && backup.awaitsConsistentCut {
		if err = archive.RemoveTail(backup.Directory, end.RestorePoint); err == nil {
			end, err = backup.readArchiveEnd()
		}
	}
	if err != nil {
		return nil, err
	}
	last := end.Checkpoint
	groupCount := backup.cluster.Load().groupCount
	opened := &session{
		continuousBackup: backup, cutter: replication.NewCutter(groupCount), clusterID: last.GetClusterId(),
		groups: make([]groupProgress, groupCount), callTimeout: minCallTimeout, archivedIncarnation: end.Incarnation,
		runningDumps: map[ids.GroupID]string{}, finishedDumps: make(chan dumpResult, groupCount),
	}
	if last != nil {
		if len(last.ChainStarts) != groupCount {
			return nil, fmt.Errorf("%w: it has %d shards, expected %d", errOtherCluster, len(last.ChainStarts)-1, groupCount-1)
		}
		for group, chainStart := range last.ChainStarts {
			if chainStart != 0 {
				opened.groups[group] = groupProgress{position: archive.GetPosition(last, ids.GroupID(group)), chainStart: chainStart}
			}
			if chainStart != 0 && len(last.TimeOffsets) == groupCount && last.GetOldestWallTime() != 0 {
				opened.groups[group].markWallTime = last.GetOldestWallTime()
				opened.groups[group].markTime = last.ControlTime + last.TimeOffsets[group]
			}
		}
		// On a full disk, the removal of expired files must precede the first write.
		if err := opened.inspectArchive(); err != nil {
			return nil, err
		}
	}
	opened.writer, err = archive.OpenWriter(backup.Directory, last)
	return opened, err
}

// inspectArchive applies the limits, and forgets the dumps that a missing or truncated file has made unusable.
func (current *session) inspectArchive() error {
	limits := current.getLimits()
	current.nextInspectionAt = time.Now().Add(min(maxInspectionInterval, limits.GetSegmentDuration()))
	current.uninspectedBytes = 0
	size, err := archive.Prune(current.Directory, limits)
	if err != nil {
		return err
	}
	if limits.IsExceededBy(size) {
		// Fewer failures are a failover, for which no dump in progress is discarded.
		if current.failedRoundCount >= failureCountPerTimeout {
			return fmt.Errorf("%w: the archive has %d bytes, expected at most %d", errMaxSizeExceeded, size, limits.MaxSize)
		}
		current.Logger.Warn("the newest restore points alone exceed --max-size", "size_bytes", size, "max_size_bytes", limits.MaxSize)
	}
	dumps, err := archive.ListDumps(current.Directory)
	for group, dump := range dumps {
		current.groups[group].dump = dump
	}
	return err
}

// runRound returns an error only if the archive has failed.
func (current *session) runRound(ctx context.Context) (nextRoundAt time.Time, err error) {
	startedAt, startOffset := time.Now(), current.writer.GetEnd()
	failure, err := current.addCheckpoint(ctx)
	current.archivedPositions.Store(new(current.listArchivedPositions()))
	if err == nil && failure == nil && current.writer.GetEnd()-startOffset > busyRoundBytes {
		return time.Now(), nil
	}
	if err != nil || failure == nil {
		return startedAt.Add(roundInterval), err
	}
	if ctx.Err() == nil {
		current.logFailure(failure)
	}
	return time.Now().Add(current.callTimeout / retryDelayDivisor), nil
}

// addCheckpoint returns a failure unless it has added a restore point.
func (current *session) addCheckpoint(ctx context.Context) (failure, archiveError error) {
	cluster := current.cluster.Load()
	incarnation := current.Coordinators.GetIncarnation()
	cut := current.cutter.TakeCut(ctx, cluster.connections, cluster.listCutters(current.failedRoundCount), current.callTimeout)
	if err := current.checkIncarnation(incarnation, cut); err != nil {
		return err, nil
	}
	cutError := cut.CheckConsistent()
	if current.awaitsConsistentCut && cutError != nil {
		current.adaptCallTimeout(cutError)
		return cutError, nil
	}
	fetchError, err := current.appendChanges(ctx, cluster, cut)
	if err != nil {
		return nil, err
	}
	failure = cmp.Or(fetchError, cutError)
	current.hasCaughtUp = failure == nil
	current.awaitsConsistentCut = false
	current.adaptCallTimeout(failure)
	if failure == nil {
		failure = current.checkChains(cut)
	}
	checkpoint := current.newCheckpoint(cut, incarnation)
	checkpoint.IsRestorePoint = failure == nil
	if !checkpoint.IsRestorePoint {
		checkpoint.CompleteUntil = current.findOldestMarkWallTime()
	}
	if fetchError == nil {
		checkpoint.LaggingGroups = current.listLaggingGroups(cut)
	}
	if checkpoint.IsRestorable() {
		describeRestorePoint(checkpoint, cut, cluster)
	}
	if slices.Max(checkpoint.ChainStarts) != 0 && len(cut.Responders) > 0 {
		if err := current.storeCheckpoint(checkpoint); err != nil {
			return nil, err
		}
	}
	if failure == nil {
		current.recordPoint(checkpoint)
	}
	return failure, nil
}

// listArchivedPositions returns none after a complete round.
func (current *session) listArchivedPositions() (positions []*replicationpb.ViewPosition) {
	for _, group := range current.groups {
		if !current.hasCaughtUp && group.dump.Offset != 0 && group.position != nil {
			positions = append(positions, proto.CloneOf(group.position))
		}
	}
	return positions
}

// checkIncarnation returns nil if cut is of incarnation, which the router had before it, and the archive has no later history.
func (current *session) checkIncarnation(incarnation ids.Incarnation, cut replication.Cut) error {
	if later := current.Coordinators.GetIncarnation(); later != incarnation {
		return fmt.Errorf("the cluster incarnation has changed from %d to %d during a cut", incarnation, later)
	}
	control := cut.Marks[ids.ControlGroup]
	// The control group has the epoch of an override before the incarnation that follows it.
	incarnation = max(incarnation, ids.Incarnation(control.GetState().GetConfiguration().GetEpoch()))
	if incarnation < current.archivedIncarnation && len(cut.Responders) > 0 {
		return fmt.Errorf("the coordinators have cluster incarnation %d, which %d in the archive has superseded: "+
			"give the backup the addresses of the new ones, or a new directory if you have abandoned those", incarnation, current.archivedIncarnation)
	}
	return nil
}

func (current *session) storeCheckpoint(checkpoint *backuppb.Checkpoint) error {
	if err := cmp.Or(checkLock(current.lock), current.writer.CheckFiles()); err != nil {
		return err
	}
	limits := current.getLimits()
	if err := current.writer.AppendCheckpoint(checkpoint, limits); err != nil {
		return err
	}
	mayExceedMaxSize := limits.MaxSize != 0 && current.uninspectedBytes >= limits.GetSegmentSize()
	if time.Now().Before(current.nextInspectionAt) && !mayExceedMaxSize {
		return nil
	}
	return current.inspectArchive()
}

func (current *session) adaptCallTimeout(clusterError error) {
	if clusterError == nil {
		current.failedRoundCount = 0
		current.callTimeout = max(current.callTimeout/2, minCallTimeout)
		return
	}
	current.failedRoundCount++
	if current.failedRoundCount%failureCountPerTimeout == 0 {
		current.callTimeout = poll.DoubleDelay(current.callTimeout, 0, maxCallTimeout)
	}
}

// appendChanges advances each group that has a mark, also in an inconsistent cut, because the coordinators' buffers are
// limited. It ends the chains that cannot reach their marks.
func (current *session) appendChanges(ctx context.Context, cluster *clusterView, cut replication.Cut) (clusterError, archiveError error) {
	if control := cut.Marks[ids.ControlGroup]; control != nil && control.State.ClusterId != current.clusterID {
		if current.clusterID != 0 {
			current.Logger.Info("the cluster has been restored, so all groups are dumped again")
		}
		current.clusterID = control.State.ClusterId
		clear(current.groups)
	}
	var ranges []replication.ChangeRange
	for id, mark := range cut.Marks {
		group := &current.groups[id]
		group.leader = ""
		if mark == nil || mark.State.ClusterId != current.clusterID {
			continue
		}
		group.leader = cut.Leaders[id]
		if group.position != nil && replication.IsSameHistory(group.position, mark.State) && group.position.Index <= mark.State.Index {
			ranges = append(ranges, replication.ChangeRange{After: group.position, ThroughIndex: mark.State.Index, Source: group.leader})
		} else {
			group.endChain()
		}
	}
	fetcher := replication.ChangeFetcher{Coordinators: cluster.connections, Timeout: current.callTimeout, LeadsAnyGroup: current.leadsAnyGroup}
	remainingBytes := current.getBacklogLimit()
	fetcher.Store = func(group ids.GroupID, rows []byte) error {
		remainingBytes -= int64(len(rows))
		if remainingBytes < 0 {
			return errBacklogTooLarge
		}
		current.uninspectedBytes += int64(len(rows))
		archiveError = current.writer.AppendChanges(group, rows)
		return archiveError
	}
	lostGroups, clusterError := fetcher.FetchChanges(ctx, ranges)
	if errors.Is(clusterError, errBacklogTooLarge) {
		for _, requested := range ranges {
			if requested.After.Index < requested.ThroughIndex {
				lostGroups = append(lostGroups, ids.GroupID(requested.After.Group))
			}
		}
		clusterError = nil
	}
	for _, group := range lostGroups {
		current.groups[group].endChain()
	}
	for _, fetched := range ranges {
		if id := fetched.After.Group; current.groups[id].position != nil && fetched.After.Index == fetched.ThroughIndex {
			current.groups[id].markTime = cut.Marks[id].State.Time
			current.groups[id].markWallTime = cut.WallTime.UnixNano()
		}
	}
	if len(lostGroups) > 0 {
		current.Logger.Info("the next changes of some groups are too large for --max-size or no longer buffered, so they are dumped again",
			"group_count", len(lostGroups))
	}
	return clusterError, archiveError
}

// getBacklogLimit returns the bytes of changes that a round may append. The coordinators buffer more than a small
// archive holds, and new dumps are then the smaller way to catch up.
func (current *session) getBacklogLimit() int64 {
	switch {
	case current.awaitsConsistentCut:
		return current.getRenewalBytes()
	case !current.hasCaughtUp && current.Limits.MaxSize != 0:
		return max(current.getRenewalBytes(), current.Limits.MaxSize/2)
	default:
		return math.MaxInt64
	}
}

func (group *groupProgress) hasReached(mark *replicationpb.CutMark) bool {
	return group.dump.Offset != 0 && group.position.GetIndex() == mark.State.Index
}

// findOldestMarkWallTime returns 0 if no group has reached a mark.
func (current *session) findOldestMarkWallTime() (oldest int64) {
	for _, group := range current.groups {
		if group.markTime != 0 {
			oldest = min(cmp.Or(oldest, group.markWallTime), group.markWallTime)
		}
	}
	return oldest
}

// listLaggingGroups returns the shards without a mark, if nothing else keeps cut from being a restore point.
func (current *session) listLaggingGroups(cut replication.Cut) (laggingGroups []uint32) {
	for id, group := range current.groups {
		switch mark := cut.Marks[id]; {
		case mark == nil && ids.GroupID(id) != ids.ControlGroup && group.dump.Offset != 0 && group.markTime != 0:
			laggingGroups = append(laggingGroups, uint32(id))
		case mark == nil || !mark.IsExact || !group.hasReached(mark) || mark.State.ClusterId != current.clusterID:
			return nil
		}
	}
	return laggingGroups
}

// checkChains returns nil if each group has a dump, and the changes from that to its mark.
func (current *session) checkChains(cut replication.Cut) error {
	missingCount := 0
	for id, group := range current.groups {
		if !group.hasReached(cut.Marks[id]) {
			missingCount++
		}
	}
	if missingCount > 0 {
		return fmt.Errorf("%d of %d groups have yet to be dumped", missingCount, len(current.groups))
	}
	return nil
}

func (current *session) newCheckpoint(cut replication.Cut, incarnation ids.Incarnation) *backuppb.Checkpoint {
	checkpoint := &backuppb.Checkpoint{
		// Rounded up, so that no write in the cut begins after its stated time.
		WallTime:        cut.WallTime.Truncate(time.Millisecond).Add(time.Millisecond).UnixNano(),
		AuthorityDigest: digestAuthority(current.AuthorityPEM),
		ClusterId:       current.clusterID,
		Incarnation:     new(uint64(incarnation)),
		ControlTime:     current.groups[ids.ControlGroup].markTime,
	}
	for _, group := range current.groups {
		checkpoint.ChainStarts = append(checkpoint.ChainStarts, group.chainStart)
		checkpoint.RecoveryEpochs = append(checkpoint.RecoveryEpochs, group.position.GetRecoveryEpoch())
		checkpoint.TimeOffsets = append(checkpoint.TimeOffsets, group.markTime-checkpoint.ControlTime)
		checkpoint.Indexes = append(checkpoint.Indexes, group.position.GetIndex())
	}
	return checkpoint
}

func describeRestorePoint(checkpoint *backuppb.Checkpoint, cut replication.Cut, cluster *clusterView) {
	control := cut.Marks[ids.ControlGroup].State
	checkpoint.Addresses = cluster.addresses
	checkpoint.Membership = proto.CloneOf(control.Membership)
	checkpoint.Membership.Assignments = nil
	for _, mark := range cut.Marks {
		checkpoint.FeatureVersion = max(checkpoint.FeatureVersion, mark.GetState().GetFeatureVersion())
	}
}
