package e2e

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"html"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/browsertest"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/lab/faultynode"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/node/storagenode/nodetest"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

var markupPattern = regexp.MustCompile(`(?s)<style>.*?</style>|<script>.*?</script>|<[^>]*>`)

// waitForDocument loads address in the browser until its text has every fragment, and returns the document.
func waitForDocument(t *testing.T, address string, fragments ...string) (document string) {
	t.Helper()
	devtest.WaitUntil(t, func(context.Context) error {
		document = browsertest.LoadPage(t, address, "--dump-dom")
		text := strings.Join(strings.Fields(html.UnescapeString(markupPattern.ReplaceAllString(document, " "))), " ")
		for _, fragment := range fragments {
			if !strings.Contains(text, fragment) {
				return fmt.Errorf("page %s lacks %q: %.2000s", address, fragment, text)
			}
		}
		return nil
	})
	return document
}

// getAddress returns the URL of path with the credentials.
func (dashboard dashboardProcess) getAddress(path string) string {
	return strings.Replace(dashboard.rootURL, "://", "://operator:"+dashboardPassword+"@", 1) + path
}

func (cluster operatedCluster) configureNode(t *testing.T, node devcluster.Process, flags ...string) {
	cluster.Run(t, "nimbara-node", append([]string{"configure", "--data-dir", node.DataDirectory}, flags...)...)
	testcheck.RequireNoError(t, errors.Join(cluster.Terminate(node.Name), cluster.Start(node.Name)))
}

// enableOwnerPage returns the URL of the status page of node, once that answers.
func (cluster operatedCluster) enableOwnerPage(t *testing.T, node devcluster.Process) string {
	address := nodetest.FindFreeAddress(t)
	cluster.configureNode(t, node, "--status-address", address)
	waitForDocument(t, "http://"+address, node.NodeID)
	return "http://" + address
}

// startUploadOfNewAccount creates an account whose only data is one part.
func (cluster operatedCluster) startUploadOfNewAccount(t *testing.T, account string) {
	_, err := cluster.Admin.CreateAccount(t.Context(), account, admin.AccountLimits{})
	testcheck.RequireNoError(t, err)
	key, err := cluster.Admin.CreateKey(t.Context(), account, admin.KeyScope{})
	testcheck.RequireNoError(t, err)
	options, err := client.LoadOptionsFile(cluster.GetClientConfigPath())
	testcheck.RequireNoError(t, err)
	options.Credentials = client.Credentials{AccessKey: key.AccessKey, SecretKey: key.SecretKey}
	customer, err := client.New(options)
	testcheck.RequireNoError(t, err)
	defer customer.Close()
	_, err = customer.CreateBucket(t.Context(), account)
	testcheck.RequireNoError(t, err)
	uploadID, err := customer.CreateUpload(t.Context(), account, "unfinished", client.Attributes{}, client.Checksum{})
	testcheck.RequireNoError(t, err)
	content := bytes.NewReader(generateSeededBytes(0, operatedObjectSize))
	_, err = customer.PutPart(t.Context(), account, "unfinished", uploadID, 1, content, operatedObjectSize, client.PartOptions{})
	testcheck.RequireNoError(t, err)
}

// putUrgentObjects stores objects of size bytes with one piece less than repair.urgent_threshold.
func (cluster operatedCluster) putUrgentObjects(t *testing.T, prefix string, objectCount, size int) {
	ctx := transfer.WithPieceCount(t.Context(), settings.RepairUrgentThreshold.Get(settings.Values{})-1)
	var uploads errgroup.Group
	uploads.SetLimit(64)
	for index := range objectCount {
		uploads.Go(func() error {
			content := bytes.NewReader(generateSeededBytes(index, size))
			_, err := cluster.Client.Put(ctx, operatedBucket, fmt.Sprint(prefix, index), content, int64(size), client.PutOptions{})
			return err
		})
	}
	testcheck.RequireNoError(t, uploads.Wait())
}

// startTLSDashboard uses the certificate of package httptest.
func startTLSDashboard(t *testing.T, cluster *devtest.Cluster) dashboardProcess {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	certificate := server.TLS.Certificates[0]
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	testcheck.RequireNoError(t, err)
	path := filepath.Join(t.TempDir(), "dashboard.pem")
	content := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	testcheck.RequireNoError(t, os.WriteFile(path, content, 0o600))
	dashboard := startDashboard(t, cluster, "--tls-certificate", path, "--tls-key", path)
	dashboard.client = server.Client()
	return dashboard
}

// The subtests share one cluster. The faults of the three nodes develop concurrently.
func TestBrowserExplainsTheFaultsOfNodesAndSegments(t *testing.T) {
	if os.Getenv(browsertest.Variable) == "" {
		t.Skip(browsertest.Variable + " is not set")
	}
	t.Parallel()
	cluster := startOperatedCluster(t, 70, 60, map[string]string{
		"node.offline_timeout": "30s", "repair.background_threshold": "0", "service.interval": "500ms", "service.challenge_interval": "5s",
		"accounting.interval": "200ms", "accounting.node_pay_per_tb_month": "999999999999",
		"reputation.disqualify_delay": "1h", "reputation.vetting_period": "1h",
	})
	dashboard := startDashboard(t, cluster.Cluster)
	const unservingIndex, wipedIndex, exitingIndex = 0, 1, 2
	exiting := cluster.nodes[exitingIndex]
	ownerAddress := cluster.enableOwnerPage(t, exiting)
	newAudits := func(t *testing.T) *auditCluster {
		return &auditCluster{Cluster: cluster.Cluster, t: t, nodes: cluster.nodes}
	}
	newAudits(t).restartNode(unservingIndex, string(faultynode.SelectiveBehaviors[0]))
	newAudits(t).restartNode(wipedIndex, "", "--drop", "1")
	waitForOwnerStatus(t, cluster.Cluster, exiting, "earnings", func(status *storagenode.NetworkStatus) bool {
		return status.Earnings.PeriodMicrounits > 0
	})
	requestNodeExit(t, cluster.Cluster, exiting)

	t.Run("unserving node", func(t *testing.T) {
		report := newAudits(t).waitForNode(unservingIndex, "unserving", func(report admin.NodeAudit) bool { return !report.Serving })
		waitForDocument(t, dashboard.getAddress("nodes/"+report.NodeID.String()), "· pay deferred", "unserving Too many reads fail")
	})
	t.Run("wiped node", func(t *testing.T) {
		report := newAudits(t).waitForNode(wipedIndex, "a verdict", func(report admin.NodeAudit) bool { return report.Verdict != nil })
		waitForDocument(t, dashboard.getAddress("nodes/"+report.NodeID.String()), "checked pieces failed (a sample of the")
	})
	t.Run("exit without a payout address", func(t *testing.T) {
		newAudits(t).waitForState(exitingIndex, fleet.StateExited)
		waitForDocument(t, ownerAddress, "State exited", "Do not delete its data yet", "keep the node until it has a payout address")
		const payoutAddress = "DE89370400440532013000"
		cluster.closeLedgerPeriod()
		cluster.configureNode(t, exiting, "--payout-address", payoutAddress)
		waitForDocument(t, ownerAddress, "Payout to "+payoutAddress, "the node can be stopped and its data deleted")
		line := findNodeLine(t, cluster.getStatement("nodes", cluster.closeLedgerPeriod()), exiting.NodeID)
		if line.PayoutAddress != payoutAddress || line.Payout.String() == "0.000000" {
			t.Errorf("the exited node has %+v, expected the payout of its balance to %s", line.Settlement, payoutAddress)
		}
	})
	t.Run("search", func(t *testing.T) {
		cluster.Run(t, "nimbara", "admin", "node", "assign", "--set-owner", "Acme", cluster.nodes[3].NodeID)
		waitForDocument(t, dashboard.getAddress("nodes?search=acm"), "Nodes 1 match", cluster.nodes[3].NodeID[:12])
		waitForDocument(t, dashboard.getAddress("nodes?search=nobody"), "No node matches this filter")
	})
	t.Run("emergency", func(t *testing.T) {
		cluster.Run(t, "nimbara", "admin", "set", "--yes", "repair.bandwidth_limit=1kB", "repair.emergency_bandwidth_limit=2kB")
		cluster.putUrgentObjects(t, "urgent-", 10, operatedObjectSize)
		waitForDocument(t, dashboard.getAddress("?paused"), "emergency cap 2.0 kB/s")
		status := cluster.WaitForStatus(t, "injured bytes", func(status admin.Status) bool { return status.Repair.InjuredBytes > 0 })
		if actual, expected := *status.Repair.MinSecondsToSafe, float64(status.Repair.InjuredBytes)/2000; actual != expected {
			t.Errorf("the time to safe is %.0f s, expected %.0f s", actual, expected)
		}
		if output := cluster.Run(t, "nimbara", "admin", "status"); !bytes.Contains(output, []byte("at repair.emergency_bandwidth_limit")) {
			t.Errorf("admin status printed\n%s\nexpected the emergency limit", output)
		}
	})
	t.Run("over 10,000 objects at risk through TLS", func(t *testing.T) {
		cluster.Run(t, "nimbara", "admin", "set", "repair.paused=true", "audit.paused=true")
		cluster.putUrgentObjects(t, "small-", 10_001, 1)
		report := decodeAdminOutput[admin.RiskReport](t, cluster.Cluster, "at-risk")
		if report.AtRiskObjects <= 10_000 {
			t.Fatalf("%d objects are at risk, expected over 10,000", report.AtRiskObjects)
		}
		secure := startTLSDashboard(t, cluster.Cluster)
		if !strings.HasPrefix(secure.rootURL, "https://") {
			t.Fatalf("the dashboard is at %s, expected https", secure.rootURL)
		}
		content := secure.waitForPage("at-risk?page=50", "Page 50 of 50",
			fmt.Sprintf("10,%03d objects", report.AtRiskObjects-10_000), fmt.Sprintf(">%d more:", report.AtRiskObjects-10_000))
		if rowCount := strings.Count(content, operatedBucket+"/"); rowCount != 200 {
			t.Errorf("the last page has %d objects, expected 200", rowCount)
		}
	})
}
