package accounting

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/nimbara/nimbara/proto/ledgerpb"
	"github.com/nimbara/nimbara/proto/repairpb"
)

func TestIntervalsContinueWhileOneShardHasNoLeader(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.config.Logger = slog.New(slog.DiscardHandler)
	f.recordAfter(time.Hour)
	errNoLeader := errors.New("shard 1 has no leader")
	f.config.FetchReports = func(context.Context, *repairpb.GetShardReportRequest) ([]*repairpb.ShardReport, error) {
		return []*repairpb.ShardReport{f.report, nil}, errNoLeader
	}
	f.recordAfter(time.Hour)
	f.recordAfter(time.Hour)
	f.requireMeteredTime(getNodeParty(1), 3*MillisecondsPerHour)
	if _, err := f.ClosePeriod(t.Context(), &ledgerpb.ClosePeriodRequest{}); !errors.Is(err, errNoLeader) {
		t.Errorf("ClosePeriod returned %v, expected %v", err, errNoLeader)
	}
}
