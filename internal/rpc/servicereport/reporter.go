package servicereport

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/auditpb"
)

const (
	// retryInterval follows a report that failed. The control leader sets the other intervals.
	retryInterval = time.Second
	// reportTimeout covers a change of the control leader.
	reportTimeout = 10 * time.Second
	// finalReportTimeout is the longest delay of a shutdown.
	finalReportTimeout = time.Second
	// maxActiveChallenges bounds their memory to 64 MiB. The leader repeats a dropped one.
	maxActiveChallenges = 512
)

// SendFunc delivers a report to the control leader.
type SendFunc func(context.Context, *auditpb.ReportServiceRequest) (*auditpb.ReportServiceResponse, error)

// NewSendFunc returns the SendFunc of a process with a gateway's or a worker's certificate.
func NewSendFunc(coordinators *router.Router) SendFunc {
	return func(ctx context.Context, request *auditpb.ReportServiceRequest) (*auditpb.ReportServiceResponse, error) {
		return router.CallMethod(ctx, coordinators, ids.ControlGroup,
			auditpb.NewServiceReportsClient, auditpb.ServiceReportsClient.ReportService, request)
	}
}

// Config holds the dependencies of a Reporter.
type Config struct {
	Recorder *Recorder
	Send     SendFunc
	// ReadPiece is challenge.PieceReader.ReadPiece with the pool of the process's own reads.
	ReadPiece func(context.Context, *auditpb.PieceChallenge) (*auditpb.PieceChallengeResult, error)
	Logger    *slog.Logger
}

// Reporter sends the sums of a Recorder to the control leader, and executes the piece
// challenges that it receives in return.
type Reporter struct {
	config      Config
	incarnation uint64
	isIsolated  atomic.Bool

	// Only Run uses the next three fields. A report is repeated unchanged until it is
	// acknowledged, so that the leader can count it once. Later reads wait in the Recorder.
	sequence       uint64
	unacknowledged *auditpb.ReportServiceRequest
	isolation      isolationTracker

	// mutex guards results.
	mutex   sync.Mutex
	results []*auditpb.PieceChallengeResult
}

// NewReporter returns a reporter that starts with Run.
func NewReporter(config Config) *Reporter {
	return &Reporter{config: config, incarnation: rand.Uint64()}
}

// IsIsolated reports whether the control leader last found that most nodes fail this process,
// and its route checks have not succeeded since.
func (reporter *Reporter) IsIsolated() bool { return reporter.isIsolated.Load() }

// Run reports until ctx ends, and then once more.
func (reporter *Reporter) Run(ctx context.Context) {
	var challenges errgroup.Group
	challenges.SetLimit(maxActiveChallenges)
	isFailing := false
	for delay := time.Duration(0); poll.SleepFor(ctx, delay) == nil; {
		response, err := reporter.sendReport(ctx)
		if err != nil && !isFailing && ctx.Err() == nil {
			reporter.config.Logger.Warn("cannot report how nodes serve reads", "error", err)
		}
		isFailing = err != nil
		delay = retryInterval
		if interval := response.GetIntervalNanos(); interval > 0 {
			delay = time.Duration(interval)
		}
		if rate := response.GetMinimumBytesPerSecond(); rate > 0 {
			reporter.config.Recorder.SetReadDeadline(ReadDeadline{
				ResponseTimeout: time.Duration(response.ResponseTimeoutNanos), MinimumBytesPerSecond: rate,
			})
		}
		for _, challenge := range response.GetChallenges() {
			challenges.TryGo(func() error {
				reporter.executeChallenge(ctx, challenge)
				return nil
			})
		}
	}
	reporter.sendFinalReports(context.WithoutCancel(ctx))
	_ = challenges.Wait() // No challenge returns an error.
}

func (reporter *Reporter) sendReport(ctx context.Context) (*auditpb.ReportServiceResponse, error) {
	if reporter.unacknowledged == nil {
		reporter.sequence++
		reporter.unacknowledged = &auditpb.ReportServiceRequest{
			Incarnation:      reporter.incarnation,
			Sequence:         reporter.sequence,
			Nodes:            reporter.config.Recorder.TakeSums(),
			Downloads:        reporter.config.Recorder.TakeDownloads(),
			ChallengeResults: reporter.takeResults(),
		}
		reporter.unacknowledged.IsCongested = reporter.config.Recorder.TakeCongestion()
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	response, err := reporter.config.Send(ctx, reporter.unacknowledged)
	if err == nil {
		results := reporter.unacknowledged.ChallengeResults
		reporter.isIsolated.Store(reporter.isolation.recordReport(results, response.IsIsolated))
		reporter.unacknowledged = nil
	}
	return response, err
}

func (reporter *Reporter) sendFinalReports(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, finalReportTimeout)
	defer cancel()
	var err error
	if reporter.unacknowledged != nil {
		_, err = reporter.sendReport(ctx)
	}
	if err == nil {
		_, err = reporter.sendReport(ctx)
	}
	if err != nil {
		reporter.config.Logger.Warn("the last reads were not reported", "error", err)
	}
}

func (reporter *Reporter) executeChallenge(ctx context.Context, challenge *auditpb.PieceChallenge) {
	result, err := reporter.readChallengedRanges(ctx, challenge)
	if err != nil {
		reporter.config.Logger.Debug("a piece challenge is void", "error", err)
		return
	}
	reporter.mutex.Lock()
	defer reporter.mutex.Unlock()
	reporter.results = append(reporter.results, result)
}

func (reporter *Reporter) takeResults() []*auditpb.PieceChallengeResult {
	reporter.mutex.Lock()
	defer reporter.mutex.Unlock()
	results := reporter.results
	reporter.results = nil
	return results
}
