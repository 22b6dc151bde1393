package clustercmd

import (
	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/operator/clustersetup"
)

// printZoneWarning reports founders whose zones admit no placement that survives the loss of each.
func printZoneWarning(command *cobra.Command, authority *clustersetup.Authority) {
	if config := authority.GetBootstrapConfig(); len(config.Zones) > 0 && !config.SurvivesZoneLoss() {
		command.PrintErrln("Warning: the cluster will not survive the loss of every zone. " +
			"3 replicas need 3 zones, and 5 replicas need 5 coordinators of which at most 2 share a zone.")
	}
}
