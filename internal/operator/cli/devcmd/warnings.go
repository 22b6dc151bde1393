package devcmd

import (
	"fmt"

	"github.com/spf13/pflag"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// listWarnings names the flags of "dev up" that an existing cluster did not apply,
// and reports a cluster that is too small for uploads.
func listWarnings(flags *pflag.FlagSet, processes []devcluster.Process) (warnings []string) {
	processCounts := map[devcluster.Role]int{}
	for _, process := range processes {
		processCounts[process.Role]++
	}
	for _, role := range []devcluster.Role{devcluster.RoleNode, devcluster.RoleCoordinator, devcluster.RoleWorker, devcluster.RoleGateway} {
		name := string(role) + "s"
		requestedCount, err := flags.GetInt(name)
		if err == nil && flags.Changed(name) && requestedCount != processCounts[role] {
			warnings = append(
				warnings,
				fmt.Sprintf("--%s %d is ignored, because the existing cluster has %d; use another --dir for a new size",
					name, requestedCount, processCounts[role]),
			)
		}
	}
	if nodeCount := processCounts[devcluster.RoleNode]; nodeCount < ids.MinimumCommitPieces {
		warnings = append(
			warnings, fmt.Sprintf("the cluster has %d nodes, and uploads need %d", nodeCount, ids.MinimumCommitPieces),
		)
	}
	return warnings
}
