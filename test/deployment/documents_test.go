package deployment

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

const rulesPath = "deploy/prometheus/rules.yml"

var updatesDocuments = flag.Bool("update", false, "rewrite the table in docs/settings.md")

func TestSettingsDocumentMatchesTheDefinitions(t *testing.T) {
	const path, tableHeader = "docs/settings.md", "| Setting | Default | `dev up` | Meaning |\n|---|---|---|---|\n"
	actual := readRepositoryFile(t, path)
	introduction, _, _ := strings.Cut(actual, tableHeader)
	expected := introduction + tableHeader
	for _, definition := range settings.ListDefinitions() {
		expected += fmt.Sprintf("| `%s` | %s | %s | %s |\n",
			definition.Name, definition.Default, definition.Development, definition.Help)
	}
	if *updatesDocuments {
		testcheck.RequireNoError(t, os.WriteFile(filepath.Join(repositoryRoot, path), []byte(expected), 0o644))
	} else if actual != expected {
		t.Errorf("%s is outdated: run \"go test ./test/deployment -run TestSettingsDocument -update\"", path)
	}
}

func TestEveryAlertHasARunbook(t *testing.T) {
	rules := readRepositoryFile(t, rulesPath)
	alerts := listMatches(t, `(?m)- alert: (\w+)$`, rules)
	sections := listMatches(t, `(?m)^## (\w+)\n\n[^#\n]`, readRepositoryFile(t, "docs/runbooks.md"))
	if !slices.Equal(alerts, sections) {
		t.Errorf("the runbooks are %v, expected %v", sections, alerts)
	}
	for _, rule := range strings.Split(rules, "- alert: ")[1:] {
		name, _, _ := strings.Cut(rule, "\n")
		if link := "runbook: docs/runbooks.md#" + strings.ToLower(name) + "\n"; !strings.Contains(rule, link) {
			t.Errorf("alert %s lacks the annotation %q", name, link)
		}
	}
	used, recorded := listMatches(t, `(\w+:\w+:\w+)`, rules), listMatches(t, `- record: (\S+)`, rules)
	if !slices.Equal(used, recorded) {
		t.Errorf("the rules use the recorded series %v, expected %v", used, recorded)
	}
}

func findProgram(t *testing.T, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		t.Skipf("%s is not installed", name)
	}
	return path
}

func TestPromtoolAcceptsTheRules(t *testing.T) {
	promtool := findProgram(t, "promtool")
	for _, arguments := range [][]string{{"check", "config", "prometheus.yml"}, {"test", "rules", "rules_test.yml"}} {
		command := exec.Command(promtool, arguments...)
		command.Dir = filepath.Join(repositoryRoot, filepath.Dir(rulesPath))
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("promtool %v: %v\n%s", arguments, err, output)
		}
	}
}

func TestSystemdAcceptsTheUnits(t *testing.T) {
	t.Parallel()
	analyzer, binaryDirectory := findProgram(t, "systemd-analyze"), devtest.ReserveSmall(t).BinaryDirectory
	for _, role := range []string{"coordinator", "worker", "gateway", "dashboard", "backup", "node"} {
		name := "nimbara-" + role + ".service"
		path, unit := filepath.Join(t.TempDir(), name), readRepositoryFile(t, "deploy/systemd/"+name)
		testcheck.RequireNoError(
			t, os.WriteFile(path, []byte(strings.ReplaceAll(unit, "/usr/local/bin", binaryDirectory)), 0o644),
		)
		// An unknown directive is only a warning.
		output, err := exec.Command(analyzer, "verify", path).CombinedOutput()
		if err != nil || strings.Contains(string(output), name) {
			t.Errorf("systemd-analyze verify %s: %v\n%s", name, err, output)
		}
	}
}
