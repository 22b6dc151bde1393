package fleetbench

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/nimbara/nimbara/internal/base/localport"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/base/tomlfile"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

const (
	testRegionCount  = 7
	testNodesPerHost = 14
	testPortCount    = (testRegionCount + 6) * testNodesPerHost
)

func newTestPlan(ports localport.Range) *plan {
	hostCount := 0
	listAddresses := func(count int) (addresses []string) {
		for range count {
			addresses = append(addresses, ports.GetAddress(hostCount*testNodesPerHost))
			hostCount++
		}
		return addresses
	}
	plan := &plan{
		Observer: listAddresses(1)[0], Coordinators: listAddresses(3), Workers: listAddresses(1), Gateways: listAddresses(1),
		Regions: map[string][]string{}, LostRegion: "region-0", NodesPerHost: testNodesPerHost, ShardCount: 4,
		SegmentCount: 300, WriteRate: 5, ReadRate: 20, CalmSeconds: 1, ProfileSeconds: 1, VerifiedFraction: 0.2,
		Settings: map[string]string{"node.offline_timeout": "8s"},
	}
	for region := range testRegionCount {
		plan.Regions[fmt.Sprint("region-", region)] = listAddresses(1)
	}
	return plan
}

func TestRunMeasuresAndChecksALossUnattended(t *testing.T) {
	t.Parallel()
	program := filepath.Join(devtest.Reserve(t).BinaryDirectory, "nimbara-lab")
	portLock, err := localport.OpenLockFile()
	testcheck.RequireNoError(t, err)
	defer portLock.Close()
	ports, err := localport.Allocate(portLock, testPortCount)
	testcheck.RequireNoError(t, err)
	directory := t.TempDir()
	planPath, bundlesDirectory := filepath.Join(directory, planFileName), filepath.Join(directory, "bundles")
	testcheck.RequireNoError(t, tomlfile.Save(planPath, newTestPlan(ports)))
	plan, err := loadPlan(planPath)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, plan.writeBundles(bundlesDirectory))

	var commands []*exec.Cmd
	var output bytes.Buffer
	for _, host := range plan.hosts {
		command := exec.CommandContext(t.Context(), program, "fleet", "run", "--json", "--timeout", "5m",
			"--bundles", bundlesDirectory, "--host", host.getAddress(), "--dir", filepath.Join(directory, host.name))
		command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
		command.Stderr = t.Output()
		if host.role == roleObserver {
			command.Stdout = &output
		}
		testcheck.RequireNoError(t, command.Start())
		commands = append(commands, command)
	}
	for index, command := range commands {
		if err := command.Wait(); err != nil {
			t.Errorf("%s failed: %v", plan.hosts[index].name, err)
		}
	}
	var report runReport
	testcheck.RequireNoError(t, json.Unmarshal(output.Bytes(), &report))
	if report.LostNodeCount != testNodesPerHost || report.InjuredSegments == 0 || report.KeyCount < plan.SegmentCount ||
		report.Verification.VerifiedPieces == 0 || report.Latency["calm_read"].RequestCount == 0 ||
		report.Usage["worker_repair"]["cores/user"].Half == 0 || report.Phases["offline"].Last > report.SecondsToSafe {
		t.Errorf("the report lacks a measurement: %s", output.Bytes())
	}

	resultsDirectory := filepath.Join(directory, plan.listHosts(roleObserver)[0].name)
	if profile, err := os.ReadFile(getResultPath(resultsDirectory, plan.listHosts(devcluster.RoleWorker)[0], fileCPUProfile)); len(profile) == 0 {
		t.Errorf("the worker's profile is empty, with error %v", err)
	}
	checkPath := getResultPath(resultsDirectory, plan.listHosts(devcluster.RoleGateway)[0], fileCheck)
	testcheck.RequireNoError(t, saveJSON(checkPath, checkResult{KeyCount: plan.SegmentCount, LostObjects: 1}))
	if output, err := exec.Command(program, "fleet", "report", resultsDirectory).CombinedOutput(); err == nil ||
		!bytes.Contains(output, []byte("1 keys are lost")) {
		t.Errorf("report returned %v and printed %q, expected a failure for the lost key", err, output)
	}
}

func TestInvalidPlanIsRefusedWithItsCause(t *testing.T) {
	for expectedText, change := range map[string]func(*plan){
		"listed twice":        func(plan *plan) { plan.Workers = plan.Gateways },
		"ADDRESS:PORT":        func(plan *plan) { plan.Observer = "host" },
		"room for its ports":  func(plan *plan) { plan.Regions["region-1"] = []string{"host:65530"} },
		`lost_region "other"`: func(plan *plan) { plan.LostRegion = "other" },
		"each faulty node":    func(plan *plan) { plan.CheaterCount = testRegionCount },
		"verified_fraction":   func(plan *plan) { plan.VerifiedFraction = 2 },
	} {
		plan := newTestPlan(localport.Range{First: 10_000})
		change(plan)
		path := filepath.Join(t.TempDir(), planFileName)
		testcheck.RequireNoError(t, tomlfile.Save(path, plan))
		if _, err := loadPlan(path); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("loadPlan returned %v, expected an error with %q", err, expectedText)
		}
	}
}
