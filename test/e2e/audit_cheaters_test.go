package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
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
	var rotatedIDs []ids.NodeID
	for index := 10; index < 20; index++ {
		rotatedIDs = append(rotatedIDs, cluster.rotateNodeKey(index))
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

	// The killed and the paused node return without their current key.
	for _, id := range rotatedIDs {
		devtest.WaitForKeyVersion(t, cluster.Router, id, 2)
	}
	testcheck.RequireNoError(t, errors.Join(cluster.Start(killed), cluster.Resume(paused)))
	cluster.requireNoPenalty(cheaterIndexes...)
	testcheck.RequireNoError(t, cluster.Admin.SetSettings(t.Context(), map[string]string{"repair.threshold": "80"}))
	cluster.WaitForStatus(t, "the cheaters' pieces to be rebuilt", func(status admin.Status) bool {
		return status.Segments.MinHealth == ids.TotalPieces
	})
}

func (cluster *auditCluster) rotateNodeKey(index int) (id ids.NodeID) {
	testcheck.RequireNoError(cluster.t, id.UnmarshalText([]byte(cluster.nodes[index].NodeID)))
	testcheck.RequireNoError(cluster.t, cluster.Admin.RotateNodeKey(cluster.t.Context(), id))
	return id
}

// The node restarts with a session from before the rotation, and reaches no coordinator while it is still online.
func TestAuditUnderAKeyThatTheNodeLacksCostsNoReputation(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, map[string]string{"containment.overdue": "1h", "containment.deadline": "1h"})
	_, err := cluster.metadata.CommitObject(
		cluster.newOwnerContext(t), cluster.beginUpload(t, "object", 1000).storePieces(t),
	)
	testcheck.RequireNoError(t, err)
	node := cluster.nodes[0]
	sessionPath := filepath.Join(node.DataDirectory, "session.json")
	content, err := os.ReadFile(sessionPath)
	testcheck.RequireNoError(t, err)
	var session map[string]json.RawMessage
	testcheck.RequireNoError(t, json.Unmarshal(content, &session))
	devtest.WaitForKeyVersion(t, cluster.Router, cluster.rotateNodeKey(0), 2)
	testcheck.RequireNoError(t, cluster.Admin.SetSettings(t.Context(), map[string]string{"node.offline_timeout": "5m"}))

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	var forwarding sync.WaitGroup
	defer forwarding.Wait()
	defer listener.Close()
	session["coordinator_addresses"] = fmt.Appendf(nil, "[%q]", listener.Addr())
	content, err = json.Marshal(session)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, cluster.Kill(node.Name))
	testcheck.RequireNoError(t, os.WriteFile(sessionPath, content, 0o600))
	testcheck.RequireNoError(t, cluster.Start(node.Name))
	waitForNodeListener(t, node.Address)
	// An audit that began during the restart has ended by then.
	earliestTime := time.Now().Add(2 * time.Second)
	cluster.waitForNode(0, "an audit that the running node has refused", func(report admin.NodeAudit) bool {
		return report.AuditsFailed > 0 || !report.Offline &&
			slices.ContainsFunc(report.Owed, func(audit admin.PendingAudit) bool { return audit.Time.After(earliestTime) })
	})

	forwarding.Go(func() { new(droppingProxy).forwardConnections(listener, cluster.coordinator.Address) })
	cluster.requireNoPenalty()
}
