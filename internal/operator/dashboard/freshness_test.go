package dashboard

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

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
		checkAfterPoll(2*minReportLifetime, nil, "0 objects")
		reports <- admin.RiskReport{RiskTotals: admin.RiskTotals{AtRiskObjects: 363}}
		checkAfterPoll(time.Second, nil, "363 objects", `data-refresh-seconds="2"`)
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

func TestOverviewIsNotSafeBeforeTheNodesHaveReported(t *testing.T) {
	dashboard := newEmptyDashboard(t)
	overview := newStormOverview(t, 8, 0)
	overview.Segments.BelowThreshold = 0
	dashboard.recordPoll(overview, nil, time.Now())
	checkPage(t, dashboard, "/", http.StatusOK, "6 nodes have yet to report")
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
		if scan := dashboard.lastScan.Load(); scan.isCurrent() {
			t.Errorf("the report is reused for another %s, expected its expiry", time.Until(scan.expiresAt))
		}
	})
}
