package deployment

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// waitForAlert returns the names of all alerts, once the presence of name equals isExpected.
func (site *site) waitForAlert(name string, isExpected bool) (names []string) {
	devtest.WaitUntil(site.t, func(context.Context) error {
		output, _ := site.newCommand("nimbara admin status --json").Output() // An incomplete status has alerts too.
		var status admin.Status
		if err := json.Unmarshal(output, &status); err != nil {
			return err
		}
		names = nil
		for _, alert := range status.Alerts {
			names = append(names, alert.Name)
		}
		if slices.Contains(names, name) != isExpected {
			return fmt.Errorf("the alerts are %v, expected %s: %t", names, name, isExpected)
		}
		return nil
	})
	return names
}

func TestExpiredFleetLeaseRaisesAnAlert(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a")
	cluster.runCommand("nimbara admin set node.offline_timeout=3s --yes")
	cluster.joinNode("node", cluster.binaryDirectory)
	cluster.stopService("node")
	cluster.waitForAlert("fleet_lease_expired", true)
	cluster.startProcess("node", "nimbara-node run --data-dir node")
	cluster.waitForAlert("fleet_lease_expired", false)
}

// overrideWithoutBAndC leaves coordinator a as the only one that runs, with access locked.
func (cluster revocationSite) overrideWithoutBAndC() {
	cluster.stopService("b")
	cluster.stopService("c")
	devtest.WaitUntil(cluster.t, func(context.Context) error {
		output, err := cluster.newCommand("nimbara admin coordinator override-recovery b c --accept-data-loss").Output()
		if err == nil && !strings.Contains(string(output), "Access is locked") {
			return fmt.Errorf("the override printed %q, expected a lock", output)
		}
		return err
	})
}

func TestLockedOutCoordinatorReportsTheLock(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a", "b", "c")
	cluster.overrideWithoutBAndC()
	cluster.startService("coordinator", "b", cluster.hosts["b"])
	names := cluster.waitForAlert("coordinator_locked_out", true)
	if slices.Contains(names, "coordinator_slow_network") || slices.Contains(names, "coordinator_control_lag") {
		t.Errorf("the alerts are %v, expected the lock as the only problem of a coordinator", names)
	}
	cluster.runCommand("nimbara admin access unlock --yes --old-coordinators-stopped --timeout %s", devtest.WaitTimeout)
	cluster.waitForAlert("coordinator_locked_out", false)
}

func TestBackupBeyondTheTrashRetentionIsReported(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a")
	cluster.runCommand("nimbara admin set gc.trash_retention=1ms --yes")
	cluster.runCommand("nimbara admin backup backup")
	cluster.waitForAlert("backup_overdue", true)
	restore := cluster.newCommand("nimbara cluster restore --trial --dir cluster --backup backup --output trial")
	if output, err := restore.CombinedOutput(); err != nil || !strings.Contains(string(output), "gc.trash_retention is 1ms") {
		t.Errorf("the restore returned %v and printed %q, expected a warning about the retention", err, output)
	}
	cluster.runCommand("nimbara admin set gc.trash_retention=7d --yes")
	cluster.waitForAlert("backup_overdue", false)
}
