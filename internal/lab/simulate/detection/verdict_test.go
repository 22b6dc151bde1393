package detection

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// verdictCase is a node that lacks lostPercent of its pieces. If isExiting, its exit is so fast that
// only the sample challenges it.
type verdictCase struct {
	pieceCount  int64
	lostPercent float64
	isExiting   bool
}

// runVerdictTrial reports whether the node is disqualified within TrialLimit.
func (model *Model) runVerdictTrial(test verdictCase, maxUnprovenCount int64, random *rand.Rand) bool {
	lostCount := int64(float64(test.pieceCount) * test.lostPercent / 100)
	pieces := newInventory(random, model.weights, test.pieceCount, lostCount, SelectRandom)
	node := &modelNode{
		response: RespondNotFound, isVacated: test.isExiting,
		drawPiece: func(weighting schedule.Weighting) bool { return pieces.drawPiece(random, weighting) },
	}
	audits := model.newSingleAuditor(node, test.pieceCount, random)
	audits.policy.MaxUnprovenCount = maxUnprovenCount
	if test.isExiting {
		audits.advanceSample(0, 0)
		audits.nodes[0].PieceCount = 0
	}
	record := audits.nodes[0].Reputation
	for now := clustertime.Time(0); now.Sub(0) < TrialLimit; now = audits.getNextRoundTime(now) {
		audits.runRound(now)
		if record.Status == reputation.StatusDisqualified || record.Sample.Stage == reputation.SampleExitPassed {
			break
		}
		if record.Status == reputation.StatusSuspended {
			now = max(now, record.StatusChangedAt.Add(audits.policy.DisqualifyDelay))
		}
	}
	return record.Status == reputation.StatusDisqualified
}

func TestSampleSeparatesBitRotFromDroppedPieces(t *testing.T) {
	t.Parallel()
	const trialCount = 200
	model, _ := newTestModel()
	limit := reputation.NewPolicy(settings.Values{}).MaxUnprovenCount
	for test, expected := range map[verdictCase]struct{ minCount, maxCount int }{
		{360_000, 0.15, true}: {0, 4}, {4000, 0.15, true}: {0, 0},
		{360_000, 1, true}: {150, 200}, {360_000, 2, true}: {197, 200},
		{360_000, 1, false}: {195, 200}, {1000, 1, false}: {195, 200},
	} {
		disqualifiedCount := 0
		random := rand.New(rand.NewPCG(1, 2))
		for range trialCount {
			if model.runVerdictTrial(test, limit, random) {
				disqualifiedCount++
			}
		}
		if disqualifiedCount < expected.minCount || disqualifiedCount > expected.maxCount {
			t.Errorf("%+v: %d of %d nodes are disqualified, expected %+v", test, disqualifiedCount, trialCount, expected)
		}
	}
}

// BenchmarkSampleLimits reports the table of journal/sealed-sample.md. Each iteration is one node.
func BenchmarkSampleLimits(b *testing.B) {
	model, random := newTestModel()
	for _, test := range []verdictCase{
		{360_000, 0.1, true}, {360_000, 0.15, true}, {360_000, 0.39, true}, {360_000, 1, true}, {360_000, 2, true},
		{4000, 0.15, true}, {4000, 1, true}, {360_000, 1, false}, {10_000, 1, false},
	} {
		for limit := int64(4); limit <= 8; limit++ {
			b.Run(fmt.Sprintf("%v/limit=%d", test, limit), func(b *testing.B) {
				disqualifiedCount := 0
				for b.Loop() {
					if model.runVerdictTrial(test, limit, random) {
						disqualifiedCount++
					}
				}
				b.ReportMetric(100*float64(disqualifiedCount)/float64(b.N), "%disqualified")
			})
		}
	}
}
