package ranking

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// countPostponedSeconds observes 140 nodes once a second for duration seconds.
func countPostponedSeconds(duration int, getOfflineCount func(second int) int) (postponedCount int) {
	var monitor ReturnMonitor
	online := fleettest.NewEvenView(7, 20)
	for second := range duration {
		view := fleettest.SetFacts(online, 1, ids.NodeAlias(getOfflineCount(second)), fleet.Offline)
		if monitor.ObserveView(view, time.Unix(int64(second), 0)) {
			postponedCount++
		}
	}
	return postponedCount
}

func TestRepairIsPostponedOnlyWhileNodesReturn(t *testing.T) {
	const duration = 1500
	for name, test := range map[string]struct {
		getOfflineCount        func(second int) int
		minSeconds, maxSeconds int
	}{
		"all return over 10 s":      {func(second int) int { return max(116-12*second, 0) }, 9, 9},
		"half return over 5 s":      {func(second int) int { return max(116-12*second, 56) }, 30, 36},
		"nodes keep failing":        {func(second int) int { return min(second, 116) }, 0, 0},
		"one node flaps":            {func(second int) int { return 20 + second%2 }, 0, 0},
		"a third of the nodes flap": {func(second int) int { return 60 - second%20*2 }, 1, duration / 4},
	} {
		seconds := countPostponedSeconds(duration, test.getOfflineCount)
		if seconds < test.minSeconds || seconds > test.maxSeconds {
			t.Errorf("%s: postponed for %d s, expected %d to %d", name, seconds, test.minSeconds, test.maxSeconds)
		}
	}
}

func TestOfflineNodesThatAreRemovedDoNotCountAsReturning(t *testing.T) {
	for _, added := range []fleet.Facts{fleet.Disqualified, fleet.Exiting, fleet.Suspended} {
		var monitor ReturnMonitor
		outage := fleettest.SetFacts(fleettest.NewEvenView(7, 20), 1, 80, fleet.Offline)
		monitor.ObserveView(outage, time.Unix(0, 0))
		if monitor.ObserveView(fleettest.SetFacts(outage, 1, 20, fleet.Offline|added), time.Unix(1, 0)) {
			t.Errorf("offline nodes that become %s count as returning", added.Summarize())
		}
	}
}

func TestPauseDuringAPostponementDoesNotExtendTheCooldown(t *testing.T) {
	var monitor ReturnMonitor
	online := fleettest.NewEvenView(7, 20)
	observeReturn := func(now time.Time) bool {
		monitor.ObserveView(fleettest.SetFacts(online, 1, 80, fleet.Offline), now)
		return monitor.ObserveView(fleettest.SetFacts(online, 1, 40, fleet.Offline), now.Add(time.Second))
	}
	resumedAt := time.Unix(0, 0).Add(time.Hour)
	if !observeReturn(time.Unix(0, 0)) || monitor.ObserveView(online, resumedAt) {
		t.Fatal("the postponement did not start, or did not end after the pause")
	}
	if !observeReturn(resumedAt.Add(time.Hour)) {
		t.Error("a return at 1 h after the pause does not postpone repair")
	}
}
