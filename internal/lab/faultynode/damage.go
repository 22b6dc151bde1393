package faultynode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/node/piecestore"
	"github.com/nimbara/nimbara/internal/node/storagenode"
)

// Selection chooses the pieces to damage.
type Selection string

// The selections. Newest and oldest refer to the creation time of the segment.
const (
	SelectRandom  Selection = "random"
	SelectNewest  Selection = "newest"
	SelectOldest  Selection = "oldest"
	SelectLargest Selection = "largest"
)

// Action is what happens to a selected piece.
type Action int

const (
	// Drop removes the piece.
	Drop Action = iota + 1
	// Corrupt changes one byte of every share.
	Corrupt
	// CorruptLastShare changes one byte of the last share.
	CorruptLastShare
)

// rewriteBatchBytes bounds the memory of a corruption.
const rewriteBatchBytes = 4 << 20

// Damage describes the damage to one node.
type Damage struct {
	Action Action
	// Fraction of the node's pieces, from 0 to 1. The count is rounded up.
	Fraction  float64
	Selection Selection
	Seed      uint64
}

// Result lists the damaged pieces.
type Result struct {
	// PieceCount is the number of pieces before the damage.
	PieceCount int
	Damaged    []ids.PieceID
}

// ApplyDamage damages the pieces of the stopped node in dataDirectory. Corrupted
// pieces get valid record checksums, so the node's scrub does not report them and
// only an audit or a reader finds them.
func ApplyDamage(ctx context.Context, dataDirectory string, damage Damage) (result Result, err error) {
	if isInRange := damage.Fraction >= 0 && damage.Fraction <= 1; !isInRange {
		return result, fmt.Errorf("fraction is %v, expected 0 to 1", damage.Fraction)
	}
	store, err := storagenode.OpenStore(dataDirectory, nil)
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	pieces := store.ListPieces()
	result.PieceCount = len(pieces)
	if result.Damaged, err = selectPieces(pieces, damage); err != nil {
		return result, err
	}
	switch damage.Action {
	case Drop:
		err = store.Purge(result.Damaged)
	case Corrupt, CorruptLastShare:
		err = corruptPieces(ctx, store, result.Damaged, damage)
	default:
		err = fmt.Errorf("unknown damage action %d", damage.Action)
	}
	if err != nil {
		return result, err
	}
	return result, store.Compact(ctx)
}

func selectPieces(pieces []piecestore.Summary, damage Damage) ([]ids.PieceID, error) {
	// The bytes after the shard are the creation time. Sorting first makes the
	// result independent of the order of the records.
	slices.SortFunc(pieces, func(left, right piecestore.Summary) int {
		return cmp.Or(
			slices.Compare(left.ID.Segment[2:], right.ID.Segment[2:]), cmp.Compare(left.ID.Number, right.ID.Number),
		)
	})
	switch damage.Selection {
	case SelectOldest:
	case SelectNewest:
		slices.Reverse(pieces)
	case SelectLargest:
		slices.SortStableFunc(pieces,
			func(left, right piecestore.Summary) int { return cmp.Compare(right.RecordSize, left.RecordSize) })
	case SelectRandom, "":
		random := rand.New(rand.NewPCG(damage.Seed, 0))
		random.Shuffle(len(pieces), func(i, j int) { pieces[i], pieces[j] = pieces[j], pieces[i] })
	default:
		return nil, fmt.Errorf("selection is %q, expected random, newest, oldest or largest", damage.Selection)
	}
	// The tolerance keeps a product such as 0.07 * 100 from being rounded up to 8.
	const tolerance = 1e-9
	selected := make([]ids.PieceID, int(math.Ceil(damage.Fraction*float64(len(pieces))-tolerance)))
	for index := range selected {
		selected[index] = pieces[index].ID
	}
	return selected, nil
}

func corruptPieces(ctx context.Context, store *piecestore.Store, selected []ids.PieceID, damage Damage) error {
	random := rand.New(rand.NewPCG(damage.Seed, 1))
	var batch []piecestore.Piece
	batchBytes := 0
	for index, id := range selected {
		piece, err := store.ReadPiece(id)
		if err != nil {
			return err
		}
		shares := slices.Collect(slices.Chunk(piece.Data, int(cmp.Or(piece.ShareSize, merkle.MaxShareSize))))
		if damage.Action == CorruptLastShare {
			shares = shares[max(len(shares)-1, 0):]
		}
		for _, share := range shares {
			// Unlike XOR, a repeated addition with the same seed does not restore the byte.
			share[random.IntN(len(share))]++
		}
		batch = append(batch, piece)
		batchBytes += len(piece.Data)
		if batchBytes >= rewriteBatchBytes || index == len(selected)-1 {
			if err := cmp.Or(append(store.Put(batch), store.Compact(ctx))...); err != nil {
				return err
			}
			batch = nil
			batchBytes = 0
		}
	}
	return nil
}
