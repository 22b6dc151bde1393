package sample

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
)

// Reservoir draws distinct pieces of one node in one pass. Each piece gets an exponentially distributed key
// per weighting, divided by its weight, and the lowest keys are kept.
type Reservoir[Piece comparable] struct {
	capacity int
	// Invariant: members has fewer than 2*capacity elements, which include every piece with a key below keyLimits.
	members   [schedule.WeightingCount][]keyedPiece[Piece]
	keyLimits [schedule.WeightingCount]float64
}

type keyedPiece[Piece any] struct {
	key   float64
	piece Piece
}

// NewReservoir returns a reservoir for capacity pieces, which must be at least 1.
func NewReservoir[Piece comparable](capacity int) *Reservoir[Piece] {
	return &Reservoir[Piece]{capacity: capacity, keyLimits: [...]float64{math.Inf(1), math.Inf(1)}}
}

// OfferPiece calls getPiece at most once, if the piece may be drawn. pieceSize must be at least 1, and random
// unpredictable to nodes.
func (reservoir *Reservoir[Piece]) OfferPiece(random *rand.Rand, pieceSize uint32, getPiece func() Piece) {
	keys := [...]float64{
		schedule.ByCount: random.ExpFloat64(),
		schedule.ByBytes: random.ExpFloat64() / float64(pieceSize),
	}
	limits := &reservoir.keyLimits
	if keys[schedule.ByCount] >= limits[schedule.ByCount] && keys[schedule.ByBytes] >= limits[schedule.ByBytes] {
		return
	}
	piece := getPiece()
	for weighting, key := range keys {
		if key < limits[weighting] {
			reservoir.members[weighting] = append(reservoir.members[weighting], keyedPiece[Piece]{key, piece})
		}
		if len(reservoir.members[weighting]) == 2*reservoir.capacity {
			reservoir.keepLowestKeys(weighting)
		}
	}
}

func (reservoir *Reservoir[Piece]) keepLowestKeys(weighting int) {
	members := reservoir.members[weighting]
	slices.SortFunc(members, func(left, right keyedPiece[Piece]) int { return cmp.Compare(left.key, right.key) })
	if len(members) > reservoir.capacity {
		reservoir.keyLimits[weighting] = members[reservoir.capacity].key
		reservoir.members[weighting] = members[:reservoir.capacity]
	}
}

// ListPieces returns capacity distinct pieces, or all that were offered. They alternate between the
// weightings, so every prefix is a random sample too.
func (reservoir *Reservoir[Piece]) ListPieces() []Piece {
	for weighting := range reservoir.members {
		reservoir.keepLowestKeys(weighting)
	}
	pieceCount := len(reservoir.members[schedule.ByCount])
	pieces := make([]Piece, 0, pieceCount)
	isListed := make(map[Piece]bool, pieceCount)
	for index := range pieceCount {
		for _, members := range reservoir.members {
			if piece := members[index].piece; !isListed[piece] && len(pieces) < pieceCount {
				isListed[piece] = true
				pieces = append(pieces, piece)
			}
		}
	}
	return pieces
}
