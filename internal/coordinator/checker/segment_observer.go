package checker

import (
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
)

// RecordLoad implements metadata.SegmentObserver.
func (checker *Checker) RecordLoad(shard ids.ShardID) {
	checker.tables[shard].Store(newHealthTable())
}

// RecordWrite implements metadata.SegmentObserver. On the leader it queues a segment that may need repair at once.
func (checker *Checker) RecordWrite(shard ids.ShardID, segment record.View, mayNeedRepair bool) {
	var holders record.Holders
	segment.ReadHolders(&holders)
	checker.getTable(shard).writeSegment(segment, &holders, func() int {
		return checker.GetAssessor().GetHealth(holders.GetAliases())
	})
	term := checker.terms[shard].Load()
	if term == nil {
		return
	}
	term.trackWrite(segment)
	if !mayNeedRepair {
		return
	}
	term.queue.RecordDamage(segment.GetID())
	assessor := checker.GetAssessor()
	assessment := assessor.AssessRecordWithHolders(segment, &holders)
	term.trackInjury(segment, &holders, &assessor.Policy, &assessment)
	if assessment.Action.IsQueued() {
		term.queue.Offer(NewItem(segment, &assessment))
	}
}

// RecordDeletion implements metadata.SegmentObserver.
func (checker *Checker) RecordDeletion(shard ids.ShardID, id ids.SegmentID) {
	checker.getTable(shard).deleteSegment(id)
	if term := checker.terms[shard].Load(); term != nil {
		term.trackDeletion(id)
	}
}
