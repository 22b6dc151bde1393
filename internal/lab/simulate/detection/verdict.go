package detection

import (
	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
)

// advanceSample takes the steps of the control leader and of its state machine. A modelled node loses no
// piece during a verdict, so each batch is drawn when it is disclosed.
func (audits *auditor) advanceSample(alias ids.NodeAlias, now clustertime.Time) {
	node := &audits.nodes[alias]
	record := node.Reputation
	isVacated := audits.models[alias].isVacated
	if record.Status != reputation.StatusSuspended && !isVacated {
		return
	}
	record.UpdateSampleRequest(isVacated, now)
	if record.Sample.Stage == reputation.SampleRequested {
		listedCount := max(0, node.PieceCount-int64(record.Failed))
		record.SealSample(int(min(listedCount, reputation.SampleSize)), listedCount)
	}
	record.DiscloseSample(audits.policy, isVacated, now)
	drawBatch := func(batchIndex int) (batch []reputation.Challenge, _ error) {
		for index := range min(reputation.SampleBatchSize, record.Sample.Size-batchIndex*reputation.SampleBatchSize) {
			batch = append(batch, audits.drawChallenge(alias, schedule.Weighting(index)%schedule.WeightingCount))
		}
		return batch, nil
	}
	_ = record.AdvanceVerdict(audits.policy, now, drawBatch) // It returns only the errors of drawBatch.
}
