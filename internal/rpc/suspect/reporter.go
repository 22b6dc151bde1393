// Package suspect reports pieces that a download or a repair could not read, so
// that their holders are challenged. A report is never evidence against a node.
package suspect

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/auditpb"
)

const (
	// MaxBatchSize is the number of nodes in one request. Further reports are
	// dropped until the next; random audits reach those nodes regardless.
	MaxBatchSize  = 4096
	flushInterval = 500 * time.Millisecond
	flushTimeout  = 5 * time.Second
)

// Reporter batches reports and sends them to the control leader. It is safe for
// concurrent use.
type Reporter struct {
	router *router.Router
	logger *slog.Logger

	mutex sync.Mutex
	// pending keeps one piece per node.
	pending    map[ids.NodeAlias]ids.PieceID
	lostPieces []*auditpb.Stripe
}

// NewReporter returns a reporter for a worker or a coordinator. It sends nothing
// until Run is called.
func NewReporter(coordinators *router.Router, logger *slog.Logger) *Reporter {
	return &Reporter{router: coordinators, logger: logger, pending: map[ids.NodeAlias]ids.PieceID{}}
}

// ReportPiece records that the node alias did not deliver piece, for any reason. It
// does not block. The node gets extra random challenges, and one for piece unless
// its slot is already marked lost.
func (reporter *Reporter) ReportPiece(alias ids.NodeAlias, piece ids.PieceID) {
	reporter.mutex.Lock()
	defer reporter.mutex.Unlock()
	if len(reporter.pending) < MaxBatchSize {
		reporter.pending[alias] = piece
	}
}

// ReportLoss records that a repair has marked the slot of a listed piece lost, so that its
// holder is challenged for it although it can no longer be drawn. It does not block.
func (reporter *Reporter) ReportLoss(alias ids.NodeAlias, challenge reputation.Challenge) {
	reporter.mutex.Lock()
	defer reporter.mutex.Unlock()
	if len(reporter.lostPieces) < MaxBatchSize {
		reporter.lostPieces = append(reporter.lostPieces, auditpb.NewStripe(alias, challenge))
	}
}

// Run sends reports until ctx ends.
func (reporter *Reporter) Run(ctx context.Context) error {
	poll.RunAtEachTick(ctx, flushInterval, func() {
		if err := reporter.sendPending(ctx); err != nil && ctx.Err() == nil {
			reporter.logger.Warn("reports of suspect pieces were dropped", "error", err)
		}
	})
	return nil
}

func (reporter *Reporter) sendPending(ctx context.Context) error {
	request := &auditpb.ReportSuspectsRequest{}
	reporter.mutex.Lock()
	for alias, piece := range reporter.pending {
		request.Pieces = append(request.Pieces, auditpb.NewPiece(alias, piece, 0))
	}
	clear(reporter.pending)
	request.LostPieces = reporter.lostPieces
	reporter.lostPieces = nil
	reporter.mutex.Unlock()
	if len(request.Pieces)+len(request.LostPieces) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	_, err := router.CallMethod(
		ctx,
		reporter.router,
		ids.ControlGroup,
		auditpb.NewAuditSuspectsClient,
		auditpb.AuditSuspectsClient.ReportSuspects,
		request,
	)
	return err
}
