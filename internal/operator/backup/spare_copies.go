package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

const (
	maxCopyAttempts = 3
	// copyTimeoutFactor node timeouts transfer the largest piece at 40 kB/s.
	copyTimeoutFactor = 6
)

// listSurplusPieces returns the verified pieces that have no slot because their holders have another, if only they make
// the segment recoverable.
func (plan *matching) listSurplusPieces(nodes *fleet.Table) (surplus []heldPiece) {
	isAvailable := func(alias ids.NodeAlias) bool {
		return nodes.GetNode(alias) != nil && nodes.GetFacts(alias).IsRetrievable()
	}
	var isCovered slotSet
	pieceCount := 0
	for number, slot := range plan.segment.Slots {
		if plan.isMatched[number] && isAvailable(slot.Alias) {
			isCovered[number] = true
			pieceCount++
		}
	}
	if pieceCount >= ids.RequiredPieces {
		return nil
	}
	for _, alias := range slices.Sorted(maps.Keys(plan.heldNumbers)) {
		for _, number := range plan.heldNumbers[alias] {
			if !isCovered[number] && isAvailable(alias) {
				isCovered[number] = true
				surplus = append(surplus, heldPiece{ids.PieceID{Segment: plan.segment.ID, Number: number}, alias})
			}
		}
	}
	if pieceCount+len(surplus) < ids.RequiredPieces {
		return nil
	}
	return surplus
}

// selectSpareNode returns a random node that accepts uploads and has no piece of the segment, or nil.
func (plan *matching) selectSpareNode(nodes *fleet.Table) (spare *fleet.Node) {
	candidateCount := 0
	for node := range nodes.AllNodes() {
		if _, isHolder := plan.segment.FindSlot(node.Alias); isHolder || plan.heldNumbers[node.Alias] != nil || !node.Facts.IsSelectable() {
			continue
		}
		candidateCount++
		if rand.N(candidateCount) == 0 {
			spare = node
		}
	}
	return spare
}

// copySurplusPieces adds the adoption of a copy of each to plan. It requires that no node gets filters.
func (run *adopter) copySurplusPieces(ctx context.Context, plan *matching, nodes *fleet.Table) {
	for _, piece := range plan.listSurplusPieces(nodes) {
		isCopied := false
		for attempt := 0; attempt < maxCopyAttempts && !isCopied; attempt++ {
			spare := plan.selectSpareNode(nodes)
			isCopied = spare != nil && run.copyPiece(ctx, plan, piece.PieceID, nodes.GetNode(piece.alias), spare) == nil
			if isCopied {
				plan.adoptPiece(spare.Alias, piece.Number)
			}
		}
		if !isCopied {
			run.deferNode(piece.alias)
		}
	}
}

// copyPiece relies on target, which verifies the piece against the segment's root.
func (run *adopter) copyPiece(ctx context.Context, plan *matching, id ids.PieceID, source, target *fleet.Node) error {
	ctx, cancel := context.WithTimeout(ctx, copyTimeoutFactor*cmp.Or(run.config.NodeTimeout, verify.DefaultNodeTimeout))
	defer cancel()
	signOrder := func(node *fleet.Node, request order.Order) order.Order {
		request.Piece = id
		request.SizeLimit = plan.segment.PieceSize
		request.Expiry = run.config.Cluster.GetControlTime().Add(listOrderLifetime)
		request.KeyVersion = node.KeyVersion
		run.config.Cluster.GetKeyring().SignOrder(node.ID, &request)
		return request
	}
	get := &piecerpc.Call{
		Node: piecerpc.Node{ID: source.ID, Address: source.Address},
		Gets: []piecerpc.GetItem{{Order: signOrder(source, order.Order{Action: order.ActionGet, CommitDeadline: order.UnreportedRead})}},
	}
	if err := run.config.Pool.Do(ctx, get); err != nil {
		return err
	}
	defer get.Release()
	piece := get.GetResults[0]
	if piece.Status != piecerpc.StatusOK {
		return fmt.Errorf("the read of piece %s has status %q", id, piece.Status)
	}
	put := &piecerpc.Call{Node: piecerpc.Node{ID: target.ID, Address: target.Address}, Puts: []piecerpc.PutItem{{
		// With this deadline, the run after an interruption finds the copy.
		Order: signOrder(target, order.Order{Action: order.ActionPut, CommitDeadline: run.lostSince}),
		Root:  plan.segment.Root, ShareSize: plan.segment.ShareSize, Path: slices.Clone(piece.Proof), Data: slices.Clone(piece.Data),
	}}}
	if err := run.config.Pool.Do(ctx, put); err != nil {
		return err
	}
	defer put.Release()
	if status := put.PutResults[0].Status; status != piecerpc.StatusOK {
		return fmt.Errorf("the copy of piece %s has status %q", id, status)
	}
	return nil
}
