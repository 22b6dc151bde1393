package servicereport

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// A killed gateway sends no final report, so the test reads the leader's state before the reporter ends.
func TestDownloadIsChargedIfItsGatewayIsKilledASecondLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isCharged atomic.Bool
		recorder := &Recorder{}
		reporter := NewReporter(Config{
			Recorder: recorder,
			Logger:   slog.New(slog.DiscardHandler),
			Send: func(_ context.Context, request *auditpb.ReportServiceRequest) (*auditpb.ReportServiceResponse, error) {
				if request.GetDownloads() != nil {
					isCharged.Store(true)
				}
				return &auditpb.ReportServiceResponse{IntervalNanos: int64(5 * time.Second)}, nil
			},
		})
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { reporter.Run(ctx) })
		time.Sleep(time.Second)
		recipient := Recipient{Account: 1, DeferUntilReceived: func(_ int, record func()) { record() }}
		recorder.RecordDelivery(WithRecipient(ctx, recipient), Delivery{PlaintextBytes: 29, BytesPerNode: 1, Nodes: []ids.NodeAlias{1}})
		time.Sleep(time.Second)
		bug := testcheck.KnownBug{Name: "K47", ExpectedError: errors.New("the download is not charged")}
		testcheck.ExpectFailure(t, bug, func() error {
			if !isCharged.Load() {
				return bug.ExpectedError
			}
			return nil
		})
		cancel()
		running.Wait()
		if !isCharged.Load() {
			t.Error("the final report has no download, expected one")
		}
	})
}
