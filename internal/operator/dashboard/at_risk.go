package dashboard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/operator/admin"
)

const (
	maxListedObjects  = 200
	maxListedAccounts = 200
	// A report is reused for minReportLifetime, or for reportLifetimeFactor times the duration of
	// its scan, so that viewers cannot keep the coordinators scanning. maxReportLifetime bounds the
	// effect of a pause of this process during a scan.
	minReportLifetime    = 5 * time.Second
	maxReportLifetime    = 10 * time.Minute
	reportLifetimeFactor = 10
	// maxReportAge is the age above which a report is marked as outdated.
	maxReportAge = 30 * time.Second
)

// riskScan is the immutable result of one call of Config.FindAtRisk.
type riskScan struct {
	report    admin.RiskReport
	err       error
	startedAt time.Time
	expiresAt time.Time
}

func (scan *riskScan) isCurrent() bool { return scan != nil && time.Now().Before(scan.expiresAt) }

func (scan *riskScan) checkAge() error {
	if age := time.Since(scan.startedAt); age > maxReportAge {
		return fmt.Errorf("this report may be outdated: its scan started %s ago", admin.FormatSeconds(age.Seconds()))
	}
	return nil
}

type atRiskView struct {
	// Report is nil until a scan has succeeded.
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
		// The duration of a scan that waited for a leader is no measure of its cost.
		if scan.err == nil && dashboard.latest.Load().unavailableAt.Before(scan.startedAt) {
			lifetime = min(max(lifetime, reportLifetimeFactor*time.Since(scan.startedAt)), maxReportLifetime)
		}
		scan.expiresAt = time.Now().Add(lifetime)
		dashboard.lastScan.Store(scan)
	}
}

// serveAtRisk returns the last report, and requests a scan if it has expired.
func (dashboard *Dashboard) serveAtRisk(response http.ResponseWriter, request *http.Request) {
	scan := dashboard.lastScan.Load()
	if !scan.isCurrent() {
		select {
		case dashboard.scanRequests <- struct{}{}:
		default:
		}
	}
	view := &atRiskView{ShowsOnlyLost: request.URL.Query().Has("lost")}
	latest := dashboard.latest.Load()
	data := latest.newPage("At risk")
	data.Content = view
	data.RefreshSeconds = int(pollInterval.Seconds())
	if data.Error == nil && latest.overview.Segments == nil {
		data.Error = errors.New("the objects at risk are unknown, because a shard does not report")
	}
	if scan != nil {
		data.ReceivedAt = scan.startedAt
		data.Error = cmp.Or(data.Error, scan.err, scan.checkAge())
		if scan.err == nil {
			view.setReport(scan.report)
		}
	}
	data.IsOutdated = data.Error != nil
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
