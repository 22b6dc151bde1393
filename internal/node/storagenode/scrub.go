package storagenode

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/node/piecestore"
	"github.com/nimbara/nimbara/proto/nodepb"
)

const (
	defaultScrubInterval = time.Minute
	// A pass over the store takes at most scrubStepsPerPass steps (30 days), and the
	// next pass starts scrubStepsBetweenPasses steps (1 day) later.
	scrubStepsPerPass       = 30 * 24 * 60
	scrubStepsBetweenPasses = 24 * 60
	minScrubStepBytes       = 16 << 20
	// scrubBurstBytes is the amount that a step reads without a pause.
	scrubBurstBytes = 128 << 10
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
	interval := cmp.Or(n.options.ScrubInterval, defaultScrubInterval)
	// The nodes of one host start together, and share its cores and disk.
	if poll.SleepFor(ctx, interval/2+rand.N(interval)) != nil {
		return
	}
	poll.RunNowAndAtEachTick(ctx, interval, func() {
		if idleSteps > 0 {
			idleSteps--
		} else if err := n.scrubStep(ctx, &position, interval/2); err != nil {
			if ctx.Err() == nil {
				n.logger.Warn("scrub failed; retrying", "error", err)
			}
		} else if position == (piecestore.ScrubPosition{}) {
			idleSteps = scrubStepsBetweenPasses
		}
		reporter.reportStep(ctx)
	})
}

// newScrubPacer returns a function that spreads stepBytes of reads over about duration, so
// that they delay no request for long. Its pauses are random, so that nodes do not read in phase.
func newScrubPacer(ctx context.Context, stepBytes int64, duration time.Duration) func(byteCount int64) {
	var burstBytes int64
	return func(byteCount int64) {
		burstBytes += byteCount
		if burstBytes >= scrubBurstBytes {
			meanPause := float64(duration) * float64(burstBytes) / float64(stepBytes)
			_ = poll.SleepFor(ctx, time.Duration(2*rand.Float64()*meanPause)) // Scrub checks ctx.
			burstBytes = 0
		}
	}
}

// scrubStep advances and saves position, with pauses that total about duration.
func (n *node) scrubStep(ctx context.Context, position *piecestore.ScrubPosition, duration time.Duration) error {
	start := *position
	stepBytes := max(n.store.GetUsage().PieceBytes/scrubStepsPerPass, minScrubStepBytes)
	pace := newScrubPacer(ctx, stepBytes, duration)
	for remainingBytes := stepBytes; remainingBytes > 0; {
		next, byteCount, err := n.store.Scrub(ctx, *position, remainingBytes, pace)
		*position = next
		remainingBytes -= byteCount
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
		err := n.callOnce(
			ctx,
			n.session.Load(),
			reportTimeout,
			func(ctx context.Context, service nodepb.NodeServiceClient) error {
				_, err := service.ReportDamagedPieces(ctx, request)
				return err
			},
		)
		if err != nil {
			n.logger.Warn("cannot report damaged pieces; retrying",
				"piece_count", len(reporter.unreported), "error", err)
			reporter.retrySteps = min(max(2*reporter.retrySteps, 1), maxReportRetrySteps)
			reporter.remainingSteps = reporter.retrySteps
			return
		}
	}
	reporter.unreported = reporter.unreported[len(batch):]
	reporter.retrySteps = 0
}
