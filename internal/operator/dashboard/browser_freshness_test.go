package dashboard

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/browsertest"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/operator/admin"
)

// visibleTextPage reports the text that a phone shows for the page in its fragment, after 25 s of updates.
const visibleTextPage = `<!doctype html><pre id="result"></pre><iframe width="390" height="700"></iframe>
<script>
const frame = document.querySelector("iframe");
frame.src = location.hash.slice(1);
setTimeout(() => { document.getElementById("result").textContent = frame.contentDocument.body.innerText; }, 25000);
</script>`

// readVisibleText returns the rendered text of path, without that of hidden elements.
func readVisibleText(t *testing.T, dashboard *Dashboard, path string) string {
	if os.Getenv(browsertest.Variable) == "" {
		t.Skip(browsertest.Variable + " is not set")
	}
	routes := http.NewServeMux()
	routes.HandleFunc("/phone", func(response http.ResponseWriter, _ *http.Request) {
		_, _ = response.Write([]byte(visibleTextPage))
	})
	// This route omits the headers that forbid a frame.
	routes.HandleFunc("/", func(response http.ResponseWriter, request *http.Request) {
		recorded := requestPage(dashboard, request.URL.RequestURI(), testPassword)
		response.Header().Set("Content-Type", recorded.Header().Get("Content-Type"))
		response.WriteHeader(recorded.Code)
		_, _ = recorded.Body.WriteTo(response)
	})
	server := httptest.NewServer(routes)
	defer server.Close()
	document := browsertest.LoadPage(t, server.URL+"/phone#"+path, "--dump-dom", "--virtual-time-budget=30000")
	text, _, _ := strings.Cut(document, "</pre>")
	return text
}

func checkVisibleText(t *testing.T, text, forbidden string, expectedTexts ...string) {
	t.Helper()
	checkContent(t, "the visible text", text, expectedTexts...)
	if strings.Contains(text, forbidden) {
		t.Errorf("the visible text contains %q:\n%s", forbidden, text)
	}
}

// newScannedDashboard has overview and report, which stay current during a slow test.
func newScannedDashboard(t *testing.T, overview admin.Overview, report admin.RiskReport) *Dashboard {
	dashboard := newEmptyDashboard(t)
	future := time.Now().Add(time.Hour)
	dashboard.recordPoll(overview, nil, future)
	dashboard.lastScan.Store(&riskScan{
		report: report, startedAt: future, expiresAt: future, damage: summarizeDamage(dashboard.latest.Load()),
	})
	return dashboard
}

func TestBrowserShowsUnknownHealthAfterARestart(t *testing.T) {
	dashboard := newScannedDashboard(t, newRestartedOverview(t, 100), admin.RiskReport{UnreportedNodes: 100})
	checkVisibleText(t, readVisibleText(t, dashboard, "/"), "Safe", "Lowest health\n\nUnknown")
	checkVisibleText(t, readVisibleText(t, dashboard, "/at-risk"), "0 objects", "Unknown: 100 nodes have yet to report")
}

func TestBrowserListsTheObjectsOfOneAccountOnAPhone(t *testing.T) {
	report := admin.RiskReport{RiskTotals: admin.RiskTotals{AtRiskObjects: 500, AtRiskUploads: 6, UnreadableUploads: 4}}
	for _, account := range []string{"other", "second"} {
		report.Accounts = append(report.Accounts,
			admin.AccountRisk{Account: account, RiskTotals: admin.RiskTotals{AtRiskObjects: 250, AtRiskUploads: 3, UnreadableUploads: 2}})
		for index := range 250 {
			report.Objects = append(report.Objects, admin.ObjectRisk{Account: account, Bucket: "b", Key: fmt.Sprint(index)})
		}
	}
	dashboard := newScannedDashboard(t, newStormOverview(t, 8, 0), report)
	checkVisibleText(t, readVisibleText(t, dashboard, "/at-risk?account=second&page=2"), "other",
		"b/249\tsecond", "Page 2 of 2", "3 unfinished uploads", "2 of them cannot be read")
}

func TestBrowserMarksOnlyAPausedOverviewAsOld(t *testing.T) {
	dashboard := newStormDashboard(t, 8)
	checkVisibleText(t, readVisibleText(t, dashboard, "/?paused"), "Pause updates", "this page is old")
	checkVisibleText(t, readVisibleText(t, dashboard, "/"), "this page is old", "Pause updates")
}

func TestBrowserRecoversANodePageAfterALossOfQuorum(t *testing.T) {
	dashboard := newStormDashboard(t, 8)
	getNodeAudit := dashboard.config.GetNodeAudit
	var remainingFailures atomic.Int32
	dashboard.config.GetNodeAudit = func(ctx context.Context, node string) (admin.NodeAudit, error) {
		if remainingFailures.Add(-1) >= 0 {
			return admin.NodeAudit{}, fmt.Errorf("raw cause: %w", rpcerror.ErrUnavailable)
		}
		return getNodeAudit(ctx, node)
	}
	remainingFailures.Store(100)
	checkVisibleText(t, readVisibleText(t, dashboard, "/nodes/000000"), "raw cause", "the coordinators do not answer")
	remainingFailures.Store(2)
	checkVisibleText(t, readVisibleText(t, dashboard, "/nodes/000000"), "Error", "wrong share")
}

func TestBrowserAccountsForEveryNodeOfARegionOnAPhone(t *testing.T) {
	overview := newStormOverview(t, 24, 0)
	overview.Members[2].Facts = fleet.Suspended
	overview.Members[2].State = fleet.StateSuspended
	overview.Members[10].Heartbeat = nil
	text := strings.Join(strings.Fields(readVisibleText(t, newScannedDashboard(t, overview, admin.RiskReport{}), "/")), " ")
	checkContent(t, "the visible text", text, "online offline other", "region-2 1 0 2", "All regions 18 3 3")
}
