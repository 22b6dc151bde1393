package simulate

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func runCommand(t *testing.T, arguments ...string) (string, error) {
	t.Helper()
	var output bytes.Buffer
	command := NewCommand()
	command.SetOut(&output)
	command.SilenceUsage, command.SilenceErrors = true, true
	command.SetArgs(
		append(
			[]string{
				"--nodes=400",
				"--segments=1800000",
				"--days=20",
				"--sample=2000",
				"--trials=2",
				"--bandwidth-limit=100MB",
			},
			arguments...),
	)
	err := command.ExecuteContext(t.Context())
	return output.String(), err
}

func TestResultDependsOnlyOnTheSeed(t *testing.T) {
	t.Parallel()
	var outputs []string
	for _, argument := range []string{"--parallel=1", "--parallel=3", "--seed=2"} {
		output, err := runCommand(t, "--json", argument)
		if err != nil {
			t.Fatalf("simulate %s: %v", argument, err)
		}
		outputs = append(outputs, output)
	}
	if outputs[0] != outputs[1] {
		t.Error("--parallel=1 and --parallel=3 give different results, expected equal ones")
	}
	var first, second Result
	for index, result := range map[int]*Result{0: &first, 2: &second} {
		if err := json.Unmarshal([]byte(outputs[index]), result); err != nil {
			t.Fatal(err)
		}
	}
	if first.Durability[0].BytesMoved == second.Durability[0].BytesMoved || first.Honest == second.Honest {
		t.Errorf("seeds 1 and 2 give %+v and %+v, expected different results", first.Honest, second.Honest)
	}
	if peak := first.Traffic.PeakBytesPerSecond; peak <= 0 || peak > 10e6 {
		t.Errorf("peak audit traffic is %g bytes a second, expected above 0 and at most 10e6", peak)
	}
}

func TestReportHasEveryPolicyAndPlot(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	output, err := runCommand(t, "--compare", "--plots", directory)
	if err != nil {
		t.Fatal(err)
	}
	for _, variant := range durabilityVariants {
		if !strings.Contains(output, variant.name) {
			t.Errorf("the report lacks policy %q:\n%s", variant.name, output)
		}
	}
	for _, name := range []string{"detection.svg", "storm.svg"} {
		content, err := os.ReadFile(filepath.Join(directory, name))
		if err != nil || !bytes.Contains(content, []byte("(simulated)")) {
			t.Errorf("%s has %d bytes and error %v, expected a plot labelled as simulated", name, len(content), err)
		}
	}
}

func TestUnsafeSettingsFailTheRun(t *testing.T) {
	t.Parallel()
	_, err := runCommand(t, "--set", "repair.threshold=35,repair.urgent_threshold=35",
		"--set", "repair.background_threshold=0,repair.bandwidth_limit=1", "--days=60")
	if err == nil || !strings.Contains(err.Error(), "sampled segments lost") {
		t.Errorf("simulate returned %v, expected an error about lost segments", err)
	}
}

func TestInvalidFlagsAreRejected(t *testing.T) {
	for argument, expected := range map[string]string{"--nodes=10": "--nodes is 10", "--trials=0": "--trials is 0", "--set=no.such=1": "unknown setting"} {
		if _, err := runCommand(t, argument); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("simulate %s returned %v, expected an error with %q", argument, err, expected)
		}
	}
}
