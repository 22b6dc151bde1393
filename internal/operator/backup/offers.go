package backup

import (
	"context"
	"slices"
	"sync"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/operator/verify"
)

// heldPiece is one node's copy of a piece.
type heldPiece struct {
	ids.PieceID
	alias ids.NodeAlias
}

func getHeldPiece(segment record.View, number ids.PieceNumber) heldPiece {
	return heldPiece{ids.PieceID{Segment: segment.GetID(), Number: number}, segment.GetSlot(number).Alias}
}

// defect is the result of reading a heldPiece.
type defect uint8

const (
	defectNone    defect = iota // The piece verified.
	defectInvalid               // It is missing or corrupt.
	defectUnread                // Its node did not serve it.
)

// segmentOffers is a stored record and the offers for it. An offer is a piece that a node
// claims to hold, and that the record does not list as intact on that node.
type segmentOffers struct {
	stored record.View
	offers []heldPiece
}

func (segment *segmentOffers) addOffers(alias ids.NodeAlias, numbers []ids.PieceNumber) {
	for _, number := range numbers[:min(len(numbers), maxOffersPerNode)] {
		slot := segment.stored.GetSlot(number)
		offer := heldPiece{ids.PieceID{Segment: segment.stored.GetID(), Number: number}, alias}
		if (slot.Alias != alias || slot.Lost) && !slices.Contains(segment.offers, offer) {
			segment.offers = append(segment.offers, offer)
		}
	}
}

// offerLostPieces adds an offer for each lost slot of a node in holders.
func (segment *segmentOffers) offerLostPieces(holders map[ids.NodeAlias]bool) {
	for number := range ids.PieceNumber(ids.TotalPieces) {
		if slot := segment.stored.GetSlot(number); slot.Lost && holders[slot.Alias] {
			segment.addOffers(slot.Alias, []ids.PieceNumber{number})
		}
	}
}

// selectContestedSlots returns the intact slots that an adoption could change: those with the number or the node of an offer.
func (segment *segmentOffers) selectContestedSlots() *slotSet {
	var selected slotSet
	for number := range ids.PieceNumber(ids.TotalPieces) {
		slot := segment.stored.GetSlot(number)
		selected[number] = !slot.Lost && slices.ContainsFunc(segment.offers, func(offer heldPiece) bool {
			return offer.Number == number || offer.alias == slot.Alias
		})
	}
	return &selected
}

// encodeOffers returns records that together have a slot for each offer, for package verify to read.
func (segment *segmentOffers) encodeOffers() (views []record.View, err error) {
	decoded := segment.stored.ToSegment()
	for remaining := segment.offers; len(remaining) > 0; {
		clear(decoded.Slots[:])
		var conflicting []heldPiece
		for _, offer := range remaining {
			if _, isHolder := decoded.FindSlot(offer.alias); isHolder || !decoded.Slots[offer.Number].IsEmpty() {
				conflicting = append(conflicting, offer)
			} else {
				decoded.Slots[offer.Number].Alias = offer.alias
			}
		}
		remaining = conflicting
		view, err := encodeView(decoded)
		if err != nil {
			return nil, err
		}
		views = append(views, view)
	}
	return views, nil
}

func encodeView(segment *record.Segment) (record.View, error) {
	encoded, err := segment.Encode()
	if err != nil {
		return record.View{}, err
	}
	return record.NewView(segment.ID, encoded)
}

// verifyOffers reads every offered piece and every contested one of the batches of source, and
// passes each non-empty batch to report, concurrently.
func verifyOffers(ctx context.Context, config verify.Config,
	source func(ctx context.Context, visit func([]segmentOffers) error) error,
	report func(context.Context, []segmentOffers, map[heldPiece]defect) error,
) error {
	var mutex sync.Mutex
	batchesByFirstSegment := map[ids.SegmentID][]segmentOffers{}
	// A listed piece that verifies keeps its slot, and the offers of its number are then collected as garbage.
	// They may have replaced it for damage behind its first share.
	offersBySegment := map[ids.SegmentID][]heldPiece{}
	config.NeedsAllShares = func(segment record.View, number ids.PieceNumber) bool {
		mutex.Lock()
		defer mutex.Unlock()
		piece := getHeldPiece(segment, number)
		// Whole pieces could exhaust the budget of a node of normal speed, whose pieces would then be marked lost.
		return config.DelayBudget == nil && slices.ContainsFunc(offersBySegment[piece.Segment],
			func(offer heldPiece) bool { return offer.Number == number && offer.alias != piece.alias })
	}
	config.ReportDefects = func(ctx context.Context, page []record.View, defects []verify.Defects) error {
		mutex.Lock()
		batch := batchesByFirstSegment[page[0].GetID()]
		delete(batchesByFirstSegment, page[0].GetID())
		for _, segment := range batch {
			delete(offersBySegment, segment.stored.GetID())
		}
		mutex.Unlock()
		return report(ctx, batch, indexDefects(defects))
	}
	_, err := verify.VerifySegments(ctx, config, func(ctx context.Context, visit func([]record.View) error) error {
		return source(ctx, func(batch []segmentOffers) error {
			page, err := encodeBatch(batch)
			if err != nil || len(page) == 0 {
				return err
			}
			mutex.Lock()
			batchesByFirstSegment[page[0].GetID()] = batch
			for _, segment := range batch {
				offersBySegment[segment.stored.GetID()] = segment.offers
			}
			mutex.Unlock()
			return visit(page)
		})
	})
	return err
}

func encodeBatch(batch []segmentOffers) (page []record.View, err error) {
	for _, segment := range batch {
		offerViews, err := segment.encodeOffers()
		if err != nil {
			return nil, err
		}
		contested, err := encodeSlots(segment.stored, segment.selectContestedSlots())
		if err != nil {
			return nil, err
		}
		page = append(page, contested)
		page = append(page, offerViews...)
	}
	return page, nil
}

func indexDefects(segments []verify.Defects) map[heldPiece]defect {
	defects := map[heldPiece]defect{}
	for _, found := range segments {
		for _, number := range found.Invalid {
			defects[getHeldPiece(found.Segment, number)] = defectInvalid
		}
		for _, number := range found.Unread {
			defects[getHeldPiece(found.Segment, number)] = defectUnread
		}
	}
	return defects
}
