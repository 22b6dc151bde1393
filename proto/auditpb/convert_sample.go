package auditpb

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/reputation"
)

func newSample(sample *reputation.Sample) *Sample {
	if sample.Stage == reputation.SampleAbsent {
		return nil
	}
	stored := &Sample{
		Stage:              uint32(sample.Stage),
		RequestedAt:        int64(sample.RequestedAt),
		FailureWindowStart: int64(sample.FailureWindowStart),
		IsLate:             sample.IsLate,
		IsVacated:          sample.IsVacated,
		PieceCount:         sample.PieceCount,
		Size:               uint32(sample.Size),
		DisclosedCount:     uint32(sample.DisclosedCount),
		RepetitionCount:    uint32(sample.RepetitionCount),
		UnansweredNanos:    int64(sample.UnansweredDuration),
		LastTimeoutAt:      int64(sample.LastTimeoutAt),
	}
	for _, unproven := range sample.Unproven {
		stored.Unproven = append(stored.Unproven, &Sample_Unproven{
			Challenge:    newChallenge(unproven.Challenge),
			AttemptCount: unproven.AttemptCount,
			Cause:        uint32(unproven.Cause),
		})
	}
	return stored
}

func (stored *Sample) toSample() reputation.Sample {
	sample := reputation.Sample{
		Stage:              reputation.SampleStage(stored.GetStage()),
		RequestedAt:        clustertime.Time(stored.GetRequestedAt()),
		FailureWindowStart: clustertime.Time(stored.GetFailureWindowStart()),
		IsLate:             stored.GetIsLate(),
		IsVacated:          stored.GetIsVacated(),
		PieceCount:         stored.GetPieceCount(),
		Size:               int(stored.GetSize()),
		DisclosedCount:     int(stored.GetDisclosedCount()),
		RepetitionCount:    int(stored.GetRepetitionCount()),
		UnansweredDuration: time.Duration(stored.GetUnansweredNanos()),
		LastTimeoutAt:      clustertime.Time(stored.GetLastTimeoutAt()),
	}
	for _, unproven := range stored.GetUnproven() {
		sample.Unproven = append(sample.Unproven, reputation.UnprovenChallenge{
			Challenge:    unproven.Challenge.toChallenge(),
			AttemptCount: unproven.AttemptCount,
			Cause:        reputation.Outcome(unproven.Cause),
		})
	}
	return sample
}

// NewSampleBatch returns the stored form of challenges.
func NewSampleBatch(challenges []reputation.Challenge) *SampleBatch {
	batch := &SampleBatch{}
	for _, challenge := range challenges {
		batch.Challenges = append(batch.Challenges, newChallenge(challenge))
	}
	return batch
}

// ListChallenges is the inverse of NewSampleBatch.
func (batch *SampleBatch) ListChallenges() (challenges []reputation.Challenge) {
	for _, challenge := range batch.GetChallenges() {
		challenges = append(challenges, challenge.toChallenge())
	}
	return challenges
}
