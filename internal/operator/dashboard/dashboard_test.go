package dashboard

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

const (
	testPassword = "0123456789abcdef"
	// markupText stands for every string that a node, customer or operator controls.
	markupText = `"><script>document.title="injected"</script><img src=x>`
)

// newStormOverview returns a cluster whose region-0 is offline and whose node 1 is exiting.
func newStormOverview(t testing.TB, nodeCount int, repairBytes uint64) admin.Overview {
	values, err := settings.Values{}.WithOverrides(map[string]string{"repair.bandwidth_limit": "50MB"})
	if err != nil {
		t.Fatal(err)
	}
	histogram := make([]uint64, ids.TotalPieces+1)
	histogram[38], histogram[45], histogram[80] = 1, 999, 1_000_000
	overview := admin.Overview{
		Settings:     &values,
		ExitBacklogs: map[ids.NodeAlias]admin.ExitBacklog{1: {RemainingPieces: 4321}},
		Status: admin.Status{
			Segments: &admin.SegmentStatus{
				Total:           1_001_000,
				BelowThreshold:  1000,
				MinHealth:       38,
				HealthHistogram: histogram,
			},
			Repair: &admin.RepairStatus{
				Queued: 1000, InjuredBytes: 3e9, BytesRead: repairBytes, BandwidthLimit: 50e6,
				Waiting: []admin.WaitingSegments{{Reason: admin.WaitQueued, SegmentCount: 1000}},
			},
			Nodes:        map[fleet.State]int{},
			Alerts:       []admin.Alert{{Name: "audit", Message: markupText}},
			Coordinators: []router.Coordinator{{Name: markupText, Address: markupText, State: router.StateOnline}},
			Zones: &admin.ZoneSummary{
				Zones: []admin.Zone{{Name: markupText, Coordinators: []string{markupText}, DependentGroups: 7}},
			},
		},
	}
	for index := range nodeCount {
		member := admin.Member{
			Alias:     ids.NodeAlias(index),
			Region:    fmt.Sprintf("region-%d", index%8),
			Address:   fmt.Sprintf("host-%d:7777", index),
			Heartbeat: &admin.Heartbeat{},
		}
		binary.BigEndian.PutUint32(member.NodeID[:], uint32(index))
		if index%8 == 0 {
			member.Facts = fleet.Offline
		} else if index == 1 {
			member.Facts, member.Region, member.Address = fleet.Exiting, markupText, markupText
		}
		member.State = member.Facts.Summarize()
		overview.Nodes[member.State]++
		overview.Members = append(overview.Members, member)
	}
	return overview
}

func newEmptyDashboard(t testing.TB) *Dashboard {
	dashboard, err := New(
		Config{Password: testPassword, GetNodeAudit: func(_ context.Context, node string) (admin.NodeAudit, error) {
			if node != "000000" {
				return admin.NodeAudit{}, fmt.Errorf("node %s: %w", node, controlerror.ErrNotFound)
			}
			return admin.NodeAudit{
				State:    fleet.StateSuspended,
				Address:  markupText,
				Region:   markupText,
				Verdict:  &admin.AuditVerdict{Reason: markupText},
				Failures: []admin.AuditFailure{{Cause: "wrong share"}},
				Owed:     []admin.PendingAudit{{OnlineSeconds: 700, Overdue: true}},
			}, nil
		}},
	)
	if err != nil {
		t.Fatal(err)
	}
	return dashboard
}

// newStormDashboard has measured a repair rate of 40 MB/s.
func newStormDashboard(t testing.TB, nodeCount int) *Dashboard {
	dashboard := newEmptyDashboard(t)
	now := time.Now().Add(time.Hour) // The data must not become outdated during a slow test.
	dashboard.recordPoll(newStormOverview(t, nodeCount, 0), nil, now.Add(-10*time.Second))
	dashboard.recordPoll(newStormOverview(t, nodeCount, 400e6), nil, now)
	return dashboard
}

func requestPage(handler http.Handler, path, password string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
	if password != "" {
		request.SetBasicAuth("operator", password)
	}
	handler.ServeHTTP(response, request)
	return response
}

func checkContent(t *testing.T, path, content string, expectedTexts ...string) {
	t.Helper()
	for _, expected := range expectedTexts {
		if !strings.Contains(content, expected) {
			t.Errorf("%s lacks %q", path, expected)
		}
	}
	content = strings.Replace(content, "<script>// Updates the page", "", 1)
	for _, forbidden := range []string{"<script", "<img", "ZgotmplZ", "NaN"} {
		if strings.Contains(content, forbidden) {
			t.Errorf("%s contains %q", path, forbidden)
		}
	}
}

func checkPage(t *testing.T, dashboard *Dashboard, path string, expectedCode int, expectedTexts ...string) {
	t.Helper()
	response := requestPage(dashboard, path, testPassword)
	if response.Code != expectedCode {
		t.Fatalf("%s returned status %d, expected %d:\n%s", path, response.Code, expectedCode, response.Body)
	}
	checkContent(t, path, response.Body.String(), expectedTexts...)
}

func TestEveryPathRequiresThePassword(t *testing.T) {
	dashboard := newStormDashboard(t, 16)
	for _, path := range []string{"/", "/nodes", "/nodes/000000", "/unknown"} {
		for _, password := range []string{"", testPassword[1:], testPassword + "0"} {
			response := requestPage(dashboard, path, password)
			if response.Code != http.StatusUnauthorized || strings.Contains(response.Body.String(), "region") {
				t.Errorf("%s with password %q returned status %d, expected 401 without data",
					path, password, response.Code)
			}
		}
	}
	if _, err := New(Config{}); err == nil {
		t.Error("New accepted an empty password")
	}
}

func TestPagesShowTheStorm(t *testing.T) {
	dashboard := newStormDashboard(t, 20_000)
	checkPage(
		t,
		dashboard,
		"/",
		http.StatusOK,
		`class="value urgent">38<`,
		"Health 38: 1 segments",
		"40 MB/s",
		"cap 50 MB/s",
		"1 min 15 s",
		"20,000 nodes",
		">2,500<",
		"4,321",
	)
	checkPage(t, dashboard, "/nodes", http.StatusOK, "20,000 match", "Page 1 of 200", "host-99:7777")
	checkPage(
		t,
		dashboard,
		"/nodes?region=region-0&state=offline&page=999",
		http.StatusOK,
		"2,500 match",
		"Page 25 of 25",
		"host-19992:7777",
	)
	checkPage(t, dashboard, "/nodes?search=00004E1F&page=x", http.StatusOK, ">1 match", "host-19999:7777")
	checkPage(t, dashboard, "/nodes?search=%3Cscript%3Ex", http.StatusOK, ">0 match")
	checkPage(t, dashboard, "/nodes/000000", http.StatusOK, "wrong share", "11 min 40 s (overdue)")
	checkPage(t, dashboard, "/nodes/%3Cscript%3E", http.StatusNotFound, "not found")
}

func TestMissingDataIsNotShownAsHealthy(t *testing.T) {
	dashboard := newEmptyDashboard(t)
	checkPage(
		t,
		dashboard,
		"/",
		http.StatusOK,
		"no coordinator has answered yet",
		"Segment health is unknown",
		"Node states are unknown",
	)
	dashboard = newStormDashboard(t, 16)
	dashboard.recordPoll(admin.Overview{}, errors.New("connection refused"), time.Now())
	checkPage(t, dashboard, "/", http.StatusOK, "outdated data: connection refused")
	dashboard.recordPoll(admin.Overview{}, nil, time.Now())
	checkPage(t, dashboard, "/", http.StatusOK, "Segment health is unknown")
	checkPage(t, dashboard, "/nodes", http.StatusOK, "node states are unknown")
	if content := requestPage(dashboard, "/nodes", testPassword).Body.String(); strings.Contains(content, "0 match") {
		t.Error("the node list counts unknown nodes as 0")
	}
	dashboard.recordPoll(newStormOverview(t, 16, 500e6), nil, time.Now())
	checkPage(t, dashboard, "/", http.StatusOK, `Unknown</p><p class="muted">cap 50 MB/s`)
	latest := dashboard.latest.Load()
	if runs := newHealthView(latest.overview, latest.history, false).Backlog.Runs; len(runs) != 2 {
		t.Errorf("the backlog chart has runs %v, expected two around the unknown samples", runs)
	}
}

func TestPendingPollMarksThePageOutdated(t *testing.T) {
	dashboard := newEmptyDashboard(t)
	overview := newStormOverview(t, 16, 0)
	overview.Segments.BelowThreshold = 0
	dashboard.recordPoll(overview, nil, time.Now().Add(-2*maxDataAge))
	checkPage(t, dashboard, "/", http.StatusOK, "have not answered for", `class="outdated"`, "the data is outdated")
}

func TestAtRiskPagesShareOneScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dashboard := newEmptyDashboard(t)
		scanCount := 0
		dashboard.config.FindAtRisk = func(context.Context, admin.RiskQuery) (admin.RiskReport, error) {
			scanCount++
			totals := admin.RiskTotals{AtRiskObjects: 5, LostObjects: 3}
			return admin.RiskReport{
				RiskTotals: totals,
				Accounts:   []admin.AccountRisk{{Account: "acme", RiskTotals: totals}},
				Objects: []admin.ObjectRisk{
					{Bucket: "lost", Key: markupText, Lost: true},
					{Bucket: "injured", Key: "key"},
				},
			}, nil
		}
		dashboard.recordPoll(newStormOverview(t, 8, 0), nil, time.Now())
		go dashboard.scanOnDemand(t.Context())
		checkPage(t, dashboard, "/at-risk", http.StatusOK, "Scanning")
		synctest.Wait()
		checkPage(t, dashboard, "/at-risk?lost", http.StatusOK, "acme", "lost/&#34;&gt;&lt;script", "2 more")
		checkPage(t, dashboard, "/at-risk", http.StatusOK, "injured/key", "3 more")
		synctest.Wait()
		if scanCount != 1 {
			t.Errorf("three requests caused %d scans, expected 1", scanCount)
		}
	})
}

func TestTimeToSafeUsesOnlyTheRateUnderPresentConditions(t *testing.T) {
	var samples history
	now := time.Now()
	overview := newStormOverview(t, 0, 0)
	for _, phase := range []struct {
		name           string
		reason         admin.WaitReason
		seconds        int
		bytesPerSecond uint64
		expected       string
	}{
		{"idle", admin.WaitGrace, 60, 0, "Waiting"},
		{"first bytes", admin.WaitQueued, 2, 1000, "1 min 0 s"},
		{"steady", admin.WaitQueued, 61, 25e6, "2 min 0 s"},
		{"paused", admin.WaitPaused, 20, 0, "Paused"},
		{"resumed", admin.WaitQueued, 12, 30e6, "1 min 40 s"},
		{"stalled", admin.WaitQueued, 61, 0, "Unknown"},
		{"without targets", admin.WaitNoTargets, 1, 0, "Blocked"},
	} {
		overview.Repair.Waiting[0].Reason = phase.reason
		for range phase.seconds {
			now = now.Add(time.Second)
			overview.Repair.BytesRead += phase.bytesPerSecond
			samples = samples.withOverview(overview, now)
		}
		if actual, _ := describeTimeToSafe(overview.Status, samples); actual != phase.expected {
			t.Errorf("time to safe is %q in phase %q, expected %q", actual, phase.name, phase.expected)
		}
	}
}

func TestListenRefusesPlainHTTPOffLoopback(t *testing.T) {
	if _, err := Listen(":0", nil); err == nil || !strings.Contains(err.Error(), "not a loopback address") {
		t.Errorf("Listen on every interface returned %v, expected a refusal", err)
	}
	listener, err := Listen("127.0.0.1:0", nil)
	if err != nil {
		t.Fatal(err)
	}
	listener.Close()
}

func TestPasswordFileIsCreatedOnceAndPrivate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "password")
	first, firstErr := LoadOrCreatePassword(path)
	second, secondErr := LoadOrCreatePassword(path)
	info, statErr := os.Stat(path)
	if err := errors.Join(firstErr, secondErr, statErr, os.WriteFile(path, []byte("short\n"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if first != second || info.Mode().Perm() != 0o600 {
		t.Errorf("passwords are %q and %q and the mode is %s, expected equal passwords and 0600",
			first, second, info.Mode())
	}
	if _, err := LoadOrCreatePassword(path); err == nil {
		t.Error("LoadOrCreatePassword accepted 5 characters")
	}
}

func BenchmarkPages(b *testing.B) {
	dashboard := newStormDashboard(b, 20_000)
	for name, path := range map[string]string{"overview": "/", "list": "/nodes", "search": "/nodes?search=abc"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				requestPage(dashboard, path, testPassword)
			}
		})
	}
}
