package accounting

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/proto/repairpb"
)

func TestNewControlLeaderRecordsIntervalsWhileOneShardHasNoReplica(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.recordAfter(time.Hour)
	errNoReplica := errors.New("no replica of shard 1 has answered")
	successor := f.replaceLeaderWithoutShard(errNoReplica)
	f.group.AdvanceTime(time.Hour)
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "operations-10", ExpectedError: errNoReplica}, func() error {
		return successor.recordInterval(t.Context(), f.config.State.getOpenPeriod(), false)
	})
}

// The only remaining replica has crashed, and its flushed state precedes the shard's pieces.
func TestCrashedReplicaOfAShardWithoutALeaderDoesNotLowerThePay(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.recordAfter(time.Hour)
	successor := f.replaceLeaderWithoutShard(nil)
	successor.config.FetchReplicaReport = func(context.Context, *repairpb.GetShardReportRequest) (*repairpb.ShardReport, error) {
		return &repairpb.ShardReport{}, nil
	}
	successor.recordAfter(time.Hour)
	bug := testcheck.KnownBug{Name: "verdicts-2", ExpectedError: errors.New("the node is paid for less than it holds")}
	testcheck.ExpectFailure(t, bug, func() error {
		actual := DecodeInteger(f.config.State.entries[getNodeParty(1)].GetByteMilliseconds())
		if actual.Cmp(multiplyExactly(bytesPerTerabyte, 2*MillisecondsPerHour)) < 0 {
			return bug.ExpectedError
		}
		return nil
	})
}
