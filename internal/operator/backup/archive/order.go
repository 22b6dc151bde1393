package archive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/replication/storage"
	"github.com/nimbara/nimbara/proto/backuppb"
)

// pointOrder is the position of a restore point in the life of a cluster. A later history supersedes all points of an
// earlier one. Within a history, no group's epoch or index decreases from one cut to the next, so their sums order
// the cuts. wallTime only separates points that have the same rows.
type pointOrder struct {
	incarnation        ids.Incarnation
	epochSum, indexSum uint64
	wallTime           int64
}

func (order pointOrder) compare(other pointOrder) int {
	return cmp.Or(cmp.Compare(order.incarnation, other.incarnation), cmp.Compare(order.epochSum, other.epochSum),
		cmp.Compare(order.indexSum, other.indexSum), cmp.Compare(order.wallTime, other.wallTime))
}

func (order pointOrder) getTime() time.Time { return time.Unix(0, order.wallTime).UTC() }

func (files *inventory) getOrder(point *backuppb.Checkpoint) pointOrder {
	incarnation, isKnown := files.getIncarnation(point)
	if !isKnown { // The point cannot be restored. Its incarnation began before it, and counts Unix seconds.
		incarnation = incarnation.GetNext(GetWallTime(point))
	}
	order := pointOrder{incarnation: incarnation, wallTime: point.WallTime}
	for group, index := range point.Indexes {
		order.epochSum += point.RecoveryEpochs[group]
		order.indexSum += index
	}
	return order
}

// getIncarnation returns a lower bound unless isKnown. The epoch of an override is from the same sequence as the
// incarnation that follows it.
func (files *inventory) getIncarnation(checkpoint *backuppb.Checkpoint) (incarnation ids.Incarnation, isKnown bool) {
	incarnation = ids.Incarnation(slices.Max(checkpoint.RecoveryEpochs))
	recorded := checkpoint.Incarnation
	if recorded == nil {
		recorded = cmp.Or(files.findPrecedingIncarnation(checkpoint), files.findIncarnation(checkpoint.ClusterId))
	}
	if recorded == nil {
		return incarnation, false
	}
	return max(incarnation, ids.Incarnation(*recorded)), true
}

// findPrecedingIncarnation returns the last one that is recorded for the cluster of checkpoint before it, or nil.
func (files *inventory) findPrecedingIncarnation(checkpoint *backuppb.Checkpoint) *uint64 {
	for _, preceding := range slices.Backward(files.listIncarnationRecords()) {
		if preceding.ClusterId == checkpoint.ClusterId && preceding.ChangesEnd <= checkpoint.ChangesEnd {
			return preceding.Incarnation
		}
	}
	return nil
}

// readIncarnationRecords returns the last checkpoint of each file in which that has an incarnation.
func (files *inventory) readIncarnationRecords() (checkpoints []*backuppb.Checkpoint) {
	for _, file := range files.points {
		summary, _ := readSummary(file) // The callers read the same files, and report the error.
		if last := summary.lastCheckpoint.Checkpoint; last != nil && last.Incarnation != nil {
			checkpoints = append(checkpoints, last)
		}
	}
	return checkpoints
}

// findIncarnation returns that in the first intact control dump of clusterID, or nil.
func (files *inventory) findIncarnation(clusterID uint64) *uint64 {
	incarnation, isCached := files.incarnations[clusterID]
	if isCached {
		return incarnation
	}
	for _, dump := range files.dumps[ids.ControlGroup] {
		if incarnation = readIncarnation(dump, clusterID); incarnation != nil {
			break
		}
	}
	files.incarnations[clusterID] = incarnation
	return incarnation
}

// readIncarnation returns nil if dump is damaged or of another cluster.
func readIncarnation(dump storedFile, clusterID uint64) (incarnation *uint64) {
	_ = readDump(dump, func(rows *storage.DumpReader) error { // A restore reports the damage.
		if rows.Header.State.ClusterId != clusterID {
			return nil
		}
		store := kv.NewMemory()
		for rows.Next() {
			if bytes.HasPrefix(rows.Key(), []byte{byte(control.TagIncarnation)}) {
				store.Set(bytes.Clone(rows.Key()), bytes.Clone(rows.Value()))
			}
		}
		state := control.NewState()
		err := cmp.Or(rows.GetError(), state.Load(store))
		if err == nil {
			incarnation = new(uint64(state.GetAnnouncedIncarnation()))
		}
		return err
	})
	return incarnation
}

// listedPoint summarizes a checkpoint, of which a week has a gigabyte.
type listedPoint struct {
	pointOrder
	clusterID, controlEpoch, controlIndex uint64
	// file and filePosition locate the checkpoint.
	file         *storedFile
	filePosition int64
	hasFiles     bool
}

// hasSameControlLog reports whether no restore or override of the control group separates the points.
func (point listedPoint) hasSameControlLog(other listedPoint) bool {
	return point.clusterID == other.clusterID && point.controlEpoch == other.controlEpoch
}

// compareControlStates also orders the checkpoints that are no restore points, whose other groups may lack positions.
func compareControlStates(left, right listedPoint) int {
	return cmp.Or(cmp.Compare(left.incarnation, right.incarnation), cmp.Compare(left.controlEpoch, right.controlEpoch),
		cmp.Compare(left.controlIndex, right.controlIndex))
}

func (point listedPoint) readCheckpoint() (checkpoint storedCheckpoint, err error) {
	err = scanCheckpoints(*point.file, point.filePosition, func(found storedCheckpoint) bool {
		checkpoint = found
		return false
	})
	if err == nil && checkpoint.GetWallTime() != point.wallTime {
		err = fmt.Errorf("%s has changed at byte %d while it was read", point.file.path, point.filePosition)
	}
	return checkpoint, err
}

// pointList describes all checkpoints of an archive.
type pointList struct {
	// points is in ascending order.
	points []listedPoint
	// partialPoints has those with their files, in ascending order.
	partialPoints []listedPoint
	// controlStates has every checkpoint with a chain of the control group, which needs no cut to be consistent.
	controlStates []listedPoint
	damagedFiles  []damagedFile
	// checkpointEnds has the end of the last checkpoint of each segment, keyed by the offset of that.
	checkpointEnds map[int64]int64
}

type damagedFile struct {
	offset int64
	cause  error
}

func (files *inventory) listPoints() (pointList, error) {
	list := pointList{checkpointEnds: map[int64]int64{}}
	for _, file := range files.points {
		err := scanCheckpoints(file, firstCheckpointPosition, func(checkpoint storedCheckpoint) bool {
			list.checkpointEnds[file.offset] = checkpoint.ChangesEnd
			point := listedPoint{
				pointOrder: files.getOrder(checkpoint.Checkpoint), clusterID: checkpoint.ClusterId,
				controlEpoch: checkpoint.RecoveryEpochs[ids.ControlGroup], controlIndex: checkpoint.Indexes[ids.ControlGroup],
				file: &file, filePosition: checkpoint.filePosition, hasFiles: checkpoint.IsRestorable() && files.hasFiles(checkpoint),
			}
			if checkpoint.IsRestorePoint {
				list.points = append(list.points, point)
			} else if point.hasFiles {
				list.partialPoints = append(list.partialPoints, point)
			}
			if checkpoint.ChainStarts[ids.ControlGroup] != 0 {
				list.controlStates = append(list.controlStates, point)
			}
			return true
		})
		if errors.Is(err, errDamagedFrame) {
			list.damagedFiles = append(list.damagedFiles, damagedFile{file.offset, err})
		} else if err != nil && !errors.Is(err, os.ErrNotExist) { // A running backup removes the oldest files.
			return pointList{}, err
		}
	}
	slices.SortFunc(list.points, comparePoints)
	slices.SortFunc(list.partialPoints, comparePoints)
	return list, nil
}

func comparePoints(left, right listedPoint) int { return left.compare(right.pointOrder) }
