package rebuild

import (
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

func TestTargetsOfSegmentsThatEndedTogetherStartInTheirOrder(t *testing.T) {
	const threshold = 52
	queue := newPieceQueue()
	sharedLease := &lease{urgentThreshold: 41}
	var sequence uint64
	// Each segment has one target, whose alias is its sequence. The segment with a health of 40 is urgent.
	for _, healths := range [][]int{{50, 45, 40, 48}, {47}, {44}} {
		var jobs []*job
		for _, health := range healths {
			sequence++
			task := &segmentTask{leasedSegment: leasedSegment{lease: sharedLease}, health: health, sequence: sequence, isUrgent: health == 40}
			jobs = append(jobs, &job{task: task, outputs: []*piece{{task: task, target: &fleet.Node{Alias: ids.NodeAlias(sequence)}}}})
		}
		shareLowestHealth(jobs, threshold)
		for _, job := range jobs {
			queue.addPiece(job.outputs[0], job.task.getQueueKey(threshold), time.Time{})
		}
	}
	var actual []ids.NodeAlias
	for target := queue.findReadyTarget(speedFast, threshold); target != nil; target = queue.findReadyTarget(speedFast, threshold) {
		actual = append(actual, target.alias)
		queue.markFull(target)
	}
	if expected := []ids.NodeAlias{3, 6, 1, 2, 4, 5}; !slices.Equal(actual, expected) {
		t.Errorf("the targets start in the order %v, expected %v", actual, expected)
	}
}
