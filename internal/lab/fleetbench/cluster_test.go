package fleetbench

import (
	"bufio"
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func TestMain(m *testing.M) { devtest.RunMain(m) }

func TestCommandsMeasureAndCheckARegionLoss(t *testing.T) {
	const segmentCount = 100
	cluster := devtest.Start(t, devtest.NewShape(98), map[string]string{"repair.background_threshold": "0"})
	endpoints, err := cluster.ListEndpoints()
	testcheck.RequireNoError(t, err)
	logPath := filepath.Join(t.TempDir(), "writes.log")
	runFleet := func(result any, arguments ...string) {
		t.Helper()
		testcheck.RequireNoError(
			t,
			json.Unmarshal(cluster.Run(t, "nimbara-lab", append([]string{"fleet", "--json"}, arguments...)...), result),
		)
	}
	runFleet(
		&preloadResult{}, "preload", "--log", logPath, "--segments", "100", "--concurrency", "8", "--health", "52-52",
	)

	var output bytes.Buffer
	observer := cluster.NewCommand(t, "nimbara-lab", "fleet", "observe", "--region", "region-0", "--json")
	observer.Stdout, observer.Stderr = &output, nil
	progress, err := observer.StderrPipe()
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, observer.Start())
	if line, err := bufio.NewReader(progress).ReadString('\n'); !strings.Contains(line, "Ready") {
		t.Fatalf("observe printed %q (%v), expected Ready", line, err)
	}
	lostNodes, err := cluster.ListRegion("region-0")
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, cluster.Kill(lostNodes...))
	testcheck.RequireNoError(t, observer.Wait())
	var observed observation
	testcheck.RequireNoError(t, json.Unmarshal(output.Bytes(), &observed))
	if observed.LostNodeCount != len(lostNodes) || observed.InjuredSegments < segmentCount*9/10 ||
		observed.BytesMoved < observed.MinimumBytes/2 {
		t.Errorf("observe reported %+v, expected %d lost nodes and the repair of nearly all segments",
			observed, len(lostNodes))
	}

	var traffic trafficResult
	var check checkResult
	var verified verifyResult
	runFleet(
		&traffic,
		"traffic",
		"--log",
		logPath,
		"--endpoint",
		endpoints[0],
		"--uploads",
		"20",
		"--downloads",
		"20",
		"--duration",
		"2s",
	)
	runFleet(&check, "check", "--log", logPath, "--endpoint", endpoints[0])
	runFleet(&verified, "verify")
	if traffic.AcknowledgedWriteCount == 0 || check.KeyCount < segmentCount || verified.VerifiedPieces == 0 {
		t.Errorf("the results are %+v, %+v and %+v, expected writes, keys and verified pieces",
			traffic, check, verified)
	}

	// A write that is acknowledged in the log and absent from the cluster must fail the check.
	log, err := os.ReadFile(logPath)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, os.WriteFile(logPath, append(log, "put 500 1\nack 500 1\n"...), 0o600))
	failingCheck := cluster.NewCommand(t, "nimbara-lab", "fleet", "check", "--log", logPath, "--endpoint", endpoints[0])
	if output, err := failingCheck.CombinedOutput(); err == nil || !bytes.Contains(output, []byte("object-00000500")) {
		t.Errorf("check returned %v and printed %q, expected a failure for key 500", err, output)
	}
}
