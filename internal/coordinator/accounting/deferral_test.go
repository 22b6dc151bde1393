package accounting

import (
	"math/big"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"
	"pgregory.net/rapid"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/ledgerpb"
)

const day = 24 * time.Hour

// factModule replaces the facts of the first node with its command.
type factModule struct{}

func (factModule) Load(kv.Reader) error { return nil }

func (factModule) Apply(change *control.Change, command *wrapperspb.UInt32Value) (any, error) {
	return change.UpdateFacts(1, fleet.Facts(command.Value), ^fleet.Facts(0)), nil
}

// span is a time in which the first node has the same facts.
type span struct {
	facts    fleet.Facts
	duration time.Duration
}

func (f *fixture) setFacts(facts fleet.Facts) {
	f.requireNoError(control.Propose(f.t.Context(), f.group.Group, control.TagAudit, wrapperspb.UInt32(uint32(facts))))
}

// measureEarnedTime returns the time for which spans, followed by a recovery, are paid. Each span has
// intervalCount accounting intervals.
func measureEarnedTime(t *testing.T, spans []span, intervalCount int) time.Duration {
	f := newFixture(t, 1, 0)
	f.setSetting("accounting.period", "1000d")
	for _, span := range spans {
		f.setFacts(span.facts)
		step := span.duration / time.Duration(intervalCount+1)
		for range intervalCount {
			f.recordAfter(step)
		}
		f.group.AdvanceTime(step)
		f.reloadState()
	}
	f.setFacts(0)
	f.recordAfter(0)
	byteMilliseconds := DecodeInteger(f.config.State.entries[getNodeParty(1)].GetByteMilliseconds())
	return time.Duration(byteMilliseconds.Quo(byteMilliseconds, big.NewInt(bytesPerTerabyte)).Int64()) * time.Millisecond
}

func TestDeferredPayIsReleasedOnlyByATimelyRecovery(t *testing.T) {
	const unserving, hour = fleet.Unserving, time.Hour
	for name, test := range map[string]struct {
		spans    []span
		expected time.Duration
	}{
		"at the limit":     {[]span{{0, hour}, {unserving, day}}, day + hour},
		"beyond the limit": {[]span{{0, hour}, {unserving, day + time.Second}}, hour},
		"an outage":        {[]span{{unserving, hour}, {unserving | fleet.Offline, 2 * day}, {unserving, hour}}, 2 * hour},
		"a suspension":     {[]span{{unserving | fleet.Suspended, hour}}, 0},
		"also overdue":     {[]span{{unserving, hour}, {unserving | fleet.ContainmentOverdue, hour}}, hour},
		"only overdue":     {[]span{{fleet.ContainmentOverdue, hour}}, 0},
		"a mass failure":   {[]span{{unserving | fleet.PayProtected, 3 * day}, {unserving, hour}}, 3*day + hour},
		"not yet renewed":  {[]span{{unserving, day}, {0, 29 * hour}, {unserving, hour}}, day + 29*hour},
		"renewed":          {[]span{{unserving, day}, {0, 62 * hour}, {unserving, hour}}, day + 63*hour},
	} {
		for _, intervalCount := range []int{1, 9} {
			if actual := measureEarnedTime(t, test.spans, intervalCount); actual != test.expected {
				t.Errorf("%s, %d intervals per span: paid time is %s, expected %s",
					name, intervalCount, actual, test.expected)
			}
		}
	}
}

func TestNoScheduleEarnsMoreThanTheLimitAndAThirtiethOfItsServedTime(t *testing.T) {
	rapid.Check(t, func(check *rapid.T) {
		var spans []span
		var servedTime time.Duration
		for range rapid.IntRange(1, 30).Draw(check, "cycleCount") {
			served := time.Duration(rapid.IntRange(0, 5000).Draw(check, "servedMinutes")) * time.Minute
			unserved := time.Duration(rapid.IntRange(0, 1500).Draw(check, "unservedMinutes")) * time.Minute
			spans = append(spans, span{0, served}, span{fleet.Unserving, unserved})
			servedTime += served
		}
		actual := measureEarnedTime(t, spans, rapid.IntRange(0, 2).Draw(check, "intervalCount"))
		if limit := servedTime + day + servedTime/30; actual < servedTime || actual > limit {
			check.Fatalf("paid time is %s, expected %s to %s", actual, servedTime, limit)
		}
	})
}

func TestAlternatingForAYearEarnsLittleMoreThanTheServedTime(t *testing.T) {
	const year = 360 * day
	for _, unserved := range []time.Duration{2 * time.Hour, 12 * time.Hour, 23 * time.Hour} {
		var spans []span
		for range year / day {
			spans = append(spans, span{fleet.Unserving, unserved}, span{0, day - unserved})
		}
		servedPercent := 100 * float64(day-unserved) / float64(day)
		paidPercent := 100 * float64(measureEarnedTime(t, spans, 3)) / float64(year)
		t.Logf("served %.1f%%, paid %.1f%%", servedPercent, paidPercent)
		if limit := servedPercent*1.034 + 0.3; paidPercent > limit {
			t.Errorf("%.1f%% of the year is paid, expected at most %.1f%%", paidPercent, limit)
		}
	}
}

func TestRecoveryBetweenTwoIntervalsReleasesDeferredPay(t *testing.T) {
	for _, laterFacts := range []fleet.Facts{fleet.Exited, fleet.Offline, fleet.Suspended, fleet.Unserving} {
		f := newFixture(t, 1, 0)
		f.recordAfter(time.Hour)
		f.setFacts(fleet.Unserving)
		f.recordAfter(time.Hour)
		f.setFacts(0)
		f.setFacts(laterFacts)
		f.recordAfter(2 * day)
		f.requireMeteredTime(getNodeParty(1), 2*MillisecondsPerHour)
	}
}

func TestRestoredDeferralIsNotPaidAfterALaterStatement(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.recordAfter(time.Hour)
	f.setFacts(fleet.Unserving)
	f.recordAfter(10 * time.Hour)
	f.restoreBackup()
	f.resumeLedger(&ledgerpb.CloseInterruptedPeriodRequest{LastPaidPeriod: f.config.State.getOpenPeriod().Number})
	f.recordAfter(time.Hour)
	f.setFacts(0)
	f.recordAfter(time.Hour)
	f.requireMeteredTime(getNodeParty(1), 2*MillisecondsPerHour)
}

func TestOverdueNodeIsUnpaidAlsoWhileItIsUnserving(t *testing.T) {
	for _, facts := range []fleet.Facts{fleet.Unserving, fleet.Unserving | fleet.PayProtected} {
		if paidTime := measureEarnedTime(t, []span{{facts | fleet.ContainmentOverdue, time.Hour}}, 1); paidTime > 0 {
			t.Errorf("paid time with facts %b is %s, expected 0", facts, paidTime)
		}
	}
}
