package deployment

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// waitForOutput repeats commandLine, whether it succeeds or not, until it prints expectedText.
func (site *site) waitForOutput(commandLine, expectedText string) {
	devtest.WaitUntil(site.t, func(context.Context) error {
		output, err := site.newCommand(commandLine).CombinedOutput()
		if !strings.Contains(string(output), expectedText) {
			return fmt.Errorf("%s printed %q (%s), expected %q", commandLine, output, fmt.Sprint(err), expectedText)
		}
		return nil
	})
}

func TestOverrideDuringAnUpgradeLocksAccessAndRequiresReconciliation(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, version uint32) {
		const override = "nimbara admin coordinator override-recovery b c --accept-data-loss"
		site := newSite(t)
		currentBinaries := site.binaryDirectory
		site.binaryDirectory = getPreviousBinaryDirectory(t, version)
		hosts := map[string]string{"a": site.allocateHost(), "b": site.allocateHost(), "c": site.allocateHost()}
		site.runCommand("nimbara cluster init --dir cluster --shards 2 --coordinator a=%s:7100,b=%s:7100,c=%s:7100",
			hosts["a"], hosts["b"], hosts["c"])
		site.startCoordinators(hosts)
		site.stopService("b")
		site.stopService("c")

		site.binaryDirectory = currentBinaries
		site.waitForOutput(override, "restart it with the release of this command")
		site.stopService("a")
		site.startService("coordinator", "a", hosts["a"])
		site.waitForOutput(override, "Every group has a leader again")
		alerts := runAdminJSON[admin.Status](site, "status").Alerts
		if !slices.ContainsFunc(alerts, func(alert admin.Alert) bool { return alert.Name == "access_locked" }) {
			t.Errorf("the alerts are %+v, expected access_locked", alerts)
		}
		site.runCommand("nimbara admin access unlock --yes --old-coordinators-stopped")
		requireRefusal(t, site.newCommand("nimbara admin set audit.paused=false"), "admin reconcile")
		delete(hosts, "a")
		site.startCoordinators(hosts)
	})
}

func TestOverrideOfShardsAloneFinishesAnUpgrade(t *testing.T) {
	t.Parallel()
	site := newSite(t)
	currentBinaries := site.binaryDirectory
	site.binaryDirectory = getPreviousBinaryDirectory(t, feature.Minimum)
	hosts := map[string]string{}
	flags := "--shards 8 --replicas 3"
	for _, name := range []string{"a", "b", "c", "d"} {
		hosts[name] = site.allocateHost()
		flags += fmt.Sprintf(" --coordinator %s=%s:7100", name, hosts[name])
	}
	site.runCommand("nimbara cluster init --dir cluster %s", flags)
	site.startCoordinators(hosts)
	site.binaryDirectory = currentBinaries
	groups := runAdminJSON[struct{ Groups []struct{ Voters []string } }](site, "coordinator list --groups").Groups
	for _, name := range groups[ids.ControlGroup].Voters[:2] {
		site.stopService(name)
		site.startCoordinators(map[string]string{name: hosts[name]})
		delete(hosts, name)
	}
	for name := range hosts {
		site.stopService(name)
	}
	site.runCommand("nimbara admin set gc.paused=true") // The control group has a leader.

	excludedNames := strings.Join(slices.Collect(maps.Keys(hosts)), " ")
	site.waitForOutput("nimbara admin coordinator override-recovery --accept-data-loss "+excludedNames,
		"Every group has a leader again")
	requireRefusal(t, site.newCommand("nimbara admin set audit.paused=false"), "admin reconcile")
}
