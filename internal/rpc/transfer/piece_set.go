package transfer

import (
	"sync/atomic"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// pieceSet is a set of piece numbers. It is safe for concurrent use, and its zero value is empty.
type pieceSet [(ids.TotalPieces + 63) / 64]atomic.Uint64

func (set *pieceSet) add(number ids.PieceNumber) { set[number/64].Or(1 << (number % 64)) }

func (set *pieceSet) remove(number ids.PieceNumber) { set[number/64].And(^(1 << (number % 64))) }

func (set *pieceSet) contains(number ids.PieceNumber) bool {
	return set[number/64].Load()&(1<<(number%64)) != 0
}
