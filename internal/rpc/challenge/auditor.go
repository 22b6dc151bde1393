// Package challenge asks storage nodes for shares and pieces, and verifies the answers. It
// is the side of audits that runs in workers and gateways.
package challenge

import (
	"bytes"
	"context"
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
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

// maxQueueDelay is the wait within this process after which a challenge may be void.
const maxQueueDelay = 3 * time.Second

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
	// ExtraCount is reputation.Challenge.ExtraStripeCount.
	ExtraCount int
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
	Fleet     fleet.Source
	Scheduler *transfer.Scheduler
	Keys      *order.Keyring
}

// AuditStripe fetches the stripe's share from every holder with the get that
// downloads use, and waits for the answers until audit.timeout. now is the control
// time. A holder that this process could not ask has reputation.OutcomeVoid.
func (auditor *Auditor) AuditStripe(ctx context.Context, stripe *Stripe, now clustertime.Time) Result {
	stripes := merkle.StripeRange{First: stripe.Index, Count: 1 + stripe.ExtraCount}
	if stripe.Geometry.ValidateRange(stripes) != nil {
		return Result{Outcomes: make([]reputation.Outcome, len(stripe.Holders))}
	}
	view, _ := auditor.Fleet.GetView()
	timeout := settings.AuditTimeout.Get(view.Settings)
	segment := &transfer.Segment{ID: stripe.Segment, Root: stripe.Root, Geometry: stripe.Geometry}
	answers := make([]answer, len(stripe.Holders))
	var reads []*transfer.Read
	for index, holder := range stripe.Holders {
		answers[index].outcome = transfer.OutcomeLocal
		node := view.Nodes.GetNode(holder.Alias)
		if node == nil {
			continue
		}
		piece := ids.PieceID{Segment: stripe.Segment, Number: holder.Number}
		getOrder := SignGetOrder(auditor.Keys, node, piece, uint32(stripe.Geometry.PieceLength), now)
		reads = append(reads, &transfer.Read{
			Segment:       segment,
			Stripes:       stripes,
			Holders:       []transfer.Holder{{Node: node, Number: holder.Number, Order: &getOrder}},
			RequiredCount: 1,
			Tag:           &answers[index],
		})
	}
	auditor.collectAnswers(ctx, reads, timeout)
	result := evaluateStripe(stripe, answers)
	for index, answer := range answers {
		if answer.nodeTime > settings.ServiceResponseTimeout.Get(view.Settings) {
			result.LateAliases = append(result.LateAliases, stripe.Holders[index].Alias)
		}
	}
	return result
}

// collectAnswers stores the answer to each of reads in its Tag. Like a download, it asks a busy node
// again, so that other readers cannot make a challenge pending.
func (auditor *Auditor) collectAnswers(ctx context.Context, reads []*transfer.Read, timeout time.Duration) {
	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(ctx, timeout+maxQueueDelay)
	defer cancel()
	session := auditor.Scheduler.NewSession(newSessionConfig(timeout))
	defer session.Close()
	session.AddReads(reads...)
	for pendingCount := len(reads); pendingCount > 0; {
		events, err := session.Wait(ctx)
		if err != nil {
			return
		}
		for _, read := range events.Reads {
			result := read.Tag.(*answer)
			wasBusy := result.outcome == transfer.OutcomeBusy
			*result = getAnswer(read)
			result.data = bytes.Clone(result.data)
			read.Release()
			if wasBusy && result.outcome == transfer.OutcomeOK {
				result.nodeTime = time.Since(startedAt)
			}
			if result.outcome != transfer.OutcomeBusy || time.Since(startedAt) >= timeout {
				pendingCount--
				continue
			}
			session.AddReads(&transfer.Read{
				Segment: read.Segment, Stripes: read.Stripes, Holders: read.Holders, RequiredCount: 1, Tag: result,
			})
		}
	}
}

// newSessionConfig puts a challenge ahead of the process's other reads from its node. A node that answers
// "busy" gets one call per pause, and their retries would otherwise take each of those calls.
func newSessionConfig(timeout time.Duration) transfer.SessionConfig {
	return transfer.SessionConfig{CallTimeout: max(timeout, 1), Slack: -order.TransferLifetime, IsUnrecorded: true}
}

// SignGetOrder returns an order for piece that node cannot distinguish from a download's.
func SignGetOrder(
	keys *order.Keyring, node *fleet.Node, piece ids.PieceID, pieceSize uint32, now clustertime.Time,
) order.Order {
	getOrder := order.Order{
		Action: order.ActionGet, Piece: piece, SizeLimit: pieceSize,
		Expiry: now.Add(order.TransferLifetime), KeyVersion: node.KeyVersion,
	}
	keys.SignOrder(node.ID, &getOrder)
	return getOrder
}

// answer is what one holder returned.
type answer struct {
	outcome transfer.Outcome
	// data is set for a verified range, and for a share that failed its proof.
	data []byte
	// nodeTime is set for a verified range.
	nodeTime time.Duration
	// isRefused is transfer.Failure.IsRefused.
	isRefused bool
}

// getAnswer takes a read of one holder that has ended.
func getAnswer(read *transfer.Read) answer {
	if read.IsComplete() {
		return answer{outcome: transfer.OutcomeOK, data: read.Ranges[0].Data, nodeTime: read.Ranges[0].NodeTime}
	}
	failure := &read.Failures[0]
	return answer{outcome: failure.Outcome, data: failure.Data, isRefused: failure.IsRefused}
}

// evaluateStripe takes the answers of the holders of stripe, in their order. Only the
// Merkle proof fails a node, so neither the uploader nor other nodes can cause that.
func evaluateStripe(stripe *Stripe, answers []answer) Result {
	result := Result{Outcomes: make([]reputation.Outcome, len(answers))}
	var receivedShares, provenShares []erasure.Share
	for index, answer := range answers {
		result.Outcomes[index] = convertOutcome(answer.outcome)
		share := erasure.Share{Number: stripe.Holders[index].Number, Data: answer.data}
		if answer.data != nil {
			receivedShares = append(receivedShares, share)
		}
		if answer.outcome == transfer.OutcomeOK {
			provenShares = append(provenShares, share)
		}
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

// convertOutcome leaves the challenge pending after a rejected order. It is retried with a new
// order, which an honest node accepts, and a node that keeps rejecting reaches the deadline.
func convertOutcome(outcome transfer.Outcome) reputation.Outcome {
	switch outcome {
	case transfer.OutcomeOK:
		return reputation.OutcomePassed
	case transfer.OutcomeMissing:
		return reputation.OutcomeNotFound
	case transfer.OutcomeCorrupt:
		return reputation.OutcomeInvalidProof
	case transfer.OutcomeLocal, transfer.OutcomeCanceled:
		return reputation.OutcomeVoid
	default:
		return reputation.OutcomeUnanswered
	}
}
