package detection

import (
	"math"
	"math/rand/v2"

	"github.com/nimbara/nimbara/internal/coordinator/audit/sample"
	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/lab/simulate/population"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
)

// Selection says which of its pieces a cheater drops.
type Selection string

// The selections.
const (
	SelectRandom  Selection = "random"
	SelectLargest Selection = "largest"
	SelectOldest  Selection = "oldest"
	SelectNewest  Selection = "newest"
)

// ageFractions divides a node's pieces into the oldest, the middle and the newest.
var ageFractions = [...]float64{0.1, 0.8, 0.1}

// A group is the pieces of one size class and one age.
const groupCount = len(population.SizeClasses) * len(ageFractions)

func splitGroup(group int) (sizeIndex, ageIndex int) {
	return group / len(ageFractions), group % len(ageFractions)
}

func getGroupFraction(group int) float64 {
	sizeIndex, ageIndex := splitGroup(group)
	return population.SizeClasses[sizeIndex].Fraction * ageFractions[ageIndex]
}

func (selection Selection) includesGroup(group int) bool {
	sizeIndex, ageIndex := splitGroup(group)
	switch selection {
	case SelectLargest:
		return sizeIndex == 0
	case SelectOldest:
		return ageIndex == 0
	case SelectNewest:
		return ageIndex == len(ageFractions)-1
	default:
		return true
	}
}

// drawWeights is the relative probability that one piece of a group is challenged.
type drawWeights [schedule.WeightingCount][groupCount]float64

// measureDrawWeights scans one node's pieces, oldest first, with the production
// sampler and counts its draws. A bias of the sampler by size or by scan order
// therefore carries over to every trial.
func measureDrawWeights(random *rand.Rand, scanCount int) *drawWeights {
	const pieceCount, drawsPerScan, alias = 1000, 64, 1
	var weights drawWeights
	holders := [ids.TotalPieces]ids.NodeAlias{alias}
	capacity := sample.GetCapacity(replication.DefaultShardCount)
	previous := sample.NewSet(random, alias+1, capacity, nil)
	for range scanCount {
		set := sample.NewSet(random, alias+1, capacity, nil)
		set.InheritThresholds(previous)
		for ageIndex := range ageFractions {
			for sizeIndex, class := range population.SizeClasses {
				group := sizeIndex*len(ageFractions) + ageIndex
				for range int(math.Round(pieceCount * getGroupFraction(group))) {
					set.AddSegment(
						ids.SegmentID{byte(group)}, uint32(class.SegmentBytes/ids.RequiredPieces), holders[:],
					)
				}
			}
		}
		for weighting := range schedule.WeightingCount {
			for range drawsPerScan {
				if id, found := set.DrawSegment(alias, weighting); found {
					weights[weighting][id[0]] += 1 / getGroupFraction(int(id[0]))
				}
			}
		}
		previous = set
	}
	return &weights
}

// inventory counts, per group, the pieces that are not marked lost and those of them
// that the node lacks.
type inventory struct {
	weights       *drawWeights
	held, missing [groupCount]int64
}

// newInventory drops missingCount pieces, or all that selection includes.
func newInventory(
	random *rand.Rand, weights *drawWeights, pieceCount, missingCount int64, selection Selection,
) *inventory {
	// Above this count the variance between groups is negligible, so pieces are
	// dropped in blocks.
	const maxDrawCount = 256
	pieces := &inventory{weights: weights}
	pieces.held[0] = pieceCount
	for group := 1; group < groupCount; group++ {
		pieces.held[group] = int64(math.Round(float64(pieceCount) * getGroupFraction(group)))
		pieces.held[0] -= pieces.held[group]
	}
	for blockSize := 1 + missingCount/maxDrawCount; missingCount > 0; {
		group := sample.DrawIndex(random, groupCount, func(group int) float64 {
			if !selection.includesGroup(group) {
				return 0
			}
			return float64(pieces.held[group] - pieces.missing[group])
		})
		if group < 0 {
			break
		}
		count := min(blockSize, missingCount, pieces.held[group]-pieces.missing[group])
		pieces.missing[group] += count
		missingCount -= count
	}
	return pieces
}

// drawPiece reports whether a random piece is missing. A missing piece is removed,
// so that it counts once.
func (pieces *inventory) drawPiece(random *rand.Rand, weighting schedule.Weighting) (isMissing bool) {
	group := sample.DrawIndex(random, groupCount, func(group int) float64 {
		return pieces.weights[weighting][group] * float64(pieces.held[group])
	})
	if group < 0 || random.Int64N(pieces.held[group]) >= pieces.missing[group] {
		return false
	}
	pieces.held[group]--
	pieces.missing[group]--
	return true
}
