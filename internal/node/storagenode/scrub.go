package storagenode

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/node/piecestore"
	"github.com/nimbara/nimbara/internal/rpc/piecelist"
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
	maxUnreportedPieces = 1 << 16
	maxReportRetrySteps = 60
	reportTimeout       = 30 * time.Second
)

// scrubState is the content of the scrub's file.
type scrubState struct {
	piecestore.ScrubPosition
	// UnreportedPieces are behind the position, so only the next pass would find them again.
	UnreportedPieces []ids.PieceID `json:"unreported_pieces,omitempty"`
}

// runScrub verifies the store in small steps and reports damage, until ctx ends.
func (n *node) runScrub(ctx context.Context) {
	var saved scrubState
	if err := readJSONFile(n.getPath(scrubFileName), &saved); err != nil {
		n.logger.Warn("restarting the scrub", "error", err)
	}
	position := saved.ScrubPosition
	reporter := damageReporter{node: n, unreported: saved.UnreportedPieces}
	saveState := func() {
		reporter.collectPieces()
		state := scrubState{ScrubPosition: position, UnreportedPieces: reporter.unreported}
		if position == saved.ScrubPosition && slices.Equal(state.UnreportedPieces, saved.UnreportedPieces) {
			return
		}
		if err := writeJSONFile(n.getPath(scrubFileName), state); err != nil {
			n.logger.Warn("cannot save the scrub's state", "error", err)
			return
		}
		saved = state
	}
	saveState()
	defer saveState()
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
		saveState()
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

// scrubStep advances position, with pauses that total about duration.
func (n *node) scrubStep(ctx context.Context, position *piecestore.ScrubPosition, duration time.Duration) error {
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
	return nil
}

// damageReporter keeps damaged pieces until a coordinator has accepted their report.
type damageReporter struct {
	node       *node
	unreported []ids.PieceID
	// retrySteps doubles after each failure, and remainingSteps counts it down.
	retrySteps, remainingSteps int
}

// collectPieces takes the store's new findings, unless maxUnreportedPieces are waiting.
func (reporter *damageReporter) collectPieces() {
	if len(reporter.unreported) >= maxUnreportedPieces {
		return
	}
	isCollected := map[ids.PieceID]bool{}
	for _, piece := range reporter.unreported {
		isCollected[piece] = true
	}
	for _, piece := range reporter.node.store.TakeDamagedPieces() {
		if !isCollected[piece] {
			reporter.unreported = append(reporter.unreported, piece)
		}
	}
}

// reportStep sends at most one request.
func (reporter *damageReporter) reportStep(ctx context.Context) {
	n := reporter.node
	if reporter.remainingSteps > 0 {
		reporter.remainingSteps--
		return
	}
	batch := reporter.unreported[:min(len(reporter.unreported), maxReportedPieces)]
	pieceIDs, err := n.listDamagedPieces(batch)
	if err != nil {
		n.logger.Warn("cannot verify a piece before its report; retrying", "error", err)
		return
	}
	if len(pieceIDs) > 0 {
		if err := n.reportDamagedPieces(ctx, pieceIDs); err != nil {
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

// listDamagedPieces returns the encoded IDs of those of pieces that no repair has rewritten.
func (n *node) listDamagedPieces(pieces []ids.PieceID) (pieceIDs []byte, err error) {
	for _, piece := range pieces {
		switch _, err := n.store.ReadPiece(piece); {
		case piecestore.IsResourceShortage(err):
			return nil, fmt.Errorf("read piece %v: %w", piece, err)
		case err != nil:
			pieceIDs = piecelist.AppendPieceID(pieceIDs, piece)
		}
	}
	return pieceIDs, nil
}

// reportDamagedPieces reads the pieces again after it has learned their generations. However long the report is then
// delayed, it marks no piece that a repair has rewritten.
func (n *node) reportDamagedPieces(ctx context.Context, pieceIDs []byte) error {
	request := &nodepb.ReportDamagedPiecesRequest{PieceIds: pieceIDs}
	err := n.callOnce(ctx, n.session.Load(), reportTimeout, func(ctx context.Context, service nodepb.NodeServiceClient) error {
		response, err := service.GetSlotDigest(ctx, request)
		request.SlotDigest = response.GetSlotDigest()
		if status.Code(err) == codes.Unimplemented {
			return nil // The coordinator runs v0.4.0.
		}
		return err
	})
	if err != nil {
		return err
	}
	remainingIDs, err := n.listDamagedPieces(piecelist.ParsePieceIDs(pieceIDs))
	if err != nil || len(remainingIDs) == 0 {
		return err
	}
	if len(remainingIDs) < len(pieceIDs) {
		return n.reportDamagedPieces(ctx, remainingIDs)
	}
	return n.callOnce(ctx, n.session.Load(), reportTimeout, func(ctx context.Context, service nodepb.NodeServiceClient) error {
		_, err := service.ReportDamagedPieces(ctx, request)
		return err
	})
}
