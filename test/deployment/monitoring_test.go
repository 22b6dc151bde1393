package deployment

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/lab/s3client"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

const (
	metricNamePattern = `\b(nimbara_[a-z_]+)\b`
	metricNamesPath   = "test/deployment/testdata/metric_names.txt"
)

// sumMetrics adds the samples of the running services by metric name.
func sumMetrics(ctx context.Context, cluster *devtest.Cluster) (map[string]float64, error) {
	processes, err := cluster.ListProcesses(devcluster.RoleCoordinator, devcluster.RoleWorker, devcluster.RoleGateway)
	sums := map[string]float64{}
	for _, process := range processes {
		if process.PID == 0 {
			continue
		}
		page, err := process.FetchPage(ctx, "/metrics")
		if err != nil {
			return nil, err
		}
		for line := range strings.Lines(page) {
			if fields := strings.Fields(line); strings.HasPrefix(line, "nimbara_") {
				value, err := strconv.ParseFloat(fields[len(fields)-1], 64)
				if err != nil {
					return nil, err
				}
				name, _, _ := strings.Cut(fields[0], "{")
				sums[strings.TrimSuffix(name, "_count")] += value
			}
		}
	}
	return sums, err
}

// startDashboard runs "nimbara dashboard" and returns its URL with the credentials.
func startDashboard(t *testing.T, cluster *devtest.Cluster) string {
	passwordFile := filepath.Join(t.TempDir(), "password")
	command := cluster.NewCommand(t, "nimbara", "dashboard", "--listen", "127.0.0.1:0", "--password-file", passwordFile)
	output, err := command.StdoutPipe()
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Signal(syscall.SIGTERM), command.Wait() })
	line, err := bufio.NewReader(output).ReadString('\n')
	testcheck.RequireNoError(t, err)
	password, err := os.ReadFile(passwordFile)
	testcheck.RequireNoError(t, err)
	return "http://operator:" + strings.TrimSpace(string(password)) + "@" + listMatches(t, `http://([^/]+)/`, line)[0]
}

func waitForPage(t *testing.T, address string, expectedTexts ...string) (page string) {
	t.Helper()
	devtest.WaitUntil(t, func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
		testcheck.RequireNoError(t, err)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		page = string(body)
		for _, expected := range expectedTexts {
			if !strings.Contains(page, expected) || response.StatusCode != http.StatusOK {
				return fmt.Errorf("%s returned status %d, expected 200 and %q:\n%.2000s",
					request.URL.Redacted(), response.StatusCode, expected, page)
			}
		}
		return err
	})
	return page
}

func TestMetricsAndDashboardDescribeARealCluster(t *testing.T) {
	t.Parallel()
	const nodeCount, objectCount = 84, 12
	cluster := devtest.Start(t, devtest.NewShape(nodeCount), nil)
	endpoints, err := cluster.ListEndpoints()
	testcheck.RequireNoError(t, err)
	store := s3client.New(endpoints[0], cluster.GetCredentials().AccessKey, cluster.GetCredentials().SecretKey)
	defer store.Close()
	testcheck.RequireNoError(t, store.CreateBucket(t.Context(), "metrics"))
	for index := range objectCount {
		testcheck.RequireNoError(t, store.Put(t.Context(), "metrics", strconv.Itoa(index), make([]byte, 100_000)))
	}

	names := listMatches(t, metricNamePattern, readRepositoryFile(t, rulesPath)+readRepositoryFile(t, metricNamesPath))
	waitForMetrics := func(requiredNames []string) {
		devtest.WaitUntil(t, func(ctx context.Context) error {
			sums, err := sumMetrics(ctx, cluster)
			if err != nil {
				return err
			}
			for _, name := range requiredNames {
				if _, found := sums[name]; !found {
					return fmt.Errorf("no process exports %s", name)
				}
			}
			for name, expected := range map[string]float64{
				"nimbara_shard_segments":           objectCount,
				"nimbara_shard_segments_by_health": objectCount,
				"nimbara_nodes":                    nodeCount,
				"nimbara_repair_threshold":         52,
			} {
				if sums[name] != expected {
					return fmt.Errorf("the sum of %s over all coordinators is %g, expected %g",
						name, sums[name], expected)
				}
			}
			return nil
		})
	}
	waitForMetrics(names)

	origin := startDashboard(t, cluster)
	waitForPage(t, origin, fmt.Sprintf("of %d segments", objectCount), fmt.Sprintf("%d nodes", nodeCount), "no cap")
	nodePath := listMatches(t, `href="(/nodes/\w+)"`, waitForPage(t, origin+"/nodes", "84 match"))[0]
	waitForPage(t, origin+nodePath, "Audits passed")

	topology, err := cluster.Router.GetTopology(t.Context())
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, cluster.Kill(topology.Leaders[0]))
	waitForMetrics(nil)
	waitForPage(
		t, origin, "coordinator "+topology.Leaders[0]+" is unreachable", fmt.Sprintf("of %d segments", objectCount),
	)
}
