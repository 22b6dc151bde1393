package archive

import (
	"os"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/backuppb"
)

// A segment is a file of changes with its file of checkpoints, and the unit of removal.
const (
	maxSegmentSize     = 256 << 20
	maxSegmentDuration = time.Hour
	// minSegmentCount segments fit in either limit.
	minSegmentCount = 16
)

// Limits bounds an archive. A zero field is no limit.
type Limits struct {
	// Retention is measured back from the newest restore point, so a backup that has stalled removes nothing.
	Retention time.Duration
	// MaxSize takes precedence over Retention. The newest segment's restore points are kept regardless.
	MaxSize int64
}

func (limits Limits) getSegmentSize() int64 {
	if limits.MaxSize == 0 {
		return maxSegmentSize
	}
	return min(maxSegmentSize, limits.MaxSize/minSegmentCount)
}

// GetSegmentDuration returns the time after which a Writer starts a new segment.
func (limits Limits) GetSegmentDuration() time.Duration {
	if limits.Retention == 0 {
		return maxSegmentDuration
	}
	return min(maxSegmentDuration, limits.Retention/minSegmentCount)
}

// isExpired needs both clocks, so that a jump of either removes nothing.
func (limits Limits) isExpired(point, newest *backuppb.Checkpoint) bool {
	age := min(newest.WallTime-point.WallTime, newest.ControlTime-point.ControlTime)
	return limits.Retention != 0 && time.Duration(age) >= limits.Retention
}

// Prune removes the oldest restore points beyond limits, and the files that only they need. It returns the remaining
// size in bytes. The caller must exclude other writers.
func Prune(directory string, limits Limits) (size int64, err error) {
	files, err := readInventory(directory)
	if err != nil {
		return 0, err
	}
	for _, file := range files.listFiles() {
		size += file.size
	}
	newest, err := files.findNewestPoint()
	if err != nil || newest == nil {
		return size, err
	}
	for index := 1; index < len(files.points); index++ {
		checkpoints, err := readWholeCheckpoints(files.points[index])
		if err != nil {
			return size, err
		}
		firstIndex := slices.IndexFunc(checkpoints, files.isRestorable)
		if firstIndex < 0 {
			continue
		}
		oldest := checkpoints[firstIndex]
		if isTooLarge := limits.MaxSize != 0 && size > limits.MaxSize; !isTooLarge && !limits.isExpired(oldest, newest) {
			break
		}
		for _, file := range files.takeFilesBefore(index, oldest) {
			if err := os.Remove(file.path); err != nil {
				return size, err
			}
			size -= file.size
		}
		index = 0
	}
	return size, nil
}

func (files *inventory) findNewestPoint() (*backuppb.Checkpoint, error) {
	for _, file := range slices.Backward(files.points) {
		checkpoints, err := readWholeCheckpoints(file)
		if err != nil {
			return nil, err
		}
		for _, checkpoint := range slices.Backward(checkpoints) {
			if files.isRestorable(checkpoint) {
				return checkpoint, nil
			}
		}
	}
	return nil, nil
}

// takeFilesBefore removes from files those that neither oldest, which is in points[pointsIndex], nor any later
// restore point needs. The checkpoints are first, so that an interrupted removal leaves none without its files.
func (files *inventory) takeFilesBefore(pointsIndex int, oldest *backuppb.Checkpoint) (unneeded []storedFile) {
	takeWhile := func(list []storedFile, isUnneeded func(storedFile) bool) []storedFile {
		for len(list) > 0 && isUnneeded(list[0]) {
			unneeded = append(unneeded, list[0])
			list = list[1:]
		}
		return list
	}
	keptOffset := files.points[pointsIndex].offset
	files.points = takeWhile(files.points, func(file storedFile) bool { return file.offset < keptOffset })
	for group, kept := range files.selectDumps(oldest) {
		id := ids.GroupID(group)
		files.dumps[id] = takeWhile(files.dumps[id], func(file storedFile) bool { return file.offset < kept.offset })
		keptOffset = min(keptOffset, kept.offset)
	}
	files.changes = takeWhile(files.changes, func(file storedFile) bool { return file.getEnd() <= keptOffset })
	return unneeded
}
