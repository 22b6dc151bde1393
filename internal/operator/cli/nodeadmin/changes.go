package nodeadmin

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
)

// selection is the input of a command that changes nodes.
type selection struct {
	client  *admin.Client
	fleet   *admin.Fleet
	members []admin.Member
	// nodeIDs has the NODE arguments.
	nodeIDs []string
}

func newChangeCommand(name, summary, details string) *cobra.Command {
	return &cobra.Command{
		Use:   name + " (NODE... | --region REGION | --subnet CIDR | --owner OWNER)",
		Short: summary,
		Long:  summary + ".\n\n" + details + adminaction.SelectorHelp,
		Args:  cobra.ArbitraryArgs,
	}
}

func bindSelection(
	command *cobra.Command, plan func(context.Context, selection) (adminaction.Proposal, error),
) *cobra.Command {
	flags := adminaction.AddSelectorFlags(command)
	return adminaction.BindChange(command,
		func(ctx context.Context, run adminaction.Invocation, current *admin.Fleet) (adminaction.Proposal, error) {
			members, err := flags.GetSelector(run.Arguments).SelectMembers(current.Members)
			if err != nil {
				return adminaction.Proposal{}, err
			}
			return plan(ctx, selection{client: run.Client, fleet: current, members: members, nodeIDs: run.Arguments})
		})
}

func newDrainCommand() *cobra.Command {
	command := newChangeCommand("drain", "Move all pieces off nodes, and end their membership",
		"This is the exit that an owner starts with \"nimbara-node exit\". It cannot be canceled.")
	return bindSelection(command, func(_ context.Context, selected selection) (adminaction.Proposal, error) {
		change := selected.fleet.PlanDrain(selected.members)
		return adminaction.Proposal{Change: change, Apply: func(ctx context.Context) (adminaction.Output, error) {
			err := selected.client.DrainNodes(ctx, change.Members)
			return adminaction.FormatOutput("Started the exit of %d nodes.", len(change.Members)), err
		}}, nil
	})
}

func newRetireCommand() *cobra.Command {
	command := newChangeCommand("retire", "Disqualify offline nodes that will not return",
		"Repair stops waiting for their pieces. Selected nodes that are online are left unchanged.")
	reason := addReasonFlag(command)
	return bindSelection(command, func(_ context.Context, selected selection) (adminaction.Proposal, error) {
		change := selected.fleet.PlanRetirement(selected.members)
		onlineCount := len(admin.FilterMembers(selected.members, func(member admin.Member) bool {
			return !member.Offline && !member.Facts.IsFinal()
		}))
		if onlineCount == len(selected.members) {
			return adminaction.Proposal{}, fmt.Errorf(
				`all %d selected nodes are online, expected offline nodes; "node drain" removes online ones`,
				onlineCount,
			)
		}
		return adminaction.Proposal{Change: change, Apply: func(ctx context.Context) (adminaction.Output, error) {
			err := selected.client.RetireNodes(ctx, change.Members, *reason)
			const format = "Retired %d nodes, and left %d online nodes unchanged."
			return adminaction.FormatOutput(format, len(change.Members), onlineCount), err
		}}, nil
	})
}

func newMaintenanceCommand() *cobra.Command {
	command := newChangeCommand("maintenance", "Announce an outage, so that repair waits for the nodes",
		"Until the announcement expires, their pieces are replaced only for segments below repair.urgent_threshold,\n"+
			"or below repair.threshold even with those pieces.")
	durationText := command.Flags().String("for", "", "`DURATION` from now, such as 6h, at most 7d; 0s ends it")
	cobra.CheckErr(command.MarkFlagRequired("for"))
	return bindSelection(command, func(_ context.Context, selected selection) (adminaction.Proposal, error) {
		duration, err := settings.ParseDuration(*durationText)
		if err != nil || duration < 0 || duration > control.MaxMaintenanceDuration {
			return adminaction.Proposal{}, fmt.Errorf("--for is %q, expected a duration from 0s to %s",
				*durationText, control.MaxMaintenanceDuration)
		}
		change := selected.fleet.PlanMaintenance(selected.members)
		output := adminaction.FormatOutput("%d nodes are in maintenance for %s.", len(change.Members), duration)
		if duration == 0 {
			output = adminaction.FormatOutput("Ended the maintenance of %d nodes.", len(change.Members))
			change = selected.fleet.PlanMaintenance(nil)
		}
		return adminaction.Proposal{Change: change, Apply: func(ctx context.Context) (adminaction.Output, error) {
			return output, selected.client.SetMaintenance(ctx, selected.members, duration)
		}}, nil
	})
}

func newAssignCommand() *cobra.Command {
	command := newChangeCommand("assign", "Set the region or the owner of nodes, whatever their join tokens named",
		"Pieces beyond the limits of a region or an owner stop counting as healthy, and repair replaces them.")
	region := command.Flags().String("set-region", "", `new region; "" lets the CIDR map decide`)
	owner := command.Flags().String("set-owner", "", `new owner; "" removes the owner`)
	command.MarkFlagsOneRequired("set-region", "set-owner")
	return bindSelection(command, func(ctx context.Context, selected selection) (adminaction.Proposal, error) {
		if err := cmp.Or(control.ValidateRegionName(*region), control.ValidateOwnerName(*owner)); err != nil {
			return adminaction.Proposal{}, err
		}
		var assignment admin.Assignment
		if command.Flags().Changed("set-region") {
			assignment.Region = region
		}
		if command.Flags().Changed("set-owner") {
			assignment.Owner = owner
		}
		rules, err := selected.client.ListRegionRules(ctx)
		if err != nil {
			return adminaction.Proposal{}, err
		}
		change := selected.fleet.PlanAssignment(selected.members, assignment, rules)
		return adminaction.Proposal{Change: change, Apply: func(ctx context.Context) (adminaction.Output, error) {
			err := selected.client.AssignNodes(ctx, selected.members, assignment)
			return adminaction.FormatOutput("Assigned %d nodes.", len(selected.members)), err
		}}, nil
	})
}
