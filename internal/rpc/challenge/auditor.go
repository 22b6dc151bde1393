// Package challenge asks storage nodes for shares and pieces, and verifies the answers. It
// is the side of audits that runs in workers and gateways.
package challenge

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/coding/erasure"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// orderLifetime equals that of a download's orders, so that a node cannot distinguish them.
const orderLifetime = time.Hour

// Holder is a node that is asked for its share.
type Holder struct {
	Alias  ids.NodeAlias
	Number ids.PieceNumber
}

// Stripe names one stripe of a segment and the holders to ask. With a single holder
// it is a single-share challenge.
type Stripe struct {
	Segment  ids.SegmentID
	Root     ids.Hash
	Geometry merkle.Geometry
	Index    int
	// Holders have distinct piece numbers.
	Holders []Holder
}

// Result is the result of auditing a Stripe.
type Result struct {
	// Outcomes is parallel to Stripe.Holders.
	Outcomes []reputation.Outcome
	// LateAliases lists the holders that passed after service.response_timeout.
	LateAliases []ids.NodeAlias
	// WrongShares lists the shares that the code's redundancy located as wrong. It is
	// not evidence: a majority of colluding nodes can present another codeword.
	WrongShares []ids.PieceNumber
	// Inconsistent is set if shares with valid proofs are not one codeword, which
	// only the uploader can cause.
	Inconsistent bool
}

// Auditor audits stripes. It is safe for concurrent use.
type Auditor struct {
	Fleet fleet.Source
	Pool  *piecerpc.Pool
	Keys  *order.Keyring
}

// AuditStripe fetches the stripe's share from every holder with the get that
// downloads use, and waits for the answers until audit.timeout. now is the control
// time. A holder that this process could not ask has reputation.OutcomeVoid.
func (auditor *Auditor) AuditStripe(ctx context.Context, stripe *Stripe, now clustertime.Time) Result {
	stripes := merkle.StripeRange{First: stripe.Index, Count: 1}
	if stripe.Geometry.ValidateRange(stripes) != nil {
		return Result{Outcomes: make([]reputation.Outcome, len(stripe.Holders))}
	}
	view, _ := auditor.Fleet.GetView()
	ctx, cancel := context.WithTimeout(ctx, settings.AuditTimeout.Get(view.Settings))
	defer cancel()

	calls := make([]piecerpc.Call, len(stripe.Holders))
	gets := make([]piecerpc.GetItem, len(stripe.Holders))
	done := make(chan *piecerpc.Call, len(calls))
	startedCount := 0
	startedAt := time.Now()
	for index, holder := range stripe.Holders {
		node := view.Nodes.GetNode(holder.Alias)
		if node == nil {
			calls[index].Err = piecerpc.ErrLocal
			continue
		}
		piece := ids.PieceID{Segment: stripe.Segment, Number: holder.Number}
		getOrder := SignGetOrder(auditor.Keys, node, piece, uint32(stripe.Geometry.PieceLength), now)
		gets[index] = piecerpc.GetItem{FirstStripe: uint32(stripe.Index), StripeCount: 1, Order: getOrder}
		calls[index].Tag = index
		calls[index].Node, calls[index].Gets = piecerpc.Node{ID: node.ID, Address: node.Address}, gets[index:index+1]
		auditor.Pool.Start(ctx, &calls[index], done)
		startedCount++
	}
	isLate := make([]bool, len(calls))
	for range startedCount {
		call := <-done
		isLate[call.Tag] = time.Since(startedAt) > settings.ServiceResponseTimeout.Get(view.Settings)
	}
	answers := make([]Answer, len(calls))
	for index := range calls {
		if answers[index].Err = calls[index].Err; calls[index].Err == nil {
			answers[index].GetResult = calls[index].GetResults[0]
			defer calls[index].Release()
		}
	}
	result := judgeStripe(stripe, answers)
	for index, outcome := range result.Outcomes {
		if isLate[index] && outcome == reputation.OutcomePassed {
			result.LateAliases = append(result.LateAliases, stripe.Holders[index].Alias)
		}
	}
	return result
}

// SignGetOrder returns an order for piece that node cannot distinguish from a download's.
func SignGetOrder(
	keys *order.Keyring, node *fleet.Node, piece ids.PieceID, pieceSize uint32, now clustertime.Time,
) order.Order {
	getOrder := order.Order{
		Action: order.ActionGet, Piece: piece, SizeLimit: pieceSize,
		Expiry: now.Add(orderLifetime), KeyVersion: node.KeyVersion,
	}
	keys.SignOrder(node.ID, &getOrder)
	return getOrder
}

// Answer is what one holder returned: a GetResult, or the error of the call.
type Answer struct {
	piecerpc.GetResult
	Err error
}

// judgeStripe verifies answers, which is parallel to the holders of stripe. Only the
// Merkle proof fails a node, so neither the uploader nor other nodes can cause that.
func judgeStripe(stripe *Stripe, answers []Answer) Result {
	result := Result{Outcomes: make([]reputation.Outcome, len(answers))}
	stripes := merkle.StripeRange{First: stripe.Index, Count: 1}
	_, shareLength := stripe.Geometry.GetByteRange(stripes)
	var receivedShares, provenShares []erasure.Share
	for index, answer := range answers {
		share := erasure.Share{Number: stripe.Holders[index].Number, Data: answer.Data}
		outcome := classifyAnswer(answer)
		if outcome == reputation.OutcomePassed {
			if len(share.Data) == shareLength {
				receivedShares = append(receivedShares, share)
			}
			if merkle.VerifyRange(stripe.Root, stripe.Geometry, share.Number, stripes, share.Data, answer.Proof) == nil {
				provenShares = append(provenShares, share)
			} else {
				outcome = reputation.OutcomeInvalidProof
			}
		}
		result.Outcomes[index] = outcome
	}
	if len(receivedShares) <= ids.RequiredPieces {
		return result
	}
	var err error
	result.WrongShares, err = erasure.LocateErrors(receivedShares)
	isLocated := func(share erasure.Share) bool { return slices.Contains(result.WrongShares, share.Number) }
	if len(provenShares) > ids.RequiredPieces && (err != nil || slices.ContainsFunc(provenShares, isLocated)) {
		// The decoder may have followed colluding nodes, so only proven shares decide.
		offCode, err := erasure.LocateErrors(provenShares)
		result.Inconsistent = err != nil || len(offCode) > 0
	}
	return result
}

// classifyAnswer returns OutcomePassed for an answer that has a share to verify.
//
// A rejected order leaves the challenge owed. It is retried with a new order, which
// an honest node accepts, and a node that keeps rejecting reaches the deadline.
func classifyAnswer(answer Answer) reputation.Outcome {
	switch {
	case errors.Is(answer.Err, piecerpc.ErrLocal):
		return reputation.OutcomeVoid
	case answer.Err != nil:
		return reputation.OutcomeUnanswered
	case answer.Status == piecerpc.StatusOK:
		return reputation.OutcomePassed
	case answer.Status == piecerpc.StatusNotFound:
		return reputation.OutcomeNotFound
	case answer.Status == piecerpc.StatusCorrupt:
		return reputation.OutcomeInvalidProof
	default:
		return reputation.OutcomeUnanswered
	}
}
