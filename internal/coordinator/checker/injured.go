package checker

import "github.com/nimbara/nimbara/internal/model/ranking"

// HasInjuredSegments reports whether a shard that this coordinator leads has a waiting or leased repair below
// the threshold.
func (checker *Checker) HasInjuredSegments() bool {
	threshold := ranking.Rank(checker.GetAssessor().Threshold)
	for index := range checker.terms {
		if term := checker.terms[index].Load(); term != nil && term.queue.SumLoadBelow(threshold).SegmentCount > 0 {
			return true
		}
	}
	return false
}
