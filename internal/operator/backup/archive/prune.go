package archive

import (
	"cmp"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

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

// GetSegmentSize returns the size of the changes after which a Writer starts a new segment.
func (limits Limits) GetSegmentSize() int64 {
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
	files, summaries, err := readSummaries(directory)
	if err != nil {
		return 0, err
	}
	size = sumSizes(files.listFiles())
	lastCheckpoint := findLastCheckpoint(summaries)
	summaries = slices.DeleteFunc(summaries, func(summary pointsSummary) bool { return summary.lastPoint.Checkpoint == nil })
	slices.SortFunc(summaries, func(left, right pointsSummary) int {
		return files.getOrder(left.lastPoint.Checkpoint).compare(files.getOrder(right.lastPoint.Checkpoint))
	})
	newestIndex, newest, err := files.findNewestWholePoint(summaries)
	if err != nil || newest == nil {
		return size, err
	}
	firstIndex := 0
	for firstIndex < newestIndex && limits.isExpired(summaries[firstIndex].lastPoint.Checkpoint, newest) &&
		limits.isExpired(summaries[firstIndex+1].firstPoint.Checkpoint, newest) {
		firstIndex++
	}
	if firstIndex == 0 && !limits.IsExceededBy(size) {
		return size, nil
	}
	neededRanges := files.listNeededRanges(summaries, lastCheckpoint)
	remaining := files.listFiles()
	for ; firstIndex <= newestIndex; firstIndex++ {
		remaining, err = removeUnneededFiles(remaining, summaries[:firstIndex], neededRanges[firstIndex:])
		size = sumSizes(remaining)
		if err != nil || !limits.IsExceededBy(size) {
			break
		}
	}
	return size, err
}

// IsExceededBy reports whether size is above MaxSize.
func (limits Limits) IsExceededBy(size int64) bool {
	return limits.MaxSize != 0 && size > limits.MaxSize
}

// findNewestWholePoint returns nil if none of summaries, which are in ascending order, has a whole restore point.
func (files *inventory) findNewestWholePoint(summaries []pointsSummary) (index int, newest *backuppb.Checkpoint, err error) {
	for index, summary := range slices.Backward(summaries) {
		if files.hasFiles(summary.lastPoint) {
			return index, summary.lastPoint.Checkpoint, nil
		}
		err := scanCheckpoints(summary.file, firstCheckpointPosition, func(checkpoint storedCheckpoint) bool {
			if checkpoint.IsRestorePoint && files.hasFiles(checkpoint) {
				newest = checkpoint.Checkpoint
			}
			return true
		})
		if err = ignoreDamage(err); err != nil || newest != nil {
			return index, newest, err
		}
	}
	return 0, nil, nil
}

// listNeededRanges returns the offsets that the restore points of each summary need, followed by those that a Writer
// needs to continue after lastCheckpoint.
func (files *inventory) listNeededRanges(summaries []pointsSummary, lastCheckpoint storedCheckpoint) (ranges []offsetRange) {
	findStart := func(checkpoint storedCheckpoint, otherDumps ...storedFile) int64 {
		dumps, _ := files.selectDumps(checkpoint)
		return findFirstOffset(slices.Concat(dumps, otherDumps), checkpoint.segmentOffset)
	}
	for _, summary := range summaries {
		ranges = append(ranges, offsetRange{findStart(summary.firstPoint), summary.lastPoint.ChangesEnd})
	}
	return append(ranges, offsetRange{findStart(lastCheckpoint, files.partialDumps...), math.MaxInt64})
}

// removeUnneededFiles removes the checkpoints of discarded, and the files outside neededRanges. files has the
// checkpoints first, so that an interrupted removal leaves none without its files.
func removeUnneededFiles(files []storedFile, discarded []pointsSummary, neededRanges []offsetRange) (remaining []storedFile, err error) {
	isDiscarded := map[string]bool{}
	for _, summary := range discarded {
		isDiscarded[summary.file.path] = true
	}
	neededRanges = mergeRanges(neededRanges)
	for _, file := range files {
		end := file.offset + 1
		if filepath.Ext(file.path) == changesSuffix {
			end = max(end, file.getEnd())
		}
		isNeeded := slices.ContainsFunc(neededRanges, func(needed offsetRange) bool { return file.offset < needed.end && needed.start < end })
		if isNeeded && !isDiscarded[file.path] {
			remaining = append(remaining, file)
		} else if err := os.Remove(file.path); err != nil {
			return files, err
		}
	}
	return remaining, nil
}

func mergeRanges(ranges []offsetRange) (merged []offsetRange) {
	compareStarts := func(left, right offsetRange) int { return cmp.Compare(left.start, right.start) }
	for _, added := range slices.SortedFunc(slices.Values(ranges), compareStarts) {
		if last := len(merged) - 1; last >= 0 && added.start <= merged[last].end {
			merged[last].end = max(merged[last].end, added.end)
		} else {
			merged = append(merged, added)
		}
	}
	return merged
}
