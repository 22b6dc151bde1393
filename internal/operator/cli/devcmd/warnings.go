package devcmd

import (
	"fmt"

	"github.com/spf13/pflag"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

const ignoredFlagFormat = "--%s %d is ignored, because the existing cluster has %d; use another --dir for a new size"

// listWarnings names the flags of "dev up" that an existing cluster did not apply,
// and reports a cluster that is too small for uploads.
func listWarnings(flags *pflag.FlagSet, processes []devcluster.Process) (warnings []string) {
	processCounts := map[devcluster.Role]int{}
	zones := map[string]bool{}
	for _, process := range processes {
		if process.Zone != "" {
			zones[process.Zone] = true
		}
		processCounts[process.Role]++
	}
	for _, role := range []devcluster.Role{devcluster.RoleNode, devcluster.RoleCoordinator, devcluster.RoleWorker, devcluster.RoleGateway} {
		name := string(role) + "s"
		requestedCount, err := flags.GetInt(name)
		if err == nil && flags.Changed(name) && requestedCount != processCounts[role] {
			warnings = append(warnings, fmt.Sprintf(ignoredFlagFormat, name, requestedCount, processCounts[role]))
		}
	}
	if requestedCount, err := flags.GetInt("zones"); err == nil && flags.Changed("zones") && requestedCount != len(zones) {
		warnings = append(warnings, fmt.Sprintf(ignoredFlagFormat, "zones", requestedCount, len(zones)))
	}
	if nodeCount := processCounts[devcluster.RoleNode]; nodeCount < ids.MinimumCommitPieces {
		warnings = append(
			warnings, fmt.Sprintf("the cluster has %d nodes, and uploads need %d", nodeCount, ids.MinimumCommitPieces),
		)
	}
	return warnings
}
