package adminaction

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/operator/admin"
)

// SelectorHelp ends the description of a command that selects nodes.
const SelectorHelp = "\n\nNODE is a node ID from \"nimbara admin nodes\", or a unique prefix of at least 6 digits.\n" +
	"A node is selected if it matches one value of each of NODE, --region, --subnet and --owner that is given."

// SelectorFlags holds the flags that select nodes.
type SelectorFlags struct{ regions, subnets, owners []string }

// AddSelectorFlags adds --region, --subnet and --owner to command.
func AddSelectorFlags(command *cobra.Command) *SelectorFlags {
	const listHelp = " (comma-separated or repeated)"
	selector := &SelectorFlags{}
	// A string slice flag would drop an empty value, and so widen the selection.
	flags := command.Flags()
	flags.StringArrayVar(&selector.regions, "region", nil, "select the nodes of this `REGION`"+listHelp)
	flags.StringArrayVar(&selector.subnets, "subnet", nil, "select the nodes that connect from this `CIDR`"+listHelp)
	flags.StringArrayVar(&selector.owners, "owner", nil, "select the nodes of this `OWNER`"+listHelp)
	return selector
}

// GetSelector combines the flags with the command's NODE arguments.
func (selector *SelectorFlags) GetSelector(nodeIDs []string) admin.Selector {
	return admin.Selector{
		NodeIDs: nodeIDs,
		Regions: splitValues(selector.regions),
		Subnets: splitValues(selector.subnets),
		Owners:  splitValues(selector.owners),
	}
}

func splitValues(lists []string) (values []string) {
	for _, list := range lists {
		values = append(values, strings.Split(list, ",")...)
	}
	return values
}
