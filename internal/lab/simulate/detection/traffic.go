package detection

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/lab/simulate/population"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// One in cheaterDivisor nodes starts to cheat at time 0.
	cheaterDivisor = 100
	peakWindow     = 10 * time.Second
)

// Traffic is the audit traffic of the whole fleet under one planner.
type Traffic struct {
	Seconds            float64 `json:"seconds"`
	Cheaters           int     `json:"cheaters"`
	CheatersSuspended  int     `json:"cheaters_suspended"`
	MeanBytesPerSecond float64 `json:"mean_bytes_per_second"`
	// PeakBytesPerSecond is the mean of the worst peakWindow.
	PeakBytesPerSecond float64 `json:"peak_bytes_per_second"`
}

// MeasureTraffic audits every node for duration, with the stationary fraction of the
// nodes offline and with cheaters that have dropped 10% of their pieces.
func (model *Model) MeasureTraffic(duration time.Duration, random *rand.Rand) Traffic {
	traffic := Traffic{Seconds: duration.Seconds()}
	audits := newAuditor(random, model.values)
	var cumulativeCounts []int64
	var totalCount int64
	for index := range model.nodeCount {
		pieceCount := model.drawPieceCount(random)
		node := &modelNode{
			response:  RespondNotFound,
			drawPiece: func(schedule.Weighting) bool { return random.Float64() < population.BitRotFraction },
		}
		if index%cheaterDivisor == 0 {
			response := []Response{RespondNotFound, RespondStall}[traffic.Cheaters%2]
			node = model.newCheaterNode(
				Cheater{
					PieceCount:     pieceCount,
					DroppedPercent: 10,
					Selection:      SelectRandom,
					Response:       response,
				},
				random,
			)
			traffic.Cheaters++
		} else if random.Float64() > population.Uptime {
			node.silentUntil = clustertime.Time(duration)
		}
		audits.addNode(node, pieceCount)
		totalCount += pieceCount
		cumulativeCounts = append(cumulativeCounts, totalCount)
	}
	// Nobody reads, so every node gets its routine piece challenges.
	scores := newServiceFleet(random, model.values, model.nodeCount)
	sumBytes := func() float64 {
		return float64(audits.attemptCount*schedule.ChallengeBytes) + float64(scores.challengeBytes)
	}
	var bytesAtWindowStart float64
	for now := clustertime.Time(roundInterval); now.Sub(0) <= duration; now = now.Add(roundInterval) {
		for scores.now < now {
			audits.planner.ChargeBytes(scores.runStep())
		}
		for _, weighting := range audits.runRound(now) {
			for range ids.TotalPieces {
				index, _ := slices.BinarySearch(cumulativeCounts, 1+random.Int64N(totalCount))
				if node := &audits.nodes[index]; node.AcceptsChallenge() {
					audits.challengeNode(node.Alias, weighting, now)
					audits.planner.RecordChallenge(node.Alias, now)
				}
			}
		}
		if now.Sub(0)%peakWindow == 0 {
			rate := (sumBytes() - bytesAtWindowStart) / peakWindow.Seconds()
			traffic.PeakBytesPerSecond = max(traffic.PeakBytesPerSecond, rate)
			bytesAtWindowStart = sumBytes()
		}
	}
	for index := 0; index < model.nodeCount; index += cheaterDivisor {
		if audits.nodes[index].Reputation.IsSuspended() {
			traffic.CheatersSuspended++
		}
	}
	traffic.MeanBytesPerSecond = sumBytes() / duration.Seconds()
	return traffic
}
