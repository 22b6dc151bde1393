package admin

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// NodeAudit is the audit record of one node.
type NodeAudit struct {
	NodeID        ids.NodeID    `json:"node_id"`
	Alias         ids.NodeAlias `json:"alias"`
	State         fleet.State   `json:"state"`
	Facts         fleet.Facts   `json:"-"`
	Offline       bool          `json:"offline"`
	Region        string        `json:"region"`
	Address       string        `json:"address"`
	Vetted        bool          `json:"vetted"`
	Paid          bool          `json:"paid"`
	PieceCount    int64         `json:"piece_count"`
	AuditsPassed  uint64        `json:"audits_passed"`
	AuditsFailed  uint64        `json:"audits_failed"`
	AuditsPending int           `json:"audits_pending"`
	Score         float64       `json:"score"`
	ScoreLimit    float64       `json:"score_limit"`
	Profile
	// Unreported is Member.IsUnreported. Only GetCurrentNodeAudit sets it.
	Unreported bool `json:"unreported"`
	// LastAuditPassedAt is nil if no pass is recorded.
	LastAuditPassedAt *time.Time `json:"last_audit_passed_at"`
	// Serving is false from ServiceScoreLimit until the node has recovered.
	Serving           bool    `json:"serving"`
	ServiceScore      float64 `json:"service_score"`
	ServiceScoreLimit float64 `json:"service_score_limit"`
	// Verdict is nil if the node was never suspended or disqualified.
	Verdict  *AuditVerdict  `json:"verdict"`
	Owed     []PendingAudit `json:"owed"`
	Failures []AuditFailure `json:"failures"`
}

// DescribePay returns the effect of the node's facts on its storage pay.
func (report NodeAudit) DescribePay() string {
	switch {
	case report.Facts.IsPayDeferred():
		return "pay deferred"
	case !report.Paid:
		return "not paid"
	case report.Facts.HasAny(fleet.Unserving):
		return "paid, because most nodes failed together"
	default:
		return "paid"
	}
}

// AuditVerdict is the last suspension, reinstatement or disqualification.
type AuditVerdict struct {
	Time   time.Time `json:"time"`
	Reason string    `json:"reason"`
}

// ChallengedShare identifies what a challenge asked for, and when it became owed or failed.
type ChallengedShare struct {
	Time        time.Time       `json:"time"`
	SegmentID   ids.SegmentID   `json:"segment_id"`
	PieceNumber ids.PieceNumber `json:"piece_number"`
	StripeIndex uint32          `json:"stripe_index"`
}

// PendingChallenge is a challenge that the node has yet to answer.
type PendingAudit struct {
	ChallengedShare
	// OnlineSeconds is the time that has counted toward containment.deadline.
	OnlineSeconds float64 `json:"online_seconds"`
	Overdue       bool    `json:"overdue"`
}

// AuditFailure is a failed challenge.
type AuditFailure struct {
	ChallengedShare
	Cause   string `json:"cause"`
	Cleared bool   `json:"cleared"`
}

func newChallengedShare(challenge reputation.Challenge, at time.Time) ChallengedShare {
	return ChallengedShare{
		Time:        at,
		SegmentID:   challenge.Piece.Segment,
		PieceNumber: challenge.Piece.Number,
		StripeIndex: challenge.StripeIndex,
	}
}

func convertPassTime(passedAt clustertime.Time) *time.Time {
	if passedAt == 0 {
		return nil
	}
	return new(passedAt.ToUTC())
}

func convertNodeAudit(node *auditpb.NodeAudit) (NodeAudit, error) {
	id, err := ids.NodeIDFromBytes(node.NodeId)
	var record reputation.Record
	node.Counters.CopyTo(&record)
	node.History.CopyTo(&record)
	facts := fleet.Facts(node.Facts)
	report := NodeAudit{
		Profile:       convertProfile(node.Record),
		NodeID:        id,
		Alias:         ids.NodeAlias(node.Alias),
		State:         facts.Summarize(),
		Facts:         facts,
		Offline:       facts.MatchesState(fleet.StateOffline),
		Region:        node.Region,
		Address:       node.Address,
		Vetted:        record.Vetted,
		Paid:          facts.IsPaid(),
		PieceCount:    node.PieceCount,
		AuditsPassed:  record.Passed,
		AuditsFailed:  record.Failed,
		AuditsPending: len(record.Pending),
		Score:         record.Score.ToFloat(),
		ScoreLimit:    reputation.ScoreLimit.ToFloat(),
		Owed:          []PendingAudit{},
		Failures:      []AuditFailure{},
	}
	report.LastAuditPassedAt = convertPassTime(record.LastPassAt)
	report.Serving = !facts.HasAny(fleet.Unserving)
	report.ServiceScore = node.ServiceScore
	report.ServiceScoreLimit = node.ServiceScoreLimit
	if record.StatusChangedAt != 0 {
		report.Verdict = &AuditVerdict{Time: record.StatusChangedAt.ToUTC(), Reason: record.StatusReason}
	}
	for _, pending := range record.Pending {
		report.Owed = append(
			report.Owed,
			PendingAudit{
				newChallengedShare(pending.Challenge, pending.OpenedAt.ToUTC()),
				pending.OnlineAge.Seconds(),
				pending.Overdue,
			},
		)
	}
	for _, failure := range record.Failures {
		report.Failures = append(
			report.Failures,
			AuditFailure{
				newChallengedShare(failure.Challenge, failure.Time.ToUTC()),
				failure.Cause.String(),
				failure.Cleared,
			},
		)
	}
	return report, err
}

// GetNodeAudit returns the audit record of the node whose ID starts with idPrefix.
func (client *Client) GetNodeAudit(ctx context.Context, idPrefix string) (NodeAudit, error) {
	node, err := router.CallMethod(
		ctx,
		client.router,
		ids.ControlGroup,
		auditpb.NewAuditAdminClient,
		auditpb.AuditAdminClient.GetNodeAudit,
		&auditpb.GetNodeAuditRequest{Node: idPrefix},
	)
	if err != nil {
		return NodeAudit{}, err
	}
	return convertNodeAudit(node)
}

// SetNodeSuspension suspends or reinstates a node, and returns its new audit record. A
// disqualified node is reinstated only if it proves its pieces.
func (client *Client) SetNodeSuspension(
	ctx context.Context, alias ids.NodeAlias, suspend bool, reason string,
) (NodeAudit, error) {
	request := &auditpb.ChangeSuspension{Alias: uint32(alias), Suspend: suspend, Reason: reason}
	request.Precondition = getPrecondition(ctx)
	node, err := router.CallMethod(ctx, client.router, ids.ControlGroup, auditpb.NewAuditAdminClient,
		auditpb.AuditAdminClient.SetSuspension, request)
	if err != nil {
		return NodeAudit{}, err
	}
	return convertNodeAudit(node)
}
