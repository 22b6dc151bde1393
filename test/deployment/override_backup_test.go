package deployment

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/operator/backup/archive"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func TestOverrideSaysThatTheBackupWouldLoseLess(t *testing.T) {
	t.Parallel()
	const override, expected = "nimbara admin coordinator override-recovery b c", "would lose less"
	cluster := startRevocationSite(t, "a", "b", "c")
	cluster.startProcess("backup", "nimbara admin backup archive --continuous")
	cluster.stopService("a")
	cluster.runCommand("nimbara admin account create later")
	writtenAt := time.Now()
	devtest.WaitUntil(t, func(context.Context) error {
		listing, err := archive.List(cluster.directory + "/archive")
		if len(listing.Spans) == 0 || listing.Spans[len(listing.Spans)-1].Last.Before(writtenAt) {
			return fmt.Errorf("the archive has %v (%w), expected a point after %s", listing.Spans, err, writtenAt)
		}
		return nil
	})
	cluster.stopService("b")
	cluster.stopService("c")
	cluster.startService("coordinator", "a", cluster.hosts["a"])
	devtest.WaitUntil(t, func(context.Context) error {
		if output, err := cluster.newCommand(override).CombinedOutput(); !strings.Contains(string(output), expected) {
			return fmt.Errorf("the override printed %q (%w), expected %q", output, err, expected)
		}
		return nil
	})
	if output := cluster.runCommand(override + " --accept-data-loss"); !strings.Contains(string(output), expected) {
		t.Errorf("the confirmed override printed %q, expected %q", output, expected)
	}
}
