package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/backup/archive"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/storage"
	"github.com/nimbara/nimbara/proto/replicationpb"
)

// resumeCallTimeout bounds one page of changes. After it, the affected groups are downloaded again.
const resumeCallTimeout = 30 * time.Second

// earlierDumps advances the complete dumps of an interrupted backup to a later snapshot, by the rows that have changed.
type earlierDumps struct {
	directory string
	overlay   *archive.Overlay
	// states has the snapshot's state of each group whose changes are all in overlay.
	states       map[ids.GroupID]*replicationpb.AppliedState
	mergePermits *semaphore.Weighted
}

// fetchChangesOfEarlierDumps omits the groups whose dump or changes are unavailable. The caller must close the overlay.
func fetchChangesOfEarlierDumps(
	ctx context.Context, directory string, snapshot *replication.ClusterSnapshot, leaderNames []string,
	connections map[string]grpc.ClientConnInterface,
) (*earlierDumps, error) {
	overlay, err := archive.NewOverlay(directory, len(leaderNames))
	if err != nil {
		return nil, err
	}
	dumps := &earlierDumps{
		directory: directory, overlay: overlay, states: map[ids.GroupID]*replicationpb.AppliedState{},
		mergePermits: semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0))),
	}
	var ranges []replication.ChangeRange
	for group := range ids.GroupID(len(leaderNames)) {
		state := snapshot.GetState(group)
		_ = dumps.readDump(group, func(rows *storage.DumpReader) error { // The group is downloaded instead.
			position := replication.NewViewPosition(rows.Header.Group, rows.Header.State)
			isAncestor := state != nil && position.Group == uint32(group) && replication.IsSameHistory(position, state)
			if isAncestor && connections[leaderNames[group]] != nil {
				ranges = append(ranges, replication.ChangeRange{After: position, ThroughIndex: state.Index, Source: leaderNames[group]})
			}
			return nil
		})
	}
	fetcher := replication.ChangeFetcher{Coordinators: connections, Timeout: resumeCallTimeout}
	fetcher.Store = func(group ids.GroupID, rows []byte) error {
		overlay.AddRows(group, rows)
		return nil
	}
	_, _ = fetcher.FetchChanges(ctx, ranges) // The positions show which ranges are complete.
	for _, fetched := range ranges {
		if group := ids.GroupID(fetched.After.Group); fetched.After.Index == fetched.ThroughIndex {
			dumps.states[group] = snapshot.GetState(group)
		}
	}
	if err := overlay.Seal(); err != nil {
		return nil, errors.Join(err, overlay.Close())
	}
	return dumps, nil
}

func (dumps *earlierDumps) readDump(group ids.GroupID, read func(*storage.DumpReader) error) error {
	file, err := os.Open(getDumpPath(dumps.directory, group))
	if err != nil {
		return err
	}
	defer file.Close()
	rows, err := storage.NewDumpReader(file)
	if err != nil {
		return err
	}
	return read(rows)
}

// advanceDump writes the dump that the snapshot has of group to destination.
func (dumps *earlierDumps) advanceDump(ctx context.Context, group ids.GroupID, destination io.Writer) (replication.DumpInfo, error) {
	state := dumps.states[group]
	if state == nil {
		return replication.DumpInfo{}, fmt.Errorf("group %s has no earlier dump to advance", group)
	}
	if err := dumps.mergePermits.Acquire(ctx, 1); err != nil {
		return replication.DumpInfo{}, err
	}
	defer dumps.mergePermits.Release(1)
	merged := openPipe(func(pipe io.Writer) error {
		return dumps.readDump(group, func(base *storage.DumpReader) error {
			return dumps.overlay.MergeDump(io.MultiWriter(destination, pipe), group, state, base)
		})
	})
	defer merged.Close()
	return replication.ReadDump(merged, nil)
}
