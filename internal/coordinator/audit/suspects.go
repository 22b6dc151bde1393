package audit

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/rpc/suspect"
	"github.com/nimbara/nimbara/proto/auditpb"
)

const (
	// maxDirectedPerSecond keeps reports, which are untrusted, to a small part of the
	// audit traffic.
	maxDirectedPerSecond = 32
	// directedOpenLimit keeps reports from filling a node's limit of open challenges.
	directedOpenLimit = 8
	// maxReportsPerNode bounds the queue of one node. A further report replaces a random one.
	maxReportsPerNode = 8
)

// suspectQueue has the reported stripes that have yet to be challenged. The proof of a range does not
// identify its wrong share, so each is challenged in turn. The zero value is empty.
type suspectQueue struct {
	reports    map[ids.NodeAlias][]*auditpb.Piece
	nextTakeAt clustertime.Time
}

// addReport takes the ownership of report.
func (queue *suspectQueue) addReport(report *auditpb.Piece) {
	if queue.reports == nil {
		queue.reports = map[ids.NodeAlias][]*auditpb.Piece{}
	}
	alias := ids.NodeAlias(report.Alias)
	reports := queue.reports[alias]
	isQueued := slices.ContainsFunc(reports, func(queued *auditpb.Piece) bool {
		return bytes.Equal(queued.SegmentId, report.SegmentId) &&
			queued.FirstStripe+queued.StripeCount == report.FirstStripe+report.StripeCount
	})
	switch {
	case isQueued:
	case len(reports) < maxReportsPerNode:
		queue.reports[alias] = append(reports, report)
	default:
		reports[rand.N(len(reports))] = report
	}
}

// takeShares returns the next shares to challenge, from the nodes in turn. countOpen returns the
// number of a node's open challenges.
func (queue *suspectQueue) takeShares(
	countOpen func(ids.NodeAlias) int, now clustertime.Time,
) (shares []*auditpb.Piece) {
	if now < queue.nextTakeAt {
		return nil
	}
	for takenCount := range directedOpenLimit {
		for alias := range queue.reports {
			if len(shares) == maxDirectedPerSecond {
				break
			}
			if countOpen(alias)+takenCount < directedOpenLimit {
				shares = append(shares, queue.takeShare(alias))
			}
		}
	}
	queue.nextTakeAt = now.Add(time.Duration(len(shares)) * time.Second / maxDirectedPerSecond)
	return shares
}

// takeShare moves the first report of alias to the end of its queue, or removes it with its last share.
func (queue *suspectQueue) takeShare(alias ids.NodeAlias) *auditpb.Piece {
	report := queue.reports[alias][0]
	share := proto.CloneOf(report)
	share.StripeCount = min(report.StripeCount, 1)
	queue.reports[alias] = queue.reports[alias][1:]
	if report.StripeCount > 1 {
		report.FirstStripe++
		report.StripeCount--
		queue.reports[alias] = append(queue.reports[alias], report)
	}
	if len(queue.reports[alias]) == 0 {
		delete(queue.reports, alias)
	}
	return share
}

// countOpenChallenges counts the pending challenges of alias, and the issued ones beyond half of
// reputation.MaxOpenChallenges. Slow rounds can keep that many issued to a node that answers at once.
// The drawCount random challenges of the same round count as issued, so directed ones cannot displace them.
func (service *Service) countOpenChallenges(alias ids.NodeAlias, drawCount int) int {
	nodeReputation, issuedCount := service.config.State.GetNode(alias)
	return len(nodeReputation.Pending) + max(0, issuedCount+drawCount-reputation.MaxOpenChallenges/2)
}

// ReportSuspects implements auditpb.AuditSuspectsServer.
func (service *Service) ReportSuspects(
	ctx context.Context, request *auditpb.ReportSuspectsRequest,
) (*auditpb.ReportSuspectsResponse, error) {
	current, err := service.getTerm()
	if err != nil {
		return nil, err
	}
	if len(request.Pieces) > suspect.MaxBatchSize {
		return nil, fmt.Errorf("report has %d pieces, expected at most %d: %w",
			len(request.Pieces), suspect.MaxBatchSize, rpcerror.ErrInvalidArgument)
	}
	if err := service.challengeLostPieces(ctx, current, request.LostPieces); err != nil {
		return nil, err
	}
	view, _ := service.config.Control.GetView()
	policy, _ := service.getPolicy()
	now := service.getTime(current)
	current.mutex.Lock()
	defer current.mutex.Unlock()
	for _, reported := range request.Pieces {
		alias := ids.NodeAlias(reported.Alias)
		piece, err := reported.ParseID()
		// An unknown alias counts as offline, and an offline node is challenged regardless.
		if err != nil || !service.isKnownShard(piece) || view.Nodes.GetFacts(alias).HasAny(fleet.Offline) {
			continue
		}
		current.planner.StartProbe(policy, alias, now)
		current.suspects.addReport(reported)
	}
	return &auditpb.ReportSuspectsResponse{}, nil
}

func (service *Service) isKnownShard(piece ids.PieceID) bool {
	return int(piece.Segment.Shard()) < service.config.Groups.GetShardCount()
}
