package dashboard

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/operator/admin"
)

const (
	maxListedObjects  = 200
	maxListedAccounts = 200
	// A report is reused for minReportLifetime, or for reportLifetimeFactor times the duration of
	// its scan, so that viewers cannot keep the coordinators scanning.
	minReportLifetime    = 5 * time.Second
	reportLifetimeFactor = 10
)

// riskScan is the immutable result of one call of Config.FindAtRisk.
type riskScan struct {
	report    admin.RiskReport
	err       error
	startedAt time.Time
	expiresAt time.Time
}

func (scan *riskScan) isCurrent() bool { return scan != nil && time.Now().Before(scan.expiresAt) }

type atRiskView struct {
	// Report is nil while a scan is running.
	Report              *admin.RiskReport
	ShowsOnlyLost       bool
	OmittedAccountCount int
	OmittedObjectCount  int
}

// scanOnDemand scans whenever a page needs a report, until ctx ends.
func (dashboard *Dashboard) scanOnDemand(ctx context.Context) {
	for {
		select {
		case <-dashboard.scanRequests:
		case <-ctx.Done():
			return
		}
		if dashboard.lastScan.Load().isCurrent() {
			continue
		}
		scan := &riskScan{startedAt: time.Now()}
		scan.report, scan.err = dashboard.config.FindAtRisk(ctx, admin.RiskQuery{ObjectLimit: maxListedObjects})
		lifetime := minReportLifetime
		if scan.err == nil {
			lifetime = max(lifetime, reportLifetimeFactor*time.Since(scan.startedAt))
		}
		scan.expiresAt = time.Now().Add(lifetime)
		dashboard.lastScan.Store(scan)
	}
}

// serveAtRisk returns a page that updates itself only until the scan is complete.
func (dashboard *Dashboard) serveAtRisk(response http.ResponseWriter, request *http.Request) {
	view := &atRiskView{ShowsOnlyLost: request.URL.Query().Has("lost")}
	data := page{Title: "At risk", Content: view}
	switch scan := dashboard.lastScan.Load(); {
	case !scan.isCurrent():
		select {
		case dashboard.scanRequests <- struct{}{}:
		default:
		}
		data.RefreshSeconds = 1
	case scan.err != nil:
		data.Error = scan.err
	default:
		data.ReceivedAt = scan.startedAt
		view.setReport(scan.report)
	}
	writePage(response, http.StatusOK, "at_risk.html", data)
}

func (view *atRiskView) setReport(report admin.RiskReport) {
	report.Accounts = slices.Clone(report.Accounts)
	objectCount := report.AtRiskObjects
	if view.ShowsOnlyLost {
		objectCount = report.LostObjects
		report.Accounts = slices.DeleteFunc(report.Accounts, func(account admin.AccountRisk) bool {
			return account.LostObjects == 0
		})
		report.Objects = slices.DeleteFunc(slices.Clone(report.Objects), func(object admin.ObjectRisk) bool {
			return !object.Lost
		})
	}
	slices.SortStableFunc(report.Accounts, func(left, right admin.AccountRisk) int {
		return cmp.Or(
			cmp.Compare(right.LostObjects, left.LostObjects), cmp.Compare(right.AtRiskObjects, left.AtRiskObjects),
		)
	})
	view.OmittedAccountCount = max(len(report.Accounts)-maxListedAccounts, 0)
	view.OmittedObjectCount = objectCount - len(report.Objects)
	report.Accounts = report.Accounts[:len(report.Accounts)-view.OmittedAccountCount]
	view.Report = &report
}
