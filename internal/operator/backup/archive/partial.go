package archive

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/backuppb"
)

// maxNamedGroups bounds the length of a warning.
const maxNamedGroups = 8

// withPartialPoints returns list with the partial points among the others.
func (list pointList) withPartialPoints() pointList {
	list.points = slices.Concat(list.points, list.partialPoints)
	slices.SortFunc(list.points, comparePoints)
	list.partialPoints = nil
	return list
}

// describeLaterPartialPoint returns a warning if a partial point up to until, unless that is zero, has over MaxPointInterval
// of writes more than selected. A shorter series of them is a failover.
func (list pointList) describeLaterPartialPoint(selected listedPoint, until time.Time) []string {
	for _, partial := range slices.Backward(list.partialPoints) {
		if !until.IsZero() && partial.getTime().After(until) {
			continue
		}
		checkpoint, err := partial.readCheckpoint()
		if err != nil || comparePoints(partial, selected) < 0 || partial.getTime().Sub(selected.getTime()) <= MaxPointInterval {
			return nil
		}
		return []string{fmt.Sprintf("the backup continues to %s, except for %s, which had no reachable leader: "+
			`"nimbara cluster restore --accept-partial-point" keeps the later writes of the other shards. That point %s`,
			FormatTime(partial.getTime()), formatLaggingGroups(checkpoint.Checkpoint), describePartialLoss(checkpoint.Checkpoint))}
	}
	return nil
}

// DescribePartialPoint returns "" unless checkpoint is a partial point.
func DescribePartialPoint(checkpoint *backuppb.Checkpoint) string {
	if len(checkpoint.LaggingGroups) == 0 {
		return ""
	}
	return fmt.Sprintf("the point is partial, with an earlier state of %s: it %s", formatLaggingGroups(checkpoint), describePartialLoss(checkpoint))
}

func describePartialLoss(checkpoint *backuppb.Checkpoint) string {
	return fmt.Sprintf("lacks the writes of those shards since %s, so an object that was renamed since then can be missing under both keys",
		FormatTime(time.Unix(0, checkpoint.CompleteUntil)))
}

func formatLaggingGroups(checkpoint *backuppb.Checkpoint) string {
	var names []string
	for _, group := range checkpoint.LaggingGroups[:min(len(checkpoint.LaggingGroups), maxNamedGroups)] {
		names = append(names, ids.GroupID(group).String())
	}
	if omittedCount := len(checkpoint.LaggingGroups) - len(names); omittedCount > 0 {
		names = append(names, fmt.Sprintf("%d more shards", omittedCount))
	}
	return strings.Join(names, ", ")
}
