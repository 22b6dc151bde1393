package rebuild

import "slices"

// pieceLists orders pieces by the health of their queueKey, and then by insertion. Its operations take amortized constant
// time, and access no piece but their argument. The zero value is empty.
type pieceLists struct {
	// lists are in ascending order of health. Invariant: none is empty.
	lists []pieceList
}

// pieceList is the pieces of one health.
type pieceList struct {
	health int
	// pieces[piece.queueIndex] is the piece, and a removed one leaves nil. Invariant: pieces[headIndex] is the first
	// that is not nil, and pieceCount counts those.
	pieces                []*piece
	headIndex, pieceCount int
}

func (lists *pieceLists) isEmpty() bool { return len(lists.lists) == 0 }

// findList returns the index at which the list of health is or would be.
func (lists *pieceLists) findList(health int) (index int, found bool) {
	for index < len(lists.lists) && lists.lists[index].health < health {
		index++
	}
	return index, index < len(lists.lists) && lists.lists[index].health == health
}

func (lists *pieceLists) appendPiece(piece *piece, key queueKey) {
	index, found := lists.findList(key.getHealth())
	if !found {
		lists.lists = slices.Insert(lists.lists, index, pieceList{health: key.getHealth()})
	}
	list := &lists.lists[index]
	if len(list.pieces) == cap(list.pieces) && list.pieceCount < len(list.pieces)/2 {
		list.compactPieces()
	}
	piece.queueKey = key
	piece.queueIndex = len(list.pieces)
	list.pieces = append(list.pieces, piece)
	list.pieceCount++
}

func (list *pieceList) compactPieces() {
	list.pieces = slices.DeleteFunc(list.pieces, func(piece *piece) bool { return piece == nil })
	list.headIndex = 0
	for index, piece := range list.pieces {
		piece.queueIndex = index
	}
}

func (lists *pieceLists) removePiece(piece *piece) {
	index, _ := lists.findList(piece.queueKey.getHealth())
	list := &lists.lists[index]
	list.pieces[piece.queueIndex] = nil
	list.pieceCount--
	if list.pieceCount == 0 {
		lists.lists = slices.Delete(lists.lists, index, index+1)
		return
	}
	for list.pieces[list.headIndex] == nil {
		list.headIndex++
	}
}

func (lists *pieceLists) setKey(piece *piece, key queueKey) {
	lists.removePiece(piece)
	lists.appendPiece(piece, key)
}

// getHead requires a piece in any list.
func (lists *pieceLists) getHead() *piece {
	list := &lists.lists[0]
	return list.pieces[list.headIndex]
}

// appendFirstPieces appends the first pieces to pieces, up to its capacity.
func (lists *pieceLists) appendFirstPieces(pieces []*piece) []*piece {
	for _, list := range lists.lists {
		for _, piece := range list.pieces[list.headIndex:] {
			if len(pieces) == cap(pieces) {
				return pieces
			}
			if piece != nil {
				pieces = append(pieces, piece)
			}
		}
	}
	return pieces
}
