package admincmd

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
)

func newNodesCommand() *cobra.Command {
	command := &cobra.Command{Use: "nodes", Short: "List the storage nodes", Args: cobra.NoArgs}
	state := command.Flags().String("state", "", fmt.Sprintf("list only nodes in this state, one of %v", fleet.States))
	selectorFlags := adminaction.AddSelectorFlags(command)
	return adminaction.Bind(command, func(ctx context.Context, run adminaction.Invocation) ([]admin.Node, error) {
		if *state != "" && !slices.Contains(fleet.States, fleet.State(*state)) {
			return nil, fmt.Errorf("--state is %q, expected one of %v", *state, fleet.States)
		}
		nodes, err := run.Client.ListNodes(ctx)
		if err != nil {
			return nil, err
		}
		if selector := selectorFlags.GetSelector(nil); !selector.IsEmpty() {
			nodes, err = selectNodes(nodes, selector)
		}
		return slices.DeleteFunc(nodes, func(node admin.Node) bool {
			return *state != "" && !node.Facts.MatchesState(fleet.State(*state))
		}), err
	}, writeNodes)
}

func selectNodes(nodes []admin.Node, selector admin.Selector) ([]admin.Node, error) {
	members := make([]admin.Member, len(nodes))
	for index, node := range nodes {
		members[index] = node.Member
	}
	selected, err := selector.SelectMembers(members)
	isSelected := map[ids.NodeAlias]bool{}
	for _, member := range selected {
		isSelected[member.Alias] = true
	}
	return slices.DeleteFunc(nodes, func(node admin.Node) bool { return !isSelected[node.Alias] }), err
}

func writeNodes(output io.Writer, nodes []admin.Node) {
	const idPrefixLength = 16
	cli.WriteRow(
		output,
		"NODE",
		"STATE",
		"REGION",
		"ADDRESS",
		"VETTED",
		"FREE",
		"PIECES",
		"PASSED",
		"FAILED",
		"PENDING",
		"OWNER",
		"VERSION",
		"CONTACT",
	)
	for _, node := range nodes {
		freeSpace := "unknown"
		if node.Heartbeat != nil {
			freeSpace = humanize.Bytes(uint64(node.Heartbeat.FreeBytes))
		}
		cli.WriteRow(
			output,
			node.NodeID.String()[:idPrefixLength],
			admin.DescribeState(node.Facts, node.IsUnreported()),
			node.Region,
			node.Address,
			formatBool(node.Vetted),
			freeSpace,
			node.PieceCount,
			node.AuditsPassed,
			node.AuditsFailed,
			node.AuditsPending,
			cmp.Or(node.Owner, "-"),
			node.DescribeVersion(),
			cmp.Or(node.Contact, "-"),
		)
	}
}
