package servicereport

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/proto/auditpb"
)

// The leader records every report, but every third reply is lost.
func TestEveryByteIsReportedOnceDespiteLostRepliesAndShutdown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount = 100
		var callCount, resultCount int
		var lastSequence, reportedBytes uint64
		ctx, cancel := context.WithCancel(t.Context())
		recorder := &Recorder{}
		reporter := NewReporter(Config{
			Recorder: recorder,
			Logger:   slog.New(slog.DiscardHandler),
			Send: func(_ context.Context, request *auditpb.ReportServiceRequest) (*auditpb.ReportServiceResponse, error) {
				if request.Sequence > lastSequence {
					lastSequence = request.Sequence
					resultCount += len(request.ChallengeResults)
					for _, sums := range request.Nodes {
						reportedBytes += sums.CustomerBytes
					}
				}
				callCount++
				if callCount%3 == 0 && ctx.Err() == nil {
					return nil, errors.New("the reply was lost")
				}
				return &auditpb.ReportServiceResponse{
					IntervalNanos: int64(5 * time.Second), Challenges: []*auditpb.PieceChallenge{{}}, IsIsolated: true,
				}, nil
			},
			ReadPiece: func(context.Context, *auditpb.PieceChallenge) (*auditpb.PieceChallengeResult, error) {
				return &auditpb.PieceChallengeResult{}, nil
			},
		})
		var running sync.WaitGroup
		running.Go(func() { reporter.Run(ctx) })
		for range readCount {
			time.Sleep(700 * time.Millisecond)
			recorder.RecordRead(1, Read{Result: Served, IsCustomer: true, RequestedBytes: 1, VerifiedBytes: 1})
		}
		cancel()
		running.Wait()
		if reportedBytes != readCount || resultCount == 0 || !reporter.IsIsolated() {
			t.Fatalf("%d bytes and %d results were reported, and isolated is %t; expected %d, some and true",
				reportedBytes, resultCount, reporter.IsIsolated(), readCount)
		}
	})
}
