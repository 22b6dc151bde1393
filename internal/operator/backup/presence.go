package backup

import (
	"context"
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/internal/rpc/piecelist"
)

// slotSet is indexed by piece number. Each element is a separate memory location, with the slot's holder as its only writer.
type slotSet [ids.TotalPieces]bool

// encodeSlots returns stored with only the selected slots.
func encodeSlots(stored record.View, selected *slotSet) (record.View, error) {
	reduced := stored.ToSegment()
	for number, isSelected := range selected {
		if !isSelected {
			reduced.Slots[number] = record.Slot{}
		}
	}
	return encodeView(reduced)
}

// findDefects passes the missing, corrupt and unread pieces of batch to report, concurrently, and returns the number of
// pieces that remain in each segment. A piece that its node lists is not read: that takes 26 bytes instead of a share and a
// seek, and audits test the claim as they did before the restore. Only a read shows that a piece is absent.
func (run *adopter) findDefects(ctx context.Context, batch []record.View, report func(context.Context, []verify.Defects) error,
) (pieceCounts []int, err error) {
	claims := run.collectClaims(ctx, batch)
	view, _ := run.config.Cluster.GetView()
	pieceCounts = make([]int, len(batch))
	var unclaimedSegments []record.View
	for index, stored := range batch {
		selected, pieceCount := selectUnclaimedSlots(stored, &claims[index], view.Nodes)
		pieceCounts[index] = pieceCount
		if selected == (slotSet{}) {
			continue
		}
		unclaimed, err := encodeSlots(stored, &selected)
		if err != nil {
			return nil, err
		}
		unclaimedSegments = append(unclaimedSegments, unclaimed)
	}
	config := run.config
	config.ReportDefects = func(ctx context.Context, _ []record.View, segments []verify.Defects) error {
		for _, defects := range segments {
			index, _ := slices.BinarySearchFunc(batch, defects.Segment.GetID(), func(stored record.View, id ids.SegmentID) int {
				return piecelist.CompareSegments(stored.GetID(), id)
			})
			pieceCounts[index] -= len(defects.Invalid) + len(defects.Unread)
			for _, number := range defects.Unread {
				run.failedNodes.LoadOrStore(defects.Segment.GetSlot(number).Alias, true)
			}
		}
		return report(ctx, segments)
	}
	_, err = verify.VerifySegments(ctx, config, func(_ context.Context, visit func([]record.View) error) error {
		return visitChunks(unclaimedSegments, visit)
	})
	return pieceCounts, err
}

// collectClaims returns the intact slots of each segment whose holders list the piece, at any age.
func (run *adopter) collectClaims(ctx context.Context, batch []record.View) []slotSet {
	view, _ := run.config.Cluster.GetView()
	var listings []*listing
	for node := range view.Nodes.AllNodes() {
		hasFailed := run.hasFailed(node.Alias)
		if !node.Facts.IsFinal() && (node.Facts.IsReachable() || !hasFailed) {
			listings = append(listings, &listing{config: &run.config, alias: node.Alias, hasFailed: hasFailed})
		}
	}
	claims := make([]slotSet, len(batch))
	visitListings(ctx, batch, listings, run.getListingConcurrency(), func(list *listing, index int, entry piecelist.Entry) {
		for _, number := range entry.ListNumbers() {
			if slot := batch[index].GetSlot(number); slot.Alias == list.alias && !slot.Lost {
				claims[index][number] = true
			}
		}
	})
	for _, list := range listings {
		if list.err == nil {
			run.failedNodes.Delete(list.alias)
		}
	}
	return claims
}

// selectUnclaimedSlots returns the slots to read, and the number of those and the claimed ones. It omits the slots
// that no result would mark, unless the segment needs them to be recoverable.
func selectUnclaimedSlots(stored record.View, isClaimed *slotSet, nodes *fleet.Table) (selected slotSet, pieceCount int) {
	for _, isSet := range isClaimed {
		if isSet {
			pieceCount++
		}
	}
	isRecoverable := pieceCount >= ids.RequiredPieces
	for number := range ids.PieceNumber(ids.TotalPieces) {
		slot := stored.GetSlot(number)
		if isClaimed[number] || slot.IsEmpty() || isRecoverable && (slot.Lost || nodes.GetFacts(slot.Alias).IsFinal()) {
			continue
		}
		selected[number] = true
		pieceCount++
	}
	return selected, pieceCount
}
