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

// replaceLeaderWithoutShard returns the fixture of a new control leader, for which shard 1 has no leader.
func (f *fixture) replaceLeaderWithoutShard(replicaError error) *fixture {
	config := f.config
	config.Logger = slog.New(slog.DiscardHandler)
	config.FetchReports = func(context.Context, *repairpb.GetShardReportRequest) ([]*repairpb.ShardReport, error) {
		return []*repairpb.ShardReport{f.report, nil}, errors.New("shard 1 has no leader")
	}
	config.FetchReplicaReport = func(_ context.Context, request *repairpb.GetShardReportRequest) (*repairpb.ShardReport, error) {
		if request.Shard != 1 || !request.IncludeNodes || !request.IncludeAccounts {
			f.t.Errorf("the replicas got request %v, expected one for the usage of shard 1", request)
		}
		return f.report, replicaError
	}
	successor := *f
	successor.Service = NewService(config)
	successor.Service.group = f.group
	return &successor
}

func TestNewControlLeaderRecordsIntervalsWhileOneShardHasNoLeader(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.recordAfter(time.Hour)
	successor := f.replaceLeaderWithoutShard(nil)
	successor.recordAfter(time.Hour)
	successor.recordAfter(time.Hour)
	successor.requireMeteredTime(getNodeParty(1), 3*MillisecondsPerHour)
}
