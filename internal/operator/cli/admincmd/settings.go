package admincmd

import (
	"context"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
)

func newSetCommand() *cobra.Command {
	return adminaction.BindChange(&cobra.Command{
		Use:     "set KEY=VALUE...",
		Short:   "Change live settings, all or none",
		Args:    cobra.MinimumNArgs(1),
		Example: "  nimbara admin set repair.bandwidth_limit=50MB repair.paused=false",
		ValidArgsFunction: func(*cobra.Command, []string, string) (names []cobra.Completion, _ cobra.ShellCompDirective) {
			for _, definition := range settings.ListDefinitions() {
				names = append(names, cobra.CompletionWithDesc(definition.Name+"=", definition.Help))
			}
			return names, cobra.ShellCompDirectiveNoSpace | cobra.ShellCompDirectiveNoFileComp
		},
	}, planSettings)
}

func planSettings(ctx context.Context, run adminaction.Invocation, current *admin.Fleet) (adminaction.Proposal, error) {
	overrides, err := settings.ParseAssignments(run.Arguments)
	if err != nil {
		return adminaction.Proposal{}, err
	}
	result := adminaction.Output{Document: overrides, WriteText: func(output io.Writer) {
		for _, name := range slices.Sorted(maps.Keys(overrides)) {
			cli.WriteRow(output, name+"="+overrides[name])
		}
	}}
	change, err := run.Client.PlanSettings(ctx, current, overrides)
	return adminaction.Proposal{Change: change, Apply: func(ctx context.Context) (adminaction.Output, error) {
		return result, run.Client.SetSettings(ctx, overrides)
	}}, err
}

func newSettingsCommand() *cobra.Command {
	return adminaction.Bind(
		&cobra.Command{Use: "settings", Short: "List the settings with their values and defaults", Args: cobra.NoArgs},
		func(ctx context.Context, run adminaction.Invocation) ([]admin.Setting, error) {
			return run.Client.ListSettings(ctx)
		},
		func(output io.Writer, list []admin.Setting) {
			cli.WriteRow(output, "SETTING", "VALUE", "DEFAULT", "DESCRIPTION")
			for _, setting := range list {
				cli.WriteRow(output, setting.Name, setting.Value, setting.Default, setting.Help)
			}
		},
	)
}
