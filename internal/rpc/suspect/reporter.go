// Package suspect reports pieces that a download or a repair could not read, so
// that their holders are challenged. A report is never evidence against a node.
package suspect

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/auditpb"
)

const (
	// MaxBatchSize is the number of pieces in one request. Further reports are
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

	// flushing admits one Flush at a time.
	flushing *semaphore.Weighted

	mutex      sync.Mutex
	pending    map[heldPiece]*auditpb.Piece
	lostPieces []*auditpb.Stripe
}

type heldPiece struct {
	alias ids.NodeAlias
	id    ids.PieceID
}

// NewReporter returns a reporter for a worker or a coordinator. It sends nothing
// until Run is called.
func NewReporter(coordinators *router.Router, logger *slog.Logger) *Reporter {
	return &Reporter{
		router:   coordinators,
		logger:   logger,
		flushing: semaphore.NewWeighted(1),
		pending:  map[heldPiece]*auditpb.Piece{},
	}
}

// ReportPiece records that the node alias did not deliver piece, for any reason. It
// does not block. The node gets extra random challenges, and one for piece unless
// its slot is already marked lost.
func (reporter *Reporter) ReportPiece(alias ids.NodeAlias, piece ids.PieceID) {
	reporter.ReportStripes(alias, piece, merkle.StripeRange{})
}

// ReportStripes is ReportPiece for a read of stripes. Each of its shares is challenged.
func (reporter *Reporter) ReportStripes(alias ids.NodeAlias, piece ids.PieceID, stripes merkle.StripeRange) {
	report := auditpb.NewPiece(alias, piece, 0)
	report.FirstStripe = uint32(stripes.First)
	report.StripeCount = uint32(stripes.Count)
	reporter.mutex.Lock()
	defer reporter.mutex.Unlock()
	if len(reporter.pending) < MaxBatchSize {
		reporter.pending[heldPiece{alias, piece}] = report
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
	poll.RunAtEachTick(ctx, flushInterval, func() { reporter.Flush(ctx) })
	return nil
}

// Flush returns when the control leader has received all earlier reports, when they have been dropped, or
// when ctx ends.
func (reporter *Reporter) Flush(ctx context.Context) {
	if reporter.flushing.Acquire(ctx, 1) != nil {
		return
	}
	defer reporter.flushing.Release(1)
	if err := reporter.sendPending(ctx); err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		reporter.logger.Warn("reports of suspect pieces were dropped", "error", err)
	}
}

func (reporter *Reporter) sendPending(ctx context.Context) error {
	request := &auditpb.ReportSuspectsRequest{}
	reporter.mutex.Lock()
	request.Pieces = slices.Collect(maps.Values(reporter.pending))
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
