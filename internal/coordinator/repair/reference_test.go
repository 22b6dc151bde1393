package repair_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
)

var referenceSeedCount = flag.Int("reference.count", 6, "number of random scenarios to compare with the reference scheduler")

const (
	referenceHealth = 30
	// firstTargetAlias follows the holders.
	firstTargetAlias = ids.MinimumCommitPieces + 1
	// putOverhead approximates the bytes that accompany a piece on a link.
	putOverhead = 400
	// The reference selects a segment at its receipt. A worker must do so up to pipelinedCallCount calls earlier, so the
	// reference's links start that much later. A call of small pieces has about smallCallSize.
	pipelinedCallCount = 2
	smallCallSize      = 96 << 10
)

// linkScenario is segments of referenceHealth whose only targets have random downlinks.
type linkScenario struct {
	segmentCount, segmentSize int
	// targetRates are in bytes per second. A target with 0 is frozen.
	targetRates []int
}

func drawLinkScenario(random *rand.Rand) linkScenario {
	scenario := linkScenario{segmentCount: 300 + random.IntN(500), segmentSize: 4000 + random.IntN(smallSize)}
	if random.IntN(2) == 0 {
		scenario = linkScenario{segmentCount: 10 + random.IntN(20), segmentSize: mediumSize + random.IntN(largeSize)}
	}
	frozenFraction := random.Float64() / 2
	for range 4 + random.IntN(18) {
		rate := int(10_000 * math.Pow(1000, random.Float64()))
		if random.Float64() < frozenFraction {
			rate = 0
		}
		scenario.targetRates = append(scenario.targetRates, rate)
	}
	scenario.targetRates[0] = 1_000_000 + random.IntN(10_000_000)
	return scenario
}

// scheduleReference simulates a worker that has all pieces in memory from the start, and gives each idle link the
// segment of the lowest health that its node does not hold. Element i of the result is when every segment has gained
// i+1 pieces.
func (scenario linkScenario) scheduleReference(pieceLength int, horizon time.Duration) (levelTimes []time.Duration) {
	type receipt struct {
		time        time.Duration
		targetIndex int
	}
	var receipts []receipt
	for targetIndex, rate := range scenario.targetRates {
		for count := 1; rate > 0 && count <= scenario.segmentCount; count++ {
			byteCount := count*(pieceLength+putOverhead) + pipelinedCallCount*max(pieceLength, smallCallSize)
			receipts = append(receipts, receipt{time.Duration(byteCount) * time.Second / time.Duration(rate), targetIndex})
		}
	}
	slices.SortFunc(receipts, func(left, right receipt) int { return int(left.time - right.time) })
	holders := make([][]int, scenario.segmentCount)
	compareHealths := func(left, right []int) int { return len(left) - len(right) }
	for _, receipt := range receipts {
		if receipt.time > horizon {
			break
		}
		lowestIndex := -1
		for index := range holders {
			isLower := lowestIndex < 0 || compareHealths(holders[index], holders[lowestIndex]) < 0
			if isLower && !slices.Contains(holders[index], receipt.targetIndex) {
				lowestIndex = index
			}
		}
		holders[lowestIndex] = append(holders[lowestIndex], receipt.targetIndex)
		if len(slices.MinFunc(holders, compareHealths)) > len(levelTimes) {
			levelTimes = append(levelTimes, receipt.time)
		}
	}
	return levelTimes
}

// The worker has memory for a small part of the pieces. It must still raise the lowest health nearly as fast.
func TestLowestHealthFollowsAReferenceSchedulerWithUnlimitedMemory(t *testing.T) {
	const horizon, memoryBudget = time.Minute, 4 * largeSize
	// fixedSlack covers the lease, the detection of the slow targets and the commit. Each memoryBudget of pieces adds
	// spoolSlack.
	const fixedSlack, spoolSlack = 5 * time.Second, 2500 * time.Millisecond
	for seed := range uint64(*referenceSeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			if testing.Short() && seed != 1 {
				t.Skip("one scenario suffices for the race detector")
			}
			scenario := drawLinkScenario(rand.New(rand.NewPCG(seed, 0)))
			runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
				cluster.workerMemoryBudget = memoryBudget
				cluster.addSegments(scenario.segmentCount, scenario.segmentSize, ids.MinimumCommitPieces)
				cluster.setRangeFacts(referenceHealth+1, ids.MinimumCommitPieces, fleet.Offline)
				cluster.setRangeFacts(firstTargetAlias+len(scenario.targetRates), slowTargetNodeCount, fleet.Full)
				for index, rate := range scenario.targetRates {
					if rate == 0 {
						cluster.nodes[firstTargetAlias+index].SetBehavior(piecetest.Frozen)
					}
					cluster.limitDownlinks(firstTargetAlias+index, firstTargetAlias+index, rate)
				}
				pieceLength := cluster.uploads[0].encoded.Layout.PieceLength
				// A piece in memory has up to 2 kB beyond its data.
				pieceBytes := scenario.segmentCount * len(scenario.targetRates) * (pieceLength + 2000)
				slack := fixedSlack + spoolSlack*time.Duration(pieceBytes)/memoryBudget
				startedAt := time.Now()
				cluster.startWorker()
				for index, referenceTime := range scenario.scheduleReference(pieceLength, horizon) {
					time.Sleep(time.Until(startedAt.Add(referenceTime*5/4 + slack)))
					if lowestHealth := slices.Min(cluster.listHealths()); lowestHealth <= referenceHealth+index {
						t.Fatalf("%+v: the lowest health is %d after %s, and the reference has %d after %s",
							scenario, lowestHealth, time.Since(startedAt), referenceHealth+index+1, referenceTime)
					}
				}
			})
		})
	}
}
