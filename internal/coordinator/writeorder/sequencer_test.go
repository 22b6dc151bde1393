package writeorder

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
)

// testLeader is a Sequencer with the times of its group.
type testLeader struct {
	Sequencer
	t              *testing.T
	termStart, now clustertime.Time
	writeCount     int
}

func newTestLeader(t *testing.T) *testLeader {
	return &testLeader{t: t, termStart: clustertime.Time(time.Hour), now: clustertime.Time(time.Hour)}
}

func (leader *testLeader) beginWrite(keys ...string) Write {
	leader.writeCount++
	write := Write{ID: strconv.Itoa(leader.writeCount), Deadline: leader.IssueDeadline(leader.now)}
	for _, key := range keys {
		write.Resources = append(write.Resources, HashResource(key))
	}
	return write
}

func (leader *testLeader) expectResult(write Write, expected error) {
	leader.t.Helper()
	if err := leader.admitWrite(write, leader.termStart, leader.now); !errors.Is(err, expected) {
		leader.t.Fatalf("admitWrite(%+v) returned %v, expected %v", write, err, expected)
	}
}

func TestOnlyAnOvertakenWriteIsRefused(t *testing.T) {
	leader := newTestLeader(t)
	batch, unrelated := leader.beginWrite("a", "b"), leader.beginWrite("c")
	earlier, later := leader.beginWrite("b"), leader.beginWrite("b")
	leader.expectResult(earlier, nil)
	leader.expectResult(later, nil)
	leader.expectResult(later, nil)
	leader.expectResult(unrelated, nil)
	leader.expectResult(batch, objecterror.ErrApplyDeadlineExceeded)
}

func TestRecordOutlastsTheDeadlinesThatItPrecedes(t *testing.T) {
	for offset := time.Duration(0); offset <= 2*objectlimit.ApplyTimeout; offset += time.Second / 2 {
		leader := newTestLeader(t)
		leader.DiscardExpired(leader.now)
		leader.now = leader.now.Add(offset)
		abandoned := leader.beginWrite("key")
		leader.expectResult(leader.beginWrite("key"), nil)
		for ; leader.now <= abandoned.Deadline; leader.now = leader.now.Add(time.Second / 4) {
			leader.DiscardExpired(leader.now)
			leader.expectResult(abandoned, objecterror.ErrApplyDeadlineExceeded)
		}
		for range 2 {
			leader.now = leader.now.Add(objectlimit.ApplyTimeout + 1)
			leader.DiscardExpired(leader.now)
		}
		if count := len(leader.current.deadlines) + len(leader.previous.deadlines); count != 0 {
			t.Fatalf("an idle sequencer has %d records, expected none", count)
		}
	}
}

func TestNewLeaderRefusesADeadlineThatOtherEntriesFollowed(t *testing.T) {
	abandoned := newTestLeader(t).beginWrite("key")
	leader := newTestLeader(t)
	leader.now = leader.now.Add(time.Millisecond)
	leader.termStart = leader.now
	leader.expectResult(abandoned, objecterror.ErrApplyDeadlineExceeded)
	leader.expectResult(leader.beginWrite("key"), nil)
}

func TestWriteOnAContendedKeyIsRefusedABoundedNumberOfTimes(t *testing.T) {
	leader := newTestLeader(t)
	slow := leader.beginWrite("key")
	for range objectlimit.MaxOrderRefusals {
		leader.expectResult(leader.beginWrite("key"), nil)
		for range 2 * objectlimit.MaxOrderRefusals { // Duplicates of one attempt.
			leader.expectResult(slow, objecterror.ErrApplyDeadlineExceeded)
		}
		slow.Deadline = leader.IssueDeadline(leader.now)
	}
	leader.expectResult(leader.beginWrite("key"), nil)
	leader.expectResult(slow, nil)
}

func TestInvalidDeadlineBlocksNoLaterWrite(t *testing.T) {
	for _, deadline := range []clustertime.Time{0, clustertime.Time(1000 * time.Hour)} {
		leader := newTestLeader(t)
		abandoned, invalid := leader.beginWrite("key"), leader.beginWrite("key")
		invalid.Deadline = deadline
		leader.expectResult(invalid, nil)
		leader.expectResult(abandoned, objecterror.ErrApplyDeadlineExceeded)
		leader.expectResult(leader.beginWrite("key"), nil)
	}
}
