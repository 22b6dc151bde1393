package accounting

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/proto/repairpb"
)

func TestOverdueNodeIsUnpaidAlsoWhileItIsUnserving(t *testing.T) {
	bug := testcheck.KnownBug{Name: "sampling-5", ExpectedError: errors.New("the overdue time is paid")}
	testcheck.ExpectFailure(t, bug, func() error {
		if paidTime := measureEarnedTime(t, []span{{fleet.Unserving | fleet.ContainmentOverdue, time.Hour}}, 1); paidTime > 0 {
			return fmt.Errorf("paid time is %s, expected 0: %w", paidTime, bug.ExpectedError)
		}
		return nil
	})
}

func TestNewControlLeaderRecordsIntervalsWhileOneShardHasNoLeader(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.config.Logger = slog.New(slog.DiscardHandler)
	f.recordAfter(time.Hour)
	errNoLeader := errors.New("shard 1 has no leader")
	f.config.FetchReports = func(context.Context, *repairpb.GetShardReportRequest) ([]*repairpb.ShardReport, error) {
		return []*repairpb.ShardReport{f.report, nil}, errNoLeader
	}
	successor := NewService(f.config)
	successor.group = f.group
	f.group.AdvanceTime(time.Hour)
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "operations-10", ExpectedError: errNoLeader}, func() error {
		return successor.recordInterval(t.Context(), f.config.State.getOpenPeriod(), false)
	})
}
