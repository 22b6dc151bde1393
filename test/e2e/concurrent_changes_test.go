package e2e

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/nimbara/nimbara/internal/operator/admin"
)

func TestConcurrentChangesNeedTheConfirmationOfSequentialOnes(t *testing.T) {
	t.Parallel()
	const regionCount = 7
	cluster := startOperatedCluster(t, 70, 70, nil)
	countSuccesses := func(lines []string) int64 {
		var successCount atomic.Int64
		var commands sync.WaitGroup
		for _, line := range lines {
			command := cluster.NewCommand(t, "nimbara", strings.Fields("admin node "+line)...)
			commands.Go(func() {
				output, err := command.CombinedOutput()
				if err == nil {
					successCount.Add(1)
				} else if !strings.Contains(string(output), "repeat with --yes") {
					t.Errorf("%s printed %q, expected success or a request for confirmation", line, output)
				}
			})
		}
		commands.Wait()
		return successCount.Load()
	}
	var announcements, suspensions []string
	for region := range regionCount {
		announcements = append(announcements, fmt.Sprint("maintenance --for 1h --region region-", region))
	}
	if successCount := countSuccesses(announcements); successCount > 1 {
		t.Errorf("%d regions are in maintenance, expected at most 1, since a second leaves a health of 50", successCount)
	}
	cluster.requireSuccess("node maintenance --for 0s --subnet 127.0.0.0/8")
	for _, node := range decodeAdminOutput[[]admin.Member](t, cluster.Cluster, "nodes")[:14] {
		suspensions = append(suspensions, fmt.Sprint("suspend --reason test ", node.NodeID))
	}
	if successCount := countSuccesses(suspensions); successCount != 7 {
		t.Errorf("%d nodes are suspended, expected 7, which is 10%%", successCount)
	}
}
