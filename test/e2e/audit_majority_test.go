package e2e

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/lab/faultynode"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func TestFailingMajorityLosesHealthAndIsRepaired(t *testing.T) {
	t.Parallel()
	const nodeCount, cheaterCount = 140, 88
	for name, injectFault := range map[string]func(*auditCluster, int){
		"wiped": func(cluster *auditCluster, index int) { cluster.restartNode(index, "", "--drop", "1") },
		"audit-only": func(cluster *auditCluster, index int) {
			cluster.restartNode(index, string(faultynode.BehaviorAuditOnly))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := fillAuditCluster(t, devtest.Start(t, devtest.NewShape(nodeCount), map[string]string{
				"service.interval": "400ms", "service.challenge_interval": "30s", "repair.threshold": "45",
			}))
			cluster.Run(t, "nimbara", "admin", "set", "audit.paused=true", "repair.paused=true")
			var cheaterIndexes []int
			for index := range cheaterCount {
				injectFault(cluster, index)
				cheaterIndexes = append(cheaterIndexes, index)
			}
			cluster.Run(t, "nimbara", "admin", "set", "audit.paused=false")
			startTime := time.Now()
			cluster.WaitForStatus(t, "every segment injured and no faulty reporter", func(status admin.Status) bool {
				return status.IsComplete() && status.Segments.BelowThreshold == auditObjectCount &&
					hasAlert(status, "reads unserved") && !hasAlert(status, "failed to read")
			})
			t.Logf("every segment was injured after %s", time.Since(startTime))
			cluster.Run(t, "nimbara", "admin", "set", "repair.paused=false")
			cluster.WaitForStatus(t, "a repaired segment", func(status admin.Status) bool {
				return status.Repair.SegmentsRepaired > 0
			})
			cluster.requireNoPenalty(cheaterIndexes...)
		})
	}
}

// No answer shows that the readers' route works, so only the coordinators' own reads can.
func TestUnresponsiveMajorityLosesOnlyHealthAndRecovers(t *testing.T) {
	t.Parallel()
	for behavior, faultyCount := range map[faultynode.Behavior]int{
		faultynode.BehaviorStall: auditNodeCount * 8 / 10,
		faultynode.BehaviorError: auditNodeCount,
	} {
		t.Run(string(behavior), func(t *testing.T) {
			t.Parallel()
			cluster := startAuditCluster(t, map[string]string{
				"service.interval": "400ms", "service.response_timeout": "1s", "audit.timeout": "1s",
				"audit.challenges_per_day": "86400",
			})
			cluster.Run(t, "nimbara", "admin", "set", "audit.paused=true")
			for index := range faultyCount {
				cluster.restartNode(index, string(behavior))
			}
			cluster.Run(t, "nimbara", "admin", "set", "audit.paused=false")
			startTime := time.Now()
			cluster.WaitForStatus(t, "every segment unrecoverable", func(status admin.Status) bool {
				return status.IsComplete() && status.Segments.Unrecoverable == auditObjectCount
			})
			t.Logf("every segment was unrecoverable after %s", time.Since(startTime))
			nodes, err := cluster.Admin.ListNodes(t.Context())
			testcheck.RequireNoError(t, err)
			for _, node := range nodes {
				if !node.Facts.IsPaid() {
					t.Errorf("node %s has the facts %b, expected it to be paid", node.NodeID, node.Facts)
				}
			}

			for index := range faultyCount {
				cluster.restartNode(index, "")
			}
			cluster.requireNoPenalty()
			requireAuditObjects(t, cluster.Cluster, 0, auditObjectCount)
		})
	}
}
