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
	maxListedObjects  = 10_000
	objectsPerPage    = 200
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
	// damage is that of the last poll before startedAt.
	damage damageSummary
}

// damageSummary has the facts of a poll that a report must not contradict.
type damageSummary struct {
	hasInjured, hasUnrecoverable, hasUnreportedNodes bool
}

func summarizeDamage(latest *snapshot) damageSummary {
	segments := cmp.Or(latest.overview.Segments, &admin.SegmentStatus{})
	return damageSummary{
		hasInjured: segments.BelowThreshold > 0, hasUnrecoverable: segments.Unrecoverable > 0,
		hasUnreportedNodes: latest.overview.UnreportedNodes > 0,
	}
}

func (scan *riskScan) isCurrent(latest *snapshot) bool {
	return scan != nil && time.Now().Before(scan.expiresAt) && scan.damage == summarizeDamage(latest)
}

func (scan *riskScan) checkOutdated(latest *snapshot) error {
	if scan.damage != summarizeDamage(latest) {
		return errors.New("this report is outdated: the health of the cluster has changed, and a new scan is running")
	}
	if age := time.Since(scan.startedAt); age > maxReportAge {
		return fmt.Errorf("this report may be outdated: its scan started %s ago", admin.FormatSeconds(age.Seconds()))
	}
	return nil
}

type atRiskView struct {
	// Report is nil until a scan has succeeded. Its Objects are those of the page.
	Report        *admin.RiskReport
	ShowsOnlyLost bool
	// Account is empty for all accounts.
	Account string
	// Totals are those of Account.
	Totals admin.RiskTotals
	pagination
	OmittedAccountCount int
	// OmittedObjectCount counts the matching objects that are on no page.
	OmittedObjectCount int
}

// scanOnDemand scans whenever a page needs a report, until ctx ends.
func (dashboard *Dashboard) scanOnDemand(ctx context.Context) {
	for {
		select {
		case <-dashboard.scanRequests:
		case <-ctx.Done():
			return
		}
		latest := dashboard.latest.Load()
		if dashboard.lastScan.Load().isCurrent(latest) {
			continue
		}
		scan := &riskScan{startedAt: time.Now(), damage: summarizeDamage(latest)}
		dashboard.isScanning.Store(true)
		scan.report, scan.err = dashboard.config.FindAtRisk(ctx, admin.RiskQuery{ObjectLimit: maxListedObjects})
		lifetime := minReportLifetime
		// The duration of a scan that waited for a leader is no measure of its cost.
		if scan.err == nil && dashboard.latest.Load().unavailableAt.Before(scan.startedAt) {
			lifetime = min(max(lifetime, reportLifetimeFactor*time.Since(scan.startedAt)), maxReportLifetime)
		}
		scan.expiresAt = time.Now().Add(lifetime)
		dashboard.lastScan.Store(scan)
		dashboard.isScanning.Store(false)
	}
}

// takeScan returns the last scan or nil, and requests another unless it is current.
func (dashboard *Dashboard) takeScan(latest *snapshot) *riskScan {
	isScanning := dashboard.isScanning.Load()
	scan := dashboard.lastScan.Load()
	if scan.isCurrent(latest) {
		return scan
	}
	// An open page would have requested a scan by now, so this report is from an earlier visit.
	if scan != nil && !isScanning && time.Since(scan.expiresAt) > maxDataAge {
		dashboard.lastScan.CompareAndSwap(scan, nil)
		scan = nil
	}
	select {
	case dashboard.scanRequests <- struct{}{}:
	default:
	}
	return scan
}

func (dashboard *Dashboard) serveAtRisk(response http.ResponseWriter, request *http.Request) {
	latest := dashboard.latest.Load()
	scan := dashboard.takeScan(latest)
	query := request.URL.Query()
	view := &atRiskView{ShowsOnlyLost: query.Has("lost"), Account: query.Get("account")}
	data := latest.newPage("At risk")
	data.Content = view
	data.RefreshSeconds = int(pollInterval.Seconds())
	if data.Error == nil && latest.overview.Segments == nil {
		data.Error = errors.New("the objects at risk are unknown, because a shard does not report")
	}
	if scan != nil {
		data.ReceivedAt = scan.startedAt
		data.Error = cmp.Or(data.Error, scan.err, scan.checkOutdated(latest))
		if scan.err == nil {
			view.setReport(scan.report, query.Get("page"))
		}
	}
	data.IsOutdated = data.Error != nil
	writePage(response, http.StatusOK, "at_risk.html", data)
}

func (view *atRiskView) setReport(report admin.RiskReport, requestedPage string) {
	view.Totals = report.GetTotals(view.Account)
	objectCount := view.Totals.AtRiskObjects
	if view.ShowsOnlyLost {
		objectCount = view.Totals.LostObjects
	}
	isOmitted := func(account string, hasLoss bool) bool {
		return view.ShowsOnlyLost && !hasLoss || view.Account != "" && view.Account != account
	}
	report.Accounts = slices.DeleteFunc(slices.Clone(report.Accounts), func(account admin.AccountRisk) bool {
		return isOmitted(account.Account, account.LostObjects+account.UnreadableUploads > 0)
	})
	report.Objects = slices.DeleteFunc(slices.Clone(report.Objects), func(object admin.ObjectRisk) bool {
		return isOmitted(object.Account, object.Lost)
	})
	slices.SortStableFunc(report.Accounts, func(left, right admin.AccountRisk) int {
		return cmp.Or(
			cmp.Compare(right.LostObjects+right.UnreadableUploads, left.LostObjects+left.UnreadableUploads),
			cmp.Compare(right.AtRiskObjects+right.AtRiskUploads, left.AtRiskObjects+left.AtRiskUploads),
		)
	})
	view.OmittedAccountCount = max(len(report.Accounts)-maxListedAccounts, 0)
	view.OmittedObjectCount = objectCount - len(report.Objects)
	report.Accounts = report.Accounts[:len(report.Accounts)-view.OmittedAccountCount]
	report.Objects, view.pagination = selectPage(report.Objects, objectsPerPage, requestedPage)
	view.Report = &report
}
