package detection

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/lab/simulate/population"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

const (
	// TrialLimit and NaiveTrialLimit end a trial, whose result is then the limit.
	TrialLimit      = 4 * population.Day
	NaiveTrialLimit = population.Year
	// NewNodePieceCount is the size of the smallest node.
	NewNodePieceCount = 1000
	// naiveBytesPerSecond is the whole traffic budget of the targets.
	naiveBytesPerSecond  = 10e6
	calibrationScanCount = 2000
)

// Model is a fleet under one set of settings. It is safe for concurrent use.
type Model struct {
	values          settings.Values
	nodeCount       int
	totalPieceCount int64
	weights         *drawWeights
}

// NewModel returns the model of nodeCount nodes that hold segmentCount whole segments.
func NewModel(values settings.Values, nodeCount int, segmentCount int64, random *rand.Rand) *Model {
	return &Model{
		values: values, nodeCount: nodeCount, totalPieceCount: segmentCount * ids.TotalPieces,
		weights: measureDrawWeights(random, calibrationScanCount),
	}
}

// Cheater is a node that drops pieces at time 0.
type Cheater struct {
	PieceCount     int64     `json:"pieces"`
	DroppedPercent int64     `json:"dropped_percent"`
	Selection      Selection `json:"selection"`
	Response       Response  `json:"response"`
}

// Quantiles summarizes the trials of one measurement.
type Quantiles struct {
	P1  float64 `json:"p1"`
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
}

func computeQuantiles(values []float64) Quantiles {
	slices.Sort(values)
	getQuantile := func(fraction float64) float64 { return values[int(math.Ceil(fraction*float64(len(values))))-1] }
	return Quantiles{P1: getQuantile(0.01), P50: getQuantile(0.5), P99: getQuantile(0.99)}
}

// Detection is the result of the trials of one Cheater.
type Detection struct {
	SecondsToSuspension Quantiles `json:"seconds_to_suspension"`
	// PaidSeconds is the part of that time in which the node is paid and its pieces
	// count as healthy. Being offline and an overdue pending challenge also stop both.
	PaidSeconds Quantiles `json:"paid_seconds"`
	// Challenges counts the passed and the failed ones.
	Challenges Quantiles `json:"challenges"`
}

func (model *Model) newCheaterNode(cheater Cheater, random *rand.Rand) *modelNode {
	pieces := newInventory(random, model.weights, cheater.PieceCount, cheater.PieceCount*cheater.DroppedPercent/100,
		cheater.Selection)
	return &modelNode{
		response:  cheater.Response,
		drawPiece: func(weighting schedule.Weighting) bool { return pieces.drawPiece(random, weighting) },
	}
}

// newSingleAuditor returns an auditor of one node. Stripe audits and reporter draws,
// which add challenges in a fleet, do not occur.
func (model *Model) newSingleAuditor(node *modelNode, pieceCount int64, random *rand.Rand) *auditor {
	audits := newAuditor(random, model.values)
	audits.policy.StripesPerMinute = 0
	audits.addNode(node, pieceCount)
	return audits
}

// MeasureDetection runs trialCount independent trials. trialCount must be positive.
func (model *Model) MeasureDetection(cheater Cheater, trialCount int, random *rand.Rand) Detection {
	var suspensionSeconds, paidSeconds, challengeCounts []float64
	for range trialCount {
		audits := model.newSingleAuditor(model.newCheaterNode(cheater, random), cheater.PieceCount, random)
		record := audits.nodes[0].Reputation
		// An unanswered attempt is reported after the timeout.
		reportDelay := audits.policy.Timeout
		if cheater.Response == RespondNotFound {
			reportDelay = 0
		}
		now, paid := clustertime.Time(0), reportDelay
		for now.Sub(0) < TrialLimit {
			audits.runRound(now)
			facts := record.GetFacts() | audits.nodes[0].Facts
			if facts.HasAny(fleet.Suspended | fleet.Disqualified) {
				break
			}
			next := audits.getNextRoundTime(now)
			if facts.IsPaid() {
				paid += next.Sub(now)
			}
			now = next
		}
		suspension := min(now.Sub(0)+reportDelay, TrialLimit)
		suspensionSeconds = append(suspensionSeconds, suspension.Seconds())
		paidSeconds = append(paidSeconds, paid.Seconds())
		challengeCounts = append(challengeCounts, float64(record.Passed+record.Failed))
	}
	return Detection{
		computeQuantiles(suspensionSeconds),
		computeQuantiles(paidSeconds),
		computeQuantiles(challengeCounts),
	}
}

// MeasureNaiveDetection returns the seconds to suspension when all of the budget goes
// to uniformly drawn segments, with the production verdict but without a coverage
// floor or escalation. cheater.Response must be RespondNotFound.
func (model *Model) MeasureNaiveDetection(cheater Cheater, trialCount int, random *rand.Rand) Quantiles {
	challengesPerSecond := naiveBytesPerSecond / schedule.ChallengeBytes * float64(
		cheater.PieceCount,
	) / float64(model.totalPieceCount)
	meanInterval := time.Duration(min(float64(time.Second)/challengesPerSecond, float64(NaiveTrialLimit)))
	seconds := make([]float64, trialCount)
	for trial := range seconds {
		audits := model.newSingleAuditor(model.newCheaterNode(cheater, random), cheater.PieceCount, random)
		var elapsed time.Duration
		for elapsed < NaiveTrialLimit && !audits.nodes[0].Reputation.IsSuspended() {
			elapsed += population.DrawExponential(random, meanInterval)
			audits.challengeNode(0, schedule.ByCount, clustertime.Time(elapsed))
		}
		seconds[trial] = min(elapsed, NaiveTrialLimit).Seconds()
	}
	return computeQuantiles(seconds)
}

func (model *Model) drawPieceCount(random *rand.Rand) int64 {
	return max(NewNodePieceCount,
		int64(population.DrawNodeSize(random, float64(model.totalPieceCount)/float64(model.nodeCount))))
}
