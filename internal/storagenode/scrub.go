package storagenode

import (
	"cmp"
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/ids"
	"github.com/nimbara/nimbara/internal/piecestore"
	"github.com/nimbara/nimbara/internal/poll"
	"github.com/nimbara/nimbara/proto/nodepb"
)

const (
	defaultScrubInterval = time.Minute
	// A pass over the store takes at most scrubStepsPerPass steps (30 days), and the
	// next pass starts scrubStepsBetweenPasses steps (1 day) later.
	scrubStepsPerPass       = 30 * 24 * 60
	scrubStepsBetweenPasses = 24 * 60
	minScrubStepBytes       = 16 << 20
	// maxReportedPieces is the limit of one ReportDamagedPiecesRequest.
	maxReportedPieces   = 1024
	maxReportRetrySteps = 60
	reportTimeout       = 30 * time.Second
)

// runScrub verifies the store in small steps and reports damage, until ctx ends.
func (n *node) runScrub(ctx context.Context) {
	var position piecestore.ScrubPosition
	if err := readJSONFile(n.getPath(scrubFileName), &position); err != nil {
		n.logger.Warn("restarting the scrub", "error", err)
	}
	reporter := damageReporter{node: n}
	idleSteps := 0
	for poll.SleepFor(ctx, cmp.Or(n.options.ScrubInterval, defaultScrubInterval)) == nil {
		if idleSteps > 0 {
			idleSteps--
		} else if err := n.scrubStep(ctx, &position); err != nil {
			if ctx.Err() == nil {
				n.logger.Warn("scrub failed; retrying", "error", err)
			}
		} else if position == (piecestore.ScrubPosition{}) {
			idleSteps = scrubStepsBetweenPasses
		}
		reporter.reportStep(ctx)
	}
}

// scrubStep advances and saves position.
func (n *node) scrubStep(ctx context.Context, position *piecestore.ScrubPosition) error {
	start := *position
	for remainingBytes := max(n.store.GetUsage().PieceBytes/scrubStepsPerPass, minScrubStepBytes); remainingBytes > 0; {
		next, byteCount, err := n.store.Scrub(ctx, *position, remainingBytes)
		*position, remainingBytes = next, remainingBytes-byteCount
		if err != nil {
			return err
		}
		if next == (piecestore.ScrubPosition{}) {
			break
		}
	}
	if *position == start {
		return nil
	}
	return writeJSONFile(n.getPath(scrubFileName), position)
}

// damageReporter keeps damaged pieces until a coordinator has accepted their report.
type damageReporter struct {
	node       *node
	unreported []ids.PieceID
	// retrySteps doubles after each failure, and remainingSteps counts it down.
	retrySteps, remainingSteps int
}

// reportStep sends at most one request.
func (reporter *damageReporter) reportStep(ctx context.Context) {
	n := reporter.node
	if reporter.remainingSteps > 0 {
		reporter.remainingSteps--
		return
	}
	if len(reporter.unreported) == 0 {
		reporter.unreported = n.store.TakeDamagedPieces()
	}
	batch := reporter.unreported[:min(len(reporter.unreported), maxReportedPieces)]
	request := &nodepb.ReportDamagedPiecesRequest{}
	for _, piece := range batch {
		// A repair may have rewritten the piece since the scrub.
		if _, err := n.store.ReadPiece(piece); err != nil {
			request.PieceIds = append(append(request.PieceIds, piece.Segment[:]...), byte(piece.Number))
		}
	}
	if len(request.PieceIds) > 0 {
		err := n.callOnce(ctx, n.session.Load(), reportTimeout, func(ctx context.Context, service nodepb.NodeServiceClient) error {
			_, err := service.ReportDamagedPieces(ctx, request)
			return err
		})
		if err != nil {
			n.logger.Warn("cannot report damaged pieces; retrying", "piece_count", len(reporter.unreported), "error", err)
			reporter.retrySteps = min(max(2*reporter.retrySteps, 1), maxReportRetrySteps)
			reporter.remainingSteps = reporter.retrySteps
			return
		}
	}
	reporter.unreported, reporter.retrySteps = reporter.unreported[len(batch):], 0
}
