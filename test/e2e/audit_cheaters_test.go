package e2e

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/admin"
)

// Nodes cheat in different ways, one of them wiped and exiting, while honest nodes are
// killed or paused for longer than every audit deadline, order keys are rotated, and
// objects are overwritten between sampling and verdict.
func TestAuditsDisqualifyCheatersAndNoHonestNode(t *testing.T) {
	t.Parallel()
	// The verdict on the node that stalls waits for about 20 consecutive timeouts.
	cluster := startAuditCluster(t, map[string]string{
		"audit.challenges_per_day": "43200", "audit.timeout": "2s", "containment.deadline": "25s",
		"reputation.disqualify_delay": "2s",
	})
	cheaters := []struct {
		name, behavior string
		damage         []string
		expectedCauses []string
	}{
		{"drops half", "", []string{"--drop", "0.5"}, []string{"not_found"}},
		{"drops its newest pieces", "", []string{"--drop", "0.15", "--select", "newest"}, []string{"not_found"}},
		{"corrupts last shares", "", []string{"--corrupt", "1", "--last-share"}, []string{"invalid_proof"}},
		{"serves wrong bytes", "corrupt", nil, []string{"invalid_proof"}},
		{
			"stalls on missing pieces",
			"stall-missing",
			[]string{"--drop", "0.5"},
			[]string{"withheld", "deadline_exceeded"},
		},
		{"exits wiped with generic errors", "error", []string{"--drop", "1"}, []string{"deadline_exceeded"}},
	}
	exitingIndex, killed, paused := len(cheaters)-1, cluster.nodes[10].Name, cluster.nodes[11].Name
	testcheck.RequireNoError(t, errors.Join(cluster.Kill(killed), cluster.Pause(paused)))
	var cheaterIndexes []int
	for index, cheater := range cheaters {
		cluster.restartNode(index, cheater.behavior, cheater.damage...)
		cheaterIndexes = append(cheaterIndexes, index)
	}
	// A change of an honest node's key must cause no penalty.
	for _, node := range cluster.nodes[10:20] {
		var id ids.NodeID
		testcheck.RequireNoError(t, id.UnmarshalText([]byte(node.NodeID)))
		testcheck.RequireNoError(t, cluster.Admin.RotateNodeKey(t.Context(), id))
	}
	startTime := time.Now()
	cluster.Run(t, "nimbara-node", "exit", "--data-dir", cluster.nodes[exitingIndex].DataDirectory)

	overwriteContext, stopOverwrites := context.WithCancel(t.Context())
	overwriteResult := make(chan error, 1)
	go func() {
		var err error
		for index := 0; err == nil; index++ {
			err = cluster.putObject(overwriteContext, auditObjectCount+index%10)
			time.Sleep(100 * time.Millisecond) // Limits the load; nothing waits on it.
		}
		overwriteResult <- err
	}()
	for index, cheater := range cheaters {
		report := cluster.waitForState(index, fleet.StateDisqualified)
		t.Logf("the node that %s was disqualified within %s: %s",
			cheater.name, time.Since(startTime).Round(time.Second), report.Verdict.Reason)
		if !slices.ContainsFunc(report.Failures, func(failure admin.AuditFailure) bool {
			return slices.Contains(cheater.expectedCauses, failure.Cause)
		}) {
			t.Errorf("the node that %s has failures %+v, expected a cause in %v",
				cheater.name, report.Failures, cheater.expectedCauses)
		}
	}
	stopOverwrites()
	if err := <-overwriteResult; !errors.Is(err, context.Canceled) {
		t.Errorf("overwriting objects during the audits: %v", err)
	}
	output := string(cluster.Run(t, "nimbara", "admin", "node", "show", cluster.nodes[0].NodeID))
	if !strings.Contains(output, "not_found") {
		t.Errorf("admin node show printed no evidence:\n%s", output)
	}

	testcheck.RequireNoError(t, errors.Join(cluster.Start(killed), cluster.Resume(paused)))
	cluster.requireNoPenalty(cheaterIndexes...)
	testcheck.RequireNoError(t, cluster.Admin.SetSettings(t.Context(), map[string]string{"repair.threshold": "80"}))
	cluster.WaitForStatus(t, "the cheaters' pieces to be rebuilt", func(status admin.Status) bool {
		return status.Segments.MinHealth == ids.TotalPieces
	})
}
