package e2e

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/browsertest"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

const dashboardPassword = "0123456789abcdef"

var timeToSafePattern = regexp.MustCompile(`Time to safe</h2>\s*<p[^>]*>([^<]*)<`)

// dashboardProcess is a running "nimbara dashboard".
type dashboardProcess struct {
	t       *testing.T
	rootURL string
	client  *http.Client
}

func startDashboard(t *testing.T, cluster *devtest.Cluster, flags ...string) dashboardProcess {
	passwordPath := filepath.Join(t.TempDir(), "password")
	testcheck.RequireNoError(t, os.WriteFile(passwordPath, []byte(dashboardPassword), 0o600))
	arguments := append([]string{"dashboard", "--listen", "127.0.0.1:0", "--password-file", passwordPath}, flags...)
	command := cluster.NewCommand(t, "nimbara", arguments...)
	output, err := command.StdoutPipe()
	testcheck.RequireNoError(t, errors.Join(err, command.Start()))
	t.Cleanup(func() {
		_ = command.Process.Kill() // The end of the test's context may have killed it.
		_ = command.Wait()
	})
	line, err := bufio.NewReader(output).ReadString('\n')
	testcheck.RequireNoError(t, err)
	return dashboardProcess{t: t, rootURL: strings.Fields(line)[1], client: http.DefaultClient}
}

func (dashboard dashboardProcess) fetchPage(path string) string {
	request, err := http.NewRequestWithContext(dashboard.t.Context(), http.MethodGet, dashboard.rootURL+path, nil)
	testcheck.RequireNoError(dashboard.t, err)
	request.SetBasicAuth("operator", dashboardPassword)
	response, err := dashboard.client.Do(request)
	testcheck.RequireNoError(dashboard.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	testcheck.RequireNoError(dashboard.t, err)
	return string(content)
}

func (dashboard dashboardProcess) waitForPage(path string, fragments ...string) (content string) {
	dashboard.t.Helper()
	devtest.WaitUntil(dashboard.t, func(context.Context) error {
		content = dashboard.fetchPage(path)
		for _, fragment := range fragments {
			if !strings.Contains(content, fragment) {
				return fmt.Errorf("page /%s lacks %q", path, fragment)
			}
		}
		return nil
	})
	return content
}

// getTimeToSafe returns the text of that tile, or "" if the overview has none.
func (dashboard dashboardProcess) getTimeToSafe() string {
	if match := timeToSafePattern.FindStringSubmatch(dashboard.fetchPage("")); match != nil {
		return match[1]
	}
	return ""
}

func TestDashboardNamesFaultsAndLossOfQuorum(t *testing.T) {
	t.Parallel()
	cluster := startOperatedCluster(t, 42, 42, nil)
	dashboard := startDashboard(t, cluster.Cluster)
	dashboard.waitForPage("", ">8.0 MB<", `>40</p><p class="muted">in all accounts`)

	cluster.requireSuccess("set repair.paused=true gc.paused=true accounting.paused=true")
	cluster.killRegions("region-0", "region-1", "region-2")
	testcheck.RequireNoError(t, cluster.Kill("gateway-0"))
	dashboard.waitForPage("", "critical: region_offline", "region-0 (6 of 6), region-1 (6 of 6), region-2 (6 of 6)",
		"critical: task_paused</b> repair.paused", "warning: task_paused</b> gc.paused", "accounting.paused is true",
		`href="/at-risk?lost"`, "S3 may be unavailable")
	dashboard.waitForPage("at-risk?lost", ">dev<", operatedBucket+"/object-39")

	testcheck.RequireNoError(t, cluster.Kill("coordinator-0", "coordinator-1"))
	killedAt := time.Now()
	content := dashboard.waitForPage("", "critical: quorum_lost", "only 1 of 3", "Segment health is unknown")
	delay := time.Since(killedAt)
	t.Logf("the warning appeared after %s", delay)
	if delay > 10*time.Second || strings.Count(content, `class="state unreachable"`) != 2 {
		t.Errorf("after %s the page is\n%s\nexpected two unreachable coordinators within 10 s", delay, content)
	}
	dashboard.waitForPage("nodes", "node states are unknown")
	cluster.requireRefusal("status --json", `"name": "quorum_lost"`, `"segments": null`, `"capacity": null`)

	testcheck.RequireNoError(t, cluster.Start("coordinator-0", "coordinator-1"))
	dashboard.waitForPage("", ">8.0 MB<", "42 nodes")
}

// The surviving coordinator queues the last heartbeats of nodes that fail before the next leader is elected.
func TestBrowserShowsNoSafeFleetAfterNodesFailDuringALossOfQuorum(t *testing.T) {
	if os.Getenv(browsertest.Variable) == "" {
		t.Skip(browsertest.Variable + " is not set")
	}
	t.Parallel()
	// The survivor accepts heartbeats for one heartbeat interval of 6 s, and tries to forward them for another.
	const nodeFailureDelay, restartDelay = 6 * time.Second, time.Second
	cluster := startOperatedCluster(t, 70, 70, map[string]string{"node.offline_timeout": "30s"})
	dashboard := startDashboard(t, cluster.Cluster)
	ownerAddress := cluster.enableOwnerPage(t, cluster.nodes[6])
	cluster.startUploadOfNewAccount(t, "uploader")
	dashboard.waitForPage("", ">Safe<")
	leaderName := cluster.getControlLeader()
	followerNames, err := cluster.ListNames(func(process devcluster.Process) bool {
		return process.Role == devcluster.RoleCoordinator && process.Name != leaderName
	})
	testcheck.RequireNoError(t, errors.Join(err, cluster.Kill(leaderName, followerNames[0])))
	time.Sleep(nodeFailureDelay)
	cluster.killRegions("region-0", "region-1", "region-2", "region-3", "region-4")
	time.Sleep(restartDelay)
	dashboard.waitForPage("", "Segment health is unknown")
	testcheck.RequireNoError(t, cluster.Start(leaderName, followerNames[0]))

	dashboard.waitForPage("", "Time to safe")
	// The first poll of the dashboard may precede the queued heartbeats, so the browser loads the page after two more.
	time.Sleep(4 * time.Second)
	var match []string
	devtest.WaitUntil(t, func(context.Context) error {
		match = timeToSafePattern.FindStringSubmatch(browsertest.LoadPage(t, dashboard.getAddress("?paused"), "--dump-dom"))
		if match == nil {
			return errors.New("the page has no time to safe")
		}
		return nil
	})
	if match[1] == "Safe" {
		t.Fatal("the time to safe is Safe while every object is unreadable, expected an unknown one")
	}

	// On a slow machine the nodes time out meanwhile, which these checks permit.
	t.Run("dead nodes", func(t *testing.T) {
		for path, forbidden := range map[string]*regexp.Regexp{
			"?paused":                          regexp.MustCompile(`<rect class="good"|region=region-0&amp;state=online`),
			"nodes?region=region-0":            regexp.MustCompile(`class="state online"`),
			"nodes/" + cluster.nodes[0].NodeID: regexp.MustCompile(`class="state online"`),
		} {
			document := waitForDocument(t, dashboard.getAddress(path), "region-0")
			if found := forbidden.FindString(document); found != "" {
				t.Errorf("page /%s has %s, expected no dead node to be shown as online or healthy", path, found)
			}
		}
		waitForDocument(t, dashboard.getAddress("nodes?region=region-6&state=online"), "10 match")
	})
	t.Run("account with only an upload", func(t *testing.T) {
		dashboard := dashboard
		dashboard.t = t
		dashboard.waitForPage("at-risk?lost", ">uploader<")
		waitForDocument(t, dashboard.getAddress("at-risk?account=uploader"), "1 unfinished uploads of uploader", "uploader 0 0 B 0 1 1")
		if document := waitForDocument(t, dashboard.getAddress("at-risk?account=dev"), "object-39"); strings.Contains(document, "unfinished") {
			t.Errorf("the page of account dev has another account's upload:\n%s", document)
		}
		if output := cluster.Run(t, "nimbara", "admin", "at-risk"); !regexp.MustCompile(`uploader +0 +0 B +0 +1 +1`).Match(output) {
			t.Errorf("admin at-risk printed\n%s\nexpected the upload of account uploader", output)
		}
	})
	t.Run("owner's page without a quorum", func(t *testing.T) {
		testcheck.RequireNoError(t, cluster.Kill(leaderName, followerNames[0]))
		waitForDocument(t, ownerAddress, "State unknown: no coordinator can answer now")
	})
}

func TestDashboardEstimatesTimeToSafeWithFewTargets(t *testing.T) {
	t.Parallel()
	cluster := startOperatedCluster(t, 70, 56, map[string]string{
		"repair.paused": "true", "repair.bandwidth_limit": "500kB", "repair.background_threshold": "0",
	})
	dashboard := startDashboard(t, cluster.Cluster)
	cluster.killRegions("region-0")
	cluster.waitForNodeCount(fleet.StateOffline, 10)
	dashboard.waitForPage("", ">Paused<")
	predicted := decodeAdminOutput[struct{ Impact admin.Impact }](t, cluster.Cluster, "at-risk").Impact.Repair

	cluster.requireSuccess("set repair.paused=false")
	resumedAt := time.Now()
	var predictedEnds []time.Time
	devtest.WaitUntil(t, func(context.Context) error {
		text := dashboard.getTimeToSafe()
		if text == "Safe" {
			return nil
		}
		if estimate, err := time.ParseDuration(strings.NewReplacer(" ", "", "min", "m").Replace(text)); err == nil {
			predictedEnds = append(predictedEnds, time.Now().Add(estimate))
		}
		return fmt.Errorf("time to safe is %q, expected Safe", text)
	})
	safeAt := time.Now()
	var maxError time.Duration
	for _, predictedEnd := range predictedEnds {
		maxError = max(maxError, predictedEnd.Sub(safeAt).Abs())
	}
	// The constant part covers the periods of the scan and of the poll.
	tolerance := safeAt.Sub(resumedAt)/5 + 3*time.Second
	t.Logf("safe after %s; the largest error of an estimate was %s", safeAt.Sub(resumedAt), maxError)
	if len(predictedEnds) == 0 || maxError > tolerance {
		t.Errorf("%d estimates had errors of up to %s, expected at most %s", len(predictedEnds), maxError, tolerance)
	}
	repair := cluster.WaitForStatus(t, "an empty queue", func(status admin.Status) bool {
		return status.Repair.Queued == 0
	}).Repair
	ratio := float64(predicted.InjuredBytes) / float64(repair.BytesRead+repair.BytesWritten)
	t.Logf("at-risk predicted %.3f times the traffic", ratio)
	if ratio < 0.9 || ratio > 1.1 {
		t.Errorf("at-risk predicted %+v and repair is %+v, expected equal traffic within 10%%", predicted, repair)
	}
}
