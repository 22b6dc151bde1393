package deployment

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func (site *site) waitForZones(expectedZones string) {
	site.t.Helper()
	site.runCommand("nimbara admin coordinator wait --timeout %s", devtest.WaitTimeout)
	devtest.WaitUntil(site.t, func(context.Context) error {
		summary := runAdminJSON[admin.Status](site, "status").Zones
		if summary == nil || !summary.SurvivesZoneLoss || fmt.Sprint(summary.Zones) != expectedZones {
			return fmt.Errorf("the zones are %+v, expected %s", summary, expectedZones)
		}
		return nil
	})
}

func (site *site) waitForReplacement(expectedNames ...string) {
	type listing struct {
		Coordinators []struct {
			Name     string
			Replaced bool
		}
	}
	devtest.WaitUntil(site.t, func(context.Context) error {
		var names []string
		for _, coordinator := range runAdminJSON[listing](site, "coordinator list").Coordinators {
			if coordinator.Replaced {
				names = append(names, coordinator.Name)
			}
		}
		if !slices.Equal(names, expectedNames) {
			return fmt.Errorf("the replaced coordinators are %v, expected %v", names, expectedNames)
		}
		return nil
	})
}

func TestZonesAreSetOnlineReplacedAndRestored(t *testing.T) {
	t.Parallel()
	const expectedZones = "[{north [a b] 0} {south [c] 0} {west [d] 0}]"
	site := newSite(t)
	hosts := map[string]string{}
	var memberFlags string
	for _, name := range []string{"a", "b", "c", "d"} {
		hosts[name] = site.allocateHost()
		memberFlags += fmt.Sprintf(" --coordinator %s=%s:7100", name, hosts[name])
	}
	requireRefusal(t, site.newCommand("nimbara cluster init --dir cluster --zone a=north"+memberFlags), "have no zone")
	site.runCommand("nimbara cluster init --dir cluster --shards 4 %s", memberFlags)
	site.startCoordinators(hosts)
	site.runCommand("nimbara admin account create customer")
	site.waitForAlert("zones_not_set", true)
	site.runCommand("nimbara admin coordinator set-zones a=north b=north c=south d=west")
	site.waitForZones(expectedZones)
	requireRefusal(t, site.newCommand("nimbara admin coordinator remove d"), "--allow-zone-dependency")

	site.stopService("d")
	site.runCommand("nimbara admin set coordinator.replace_after=2s")
	site.waitForReplacement("d")
	site.waitForAlert("zone_loss_not_survived", true)
	site.stopService("c")
	site.startService("coordinator", "c", hosts["c"])
	site.runCommand("nimbara admin backup backup")
	site.startService("coordinator", "d", hosts["d"])
	site.waitForZones(expectedZones)

	for name := range hosts {
		site.stopService(name)
	}
	testcheck.RequireNoError(t, os.Rename(filepath.Join(site.directory, "cluster"), filepath.Join(site.directory, "lost")))
	const restoreCommand = "nimbara cluster restore --replace --dir lost --backup backup --output cluster"
	requireRefusal(t, site.newCommand(restoreCommand+" --coordinator e="+hosts["a"]+":7100"), "--zone e=ZONE")
	site.runCommand(restoreCommand)
	site.startCoordinators(hosts)
	site.waitForZones(expectedZones)
}
