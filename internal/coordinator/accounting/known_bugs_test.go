package accounting

import (
	"errors"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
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
