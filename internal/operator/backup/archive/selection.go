package archive

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

const unorderedTimesCause = "because a clock was wrong or a superseded cluster kept running"

// ErrNoRestorePoint reports an archive from which nothing can be restored.
var ErrNoRestorePoint = errors.New("the continuous backup has no whole restore point")

// selectPoint returns the index of the newest whole point of the newest history, or of the last one up to until
// unless that is zero.
func (list pointList) selectPoint(until time.Time) (int, error) {
	var wholeIndexes []int
	for index, point := range list.points {
		if point.hasFiles {
			wholeIndexes = append(wholeIndexes, index)
		}
	}
	if len(wholeIndexes) == 0 {
		return 0, ErrNoRestorePoint
	}
	if !until.IsZero() {
		return list.selectByTime(wholeIndexes, until)
	}
	index := wholeIndexes[len(wholeIndexes)-1]
	if selected, newest := list.points[index], list.points[len(list.points)-1]; selected.incarnation < newest.incarnation {
		return 0, fmt.Errorf("cluster incarnation %d has no whole restore point: pass --until %s to restore the superseded incarnation %d",
			newest.incarnation, FormatTime(selected.getTime()), selected.incarnation)
	}
	return index, nil
}

// selectByTime considers the last point up to until in each run of ascending times. There are several only if the times
// contradict the order, and then a wrong clock can have dated a later state before until.
func (list pointList) selectByTime(wholeIndexes []int, until time.Time) (int, error) {
	var candidates, nearCandidates []int
	var laterTime time.Time
	for _, index := range slices.Backward(wholeIndexes) {
		point := list.points[index]
		pointTime := point.getTime()
		if pointTime.Equal(until) {
			return index, nil
		}
		if pointTime.Before(until) && (laterTime.After(until) || laterTime.Before(pointTime)) {
			candidates = append(candidates, index)
			if until.Sub(pointTime) <= MaxPointInterval && point.incarnation == list.points[candidates[0]].incarnation {
				nearCandidates = append(nearCandidates, index)
			}
		}
		laterTime = pointTime
	}
	newestIndex := wholeIndexes[len(wholeIndexes)-1]
	switch {
	case len(nearCandidates) == 1:
		return nearCandidates[0], nil
	case len(candidates) == 1 && candidates[0] != newestIndex:
		return candidates[0], nil
	case len(candidates) <= 1:
		return 0, fmt.Errorf("%s is outside the backup, whose restore points are from %s to %s", FormatTime(until),
			FormatTime(list.points[wholeIndexes[0]].getTime()), FormatTime(list.points[newestIndex].getTime()))
	}
	var times []string
	for _, index := range slices.Backward(candidates) {
		times = append(times, FormatTime(list.points[index].getTime()))
	}
	return 0, fmt.Errorf("several restore points precede %s, %s: pass the exact time of one. From the oldest state to the newest, they are %s",
		FormatTime(until), unorderedTimesCause, strings.Join(times, ", "))
}

// describeSkippedPoints returns warnings about the damage that may hide a better result of selectPoint than index.
func (files *inventory) describeSkippedPoints(list pointList, index int, until time.Time) (warnings []string) {
	var skipped []listedPoint
	laterOffset := int64(-1)
	for _, point := range list.points[index+1:] {
		if point.hasFiles {
			laterOffset = point.file.offset
			break
		}
		if until.IsZero() || !point.getTime().After(until) {
			skipped = append(skipped, point)
		}
	}
	changes := files.streams[list.points[index].file.offset]
	isEarlier := map[int64]bool{}
	for _, part := range changes[:len(changes)-1] {
		isEarlier[part.offset] = true
	}
	for _, damage := range list.damagedFiles {
		if !isEarlier[damage.offset] && (laterOffset < 0 || damage.offset < laterOffset) {
			warnings = append(warnings, damage.cause.Error())
		}
	}
	if len(skipped) > 0 {
		warnings = append(warnings, formatIncompleteWarning(skipped))
	}
	var unreachedSize int64
	for _, file := range files.changes {
		if !isEarlier[file.offset] {
			unreachedSize += max(file.getEnd()-max(list.checkpointEnds[file.offset], file.offset+int64(len(changesMagic))), 0)
		}
	}
	if unreachedSize > 0 && laterOffset < 0 {
		warnings = append(warnings, fmt.Sprintf("%d bytes of changes belong to no restore point, "+
			"because the backup was interrupted or its copy is truncated", unreachedSize))
	}
	return warnings
}
