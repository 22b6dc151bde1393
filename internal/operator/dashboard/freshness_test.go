package dashboard

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/operator/admin"
)

func TestAtRiskPageReportsAnOutageAndScansAgainAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dashboard := newEmptyDashboard(t)
		reports := make(chan admin.RiskReport, 1)
		dashboard.config.FindAtRisk = func(ctx context.Context, _ admin.RiskQuery) (admin.RiskReport, error) {
			select {
			case report := <-reports:
				return report, nil
			case <-ctx.Done():
				return admin.RiskReport{}, ctx.Err()
			}
		}
		checkAfterPoll := func(delay time.Duration, pollErr error, expected ...string) {
			time.Sleep(delay)
			dashboard.recordPoll(newStormOverview(t, 8, 0), pollErr, time.Now())
			checkPage(t, dashboard, "/at-risk", http.StatusOK, expected...)
		}
		go dashboard.scanOnDemand(t.Context())
		checkAfterPoll(0, nil, "Scanning")
		checkAfterPoll(time.Minute, errors.New("no quorum"), "no quorum")
		reports <- admin.RiskReport{}
		checkAfterPoll(minReportLifetime+time.Second, nil, "0 objects")
		reports <- admin.RiskReport{RiskTotals: admin.RiskTotals{AtRiskObjects: 363}}
		checkAfterPoll(time.Second, nil, "363 objects", `data-refresh-seconds="2"`)
		checkAfterPoll(minReportLifetime, nil, "363 objects") // It starts a scan that does not end.
		checkAfterPoll(time.Minute, nil, "363 objects", `class="outdated"`)
	})
}

func TestNodePagesUpdateThemselves(t *testing.T) {
	dashboard := newEmptyDashboard(t)
	dashboard.recordPoll(newStormOverview(t, 8, 0), nil, time.Now())
	for _, path := range []string{"/nodes", "/nodes/000000"} {
		checkPage(t, dashboard, path, http.StatusOK, `data-refresh-seconds="10"`)
	}
}

// newRestartedOverview has no damage, and unreportedCount nodes without a heartbeat.
func newRestartedOverview(t *testing.T, unreportedCount int) admin.Overview {
	overview := newStormOverview(t, 8, 0)
	overview.Segments = &admin.SegmentStatus{Total: 5, MinHealth: 80, HealthHistogram: make([]uint64, 81)}
	overview.UnreportedNodes = unreportedCount
	return overview
}

func TestOverviewIsNotSafeWhileUnreportedNodesCouldChangeThat(t *testing.T) {
	for unreportedCount, expectedCount := range map[int]int{0: 0, 28: 0, 29: 3, 51: 3, 52: 4} {
		dashboard := newEmptyDashboard(t)
		dashboard.recordPoll(newRestartedOverview(t, unreportedCount), nil, time.Now())
		content := requestPage(dashboard, "/", testPassword).Body.String()
		if actual := strings.Count(content, "nodes have yet to report"); actual != expectedCount {
			t.Errorf("%d figures are unknown with %d unreported nodes, expected %d", actual, unreportedCount, expectedCount)
		}
	}
}

// startSlowScans makes each scan of dashboard take 4 s, and return what report held at its start.
func startSlowScans(t *testing.T, dashboard *Dashboard, report *atomic.Pointer[admin.RiskReport]) {
	dashboard.config.FindAtRisk = func(ctx context.Context, _ admin.RiskQuery) (admin.RiskReport, error) {
		result := *report.Load()
		return result, poll.SleepFor(ctx, 4*time.Second)
	}
	go dashboard.scanOnDemand(t.Context())
}

func TestAtRiskPageShowsNoEarlierReportAsCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dashboard := newEmptyDashboard(t)
		var report atomic.Pointer[admin.RiskReport]
		report.Store(&admin.RiskReport{})
		startSlowScans(t, dashboard, &report)
		checkAfterPoll := func(delay time.Duration, overview admin.Overview, expected ...string) {
			t.Helper()
			time.Sleep(delay)
			dashboard.recordPoll(overview, nil, time.Now())
			checkPage(t, dashboard, "/at-risk", http.StatusOK, expected...)
		}
		healthy, injured := newRestartedOverview(t, 0), newStormOverview(t, 8, 0)
		checkAfterPoll(0, healthy, "Scanning")
		checkAfterPoll(5*time.Second, healthy, "0 objects", `data-refresh-seconds="2">`)

		report.Store(&admin.RiskReport{RiskTotals: admin.RiskTotals{AtRiskObjects: 363}})
		checkAfterPoll(time.Second, injured, `class="outdated"`, "a new scan is running")
		checkAfterPoll(5*time.Second, injured, "363 objects", `data-refresh-seconds="2">`)
		checkAfterPoll(time.Hour, injured, "Scanning")
	})
}

func TestTimeToSafeFallsBetweenScans(t *testing.T) {
	dashboard := newStormDashboard(t, 8)
	overview := newStormOverview(t, 8, 1200e6)
	overview.Repair.InjuredAgeSeconds = 25
	dashboard.recordPoll(overview, nil, dashboard.latest.Load().receivedAt.Add(20*time.Second))
	checkPage(t, dashboard, "/", http.StatusOK, ">50 s<", "2.0 GB at the current rate")
}

func TestPauseDuringAScanDoesNotFreezeTheAtRiskPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dashboard := newEmptyDashboard(t)
		dashboard.config.FindAtRisk = func(context.Context, admin.RiskQuery) (admin.RiskReport, error) {
			time.Sleep(time.Hour)
			return admin.RiskReport{}, nil
		}
		dashboard.recordPoll(newStormOverview(t, 8, 0), nil, time.Now())
		go dashboard.scanOnDemand(t.Context())
		checkPage(t, dashboard, "/at-risk", http.StatusOK, "Scanning")
		time.Sleep(time.Hour + 11*time.Minute)
		if scan := dashboard.lastScan.Load(); scan.isCurrent(dashboard.latest.Load()) {
			t.Errorf("the report is reused for another %s, expected its expiry", time.Until(scan.expiresAt))
		}
	})
}
