package deployment

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// startReplacedCoordinators founds a cluster of a, b and c with one account, and replaces
// the dead c by d. It returns the host of each remaining member.
func (site *site) startReplacedCoordinators() map[string]string {
	hosts := map[string]string{"a": site.allocateHost(), "b": site.allocateHost(), "c": site.allocateHost()}
	var memberFlags string
	for name, host := range hosts {
		memberFlags += fmt.Sprintf(" --coordinator %s=%s:7100", name, host)
	}
	site.runCommand("nimbara cluster init --dir cluster --shards 2 %s", memberFlags)
	site.startCoordinators(hosts)
	site.runCommand("nimbara admin account create customer")

	site.stopService("c")
	delete(hosts, "c")
	hosts["d"] = site.allocateHost()
	site.runCommand("nimbara cluster join --dir cluster --role coordinator --name d --address %s:7100", hosts["d"])
	site.startService("coordinator", "d", hosts["d"])
	site.runCommand("nimbara admin coordinator replace c d %s:7100", hosts["d"])
	site.runCommand("nimbara admin coordinator wait --timeout %s", devtest.WaitTimeout)
	requireRefusal(site.t, site.newCommand("nimbara admin coordinator replace unknown d "+hosts["d"]+":7100"),
		`coordinator "unknown" is not a member`)
	return hosts
}

func (site *site) startCoordinators(hosts map[string]string) {
	for name, host := range hosts {
		site.startService("coordinator", name, host)
	}
	site.runCommand("nimbara admin coordinator wait --timeout %s", devtest.WaitTimeout)
}

func TestCoordinatorsMoveTogetherAfterAReplacement(t *testing.T) {
	t.Parallel()
	site := newSite(t)
	hosts := site.startReplacedCoordinators()
	var replacements []string
	for name, oldHost := range hosts {
		site.stopService(name)
		hosts[name] = site.allocateHost()
		replacements = append(replacements, oldHost+":", hosts[name]+":")
	}
	memberLine := regexp.MustCompile(`(?m)(^[cd] = .*\n)+`)
	for _, name := range []string{"a", "b", "d", "admin"} {
		path := filepath.Join(site.directory, "cluster", name, "nimbara.toml")
		content, err := os.ReadFile(path)
		testcheck.RequireNoError(t, err)
		content = []byte(strings.NewReplacer(replacements...).Replace(string(content)))
		content = memberLine.ReplaceAll(content, fmt.Appendf(nil, "d = '%s:7100'\n", hosts["d"]))
		testcheck.RequireNoError(t, os.WriteFile(path, content, 0o600))
	}
	site.startCoordinators(hosts)
	site.runCommand("nimbara admin account show customer")
}

func TestRestoreStartsWithTheMembersOfTheBackup(t *testing.T) {
	t.Parallel()
	site := newSite(t)
	hosts := site.startReplacedCoordinators()
	site.runCommand("nimbara admin backup backup")
	for name := range hosts {
		site.stopService(name)
	}
	testcheck.RequireNoError(
		t, os.Rename(filepath.Join(site.directory, "cluster"), filepath.Join(site.directory, "lost")),
	)
	output := site.runCommand(
		"nimbara cluster restore --replace --dir lost --backup backup --output cluster --metrics-listen 127.0.0.1:7119",
	)
	if bytes.Contains(output, []byte("cluster/c ")) || !bytes.Contains(output, []byte("cluster/d ")) {
		t.Fatalf("the restore printed %q, expected a bundle for d and none for c", output)
	}
	restored, err := config.LoadCoordinator(filepath.Join(site.directory, "cluster/d/nimbara.toml"))
	testcheck.RequireNoError(t, err)
	if restored.MetricsListen != "127.0.0.1:7119" {
		t.Fatalf("metrics_listen is %q, expected 127.0.0.1:7119", restored.MetricsListen)
	}
	site.startCoordinators(hosts)
	site.runCommand("nimbara admin account show customer")

	// An empty directory has incarnation 0, and must still be able to rejoin.
	site.stopService("d")
	testcheck.RequireNoError(t, os.RemoveAll(filepath.Join(site.directory, "cluster/d/data")))
	site.startCoordinators(map[string]string{"d": hosts["d"]})
}
