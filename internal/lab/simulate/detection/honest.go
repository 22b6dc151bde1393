package detection

import (
	"math/rand/v2"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/lab/simulate/population"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/reputation"
)

// HonestResult sums the histories of honest nodes.
type HonestResult struct {
	NodeYears         float64 `json:"node_years"`
	Outages           int     `json:"outages"`
	FailedChallenges  uint64  `json:"failed_challenges"`
	Suspensions       int     `json:"suspensions"`
	Disqualifications int     `json:"disqualifications"`
	MaxScore          float64 `json:"max_score"`
}

// Add merges other into result.
func (result *HonestResult) Add(other HonestResult) {
	result.NodeYears += other.NodeYears
	result.Outages += other.Outages
	result.FailedChallenges += other.FailedChallenges
	result.Suspensions += other.Suspensions
	result.Disqualifications += other.Disqualifications
	result.MaxScore = max(result.MaxScore, other.MaxScore)
}

// SimulateHonestNode audits one node that has outages and no scrub, and that fails
// each challenge with probability bitRotFraction.
//
// While the node is online with no score and no pending challenge, a pass changes nothing that a
// verdict reads. The clock then advances directly to the next failure or outage.
func (model *Model) SimulateHonestNode(
	duration time.Duration, bitRotFraction float64, random *rand.Rand,
) (result HonestResult) {
	drawPassCount := func() int64 { return int64(random.ExpFloat64() / bitRotFraction) }
	passesUntilFailure := drawPassCount()
	node := &modelNode{response: RespondNotFound, drawPiece: func(schedule.Weighting) bool {
		passesUntilFailure--
		if passesUntilFailure >= 0 {
			return false
		}
		passesUntilFailure = drawPassCount()
		return true
	}}
	audits := model.newSingleAuditor(node, model.drawPieceCount(random), random)
	record := audits.nodes[0].Reputation
	end := clustertime.Time(duration)
	var now clustertime.Time
	for ; now < end && record.Status != reputation.StatusDisqualified; now = audits.getNextRoundTime(now) {
		if now >= node.silentUntil {
			delay, outageDuration := population.DrawOutage(random)
			node.silentFrom = now.Add(delay)
			node.silentUntil = now.Add(delay + outageDuration)
			result.Outages++
		}
		if record.Score == 0 && len(record.Pending) == 0 && !record.IsSuspended() && now < node.silentFrom {
			interval := time.Duration(schedule.DrawJitter(random) * float64(audits.policy.CoverageInterval))
			skippedCount := min(passesUntilFailure, int64(node.silentFrom.Sub(now)/interval))
			passesUntilFailure -= skippedCount
			now = now.Add(time.Duration(skippedCount) * interval)
		}
		wasSuspended := record.IsSuspended()
		audits.runRound(now)
		if record.IsSuspended() && !wasSuspended {
			result.Suspensions++
		}
		result.MaxScore = max(result.MaxScore, record.Score.ToFloat())
	}
	if record.Status == reputation.StatusDisqualified {
		result.Disqualifications++
	}
	result.NodeYears = float64(min(now, end)) / float64(population.Year)
	result.FailedChallenges = record.Failed
	return result
}
