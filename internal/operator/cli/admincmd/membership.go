package admincmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
)

func newTokenCommand() *cobra.Command {
	create := &cobra.Command{Use: "create", Short: "Create a token and print it", Args: cobra.NoArgs}
	var options admin.JoinTokenOptions
	create.Flags().StringVar(&options.Region, "region", "", "region of the nodes; by default the CIDR map decides")
	create.Flags().StringVar(&options.Owner, "owner", "", "owner of the nodes, for placement.owner_cap")
	create.Flags().Uint32Var(&options.MaxUses, "uses", 1, "number of nodes that may join; 0 is unlimited")
	lifetime := create.Flags().String("lifetime", "7d", "time until the token expires; 0s is never")
	adminaction.Bind(create, func(ctx context.Context, run adminaction.Invocation) (token admin.JoinToken, err error) {
		if options.Lifetime, err = settings.ParseDuration(*lifetime); err != nil {
			return token, err
		}
		options.AuthorityPEM = run.AuthorityPEM
		return run.Client.CreateJoinToken(ctx, options)
	}, func(output io.Writer, token admin.JoinToken) { cli.WriteRow(output, token.Token) })

	list := adminaction.Bind(
		&cobra.Command{Use: "list", Short: "List the tokens, without their secrets", Args: cobra.NoArgs},
		func(ctx context.Context, run adminaction.Invocation) ([]admin.JoinToken, error) {
			return run.Client.ListJoinTokens(ctx)
		},
		func(output io.Writer, tokens []admin.JoinToken) {
			cli.WriteRow(output, "ID", "REGION", "OWNER", "USED", "MAX USES", "EXPIRES")
			for _, token := range tokens {
				cli.WriteRow(output, token.ID, cmp.Or(token.Region, "(CIDR map)"), cmp.Or(token.Owner, "(none)"),
					token.UseCount, formatLimit(token.MaxUses), formatExpiry(token.ExpiresAt))
			}
		},
	)
	revoke := adminaction.BindConfirmation(
		&cobra.Command{Use: "revoke ID", Short: "Stop further joins with a token", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, run adminaction.Invocation) (string, error) {
			return fmt.Sprintf("Revoked join token %s.", run.Arguments[0]), run.Client.RevokeJoinToken(
				ctx, run.Arguments[0],
			)
		},
	)
	return cli.NewGroup("token", "Manage the tokens with which storage nodes join", create, list, revoke)
}

// planRegionRule takes the arguments CIDR and, unless the rule is to be deleted, REGION.
func planRegionRule(
	ctx context.Context, run adminaction.Invocation, current *admin.Fleet,
) (adminaction.Proposal, error) {
	rule := admin.RegionRule{CIDR: run.Arguments[0]}
	result := fmt.Sprintf("Deleted the rule of %s.", rule.CIDR)
	if len(run.Arguments) > 1 {
		rule.Region = run.Arguments[1]
		if rule.Region == "" {
			return adminaction.Proposal{}, errors.New(`REGION is empty; use "region unset" to delete a rule`)
		}
		result = fmt.Sprintf("Assigned %s to region %s.", rule.CIDR, rule.Region)
	}
	rules, err := run.Client.ListRegionRules(ctx)
	if err != nil {
		return adminaction.Proposal{}, err
	}
	change, skippedCount, err := current.PlanRegionRule(rule, rules)
	if err != nil {
		return adminaction.Proposal{}, err
	}
	result += fmt.Sprintf(" %d nodes moved.", len(change.Members))
	if skippedCount > 0 && rule.Region != "" {
		result += fmt.Sprintf(" %d nodes keep the region that their token or an operator named;"+
			" \"nimbara admin node assign --subnet %s --set-region=\" moves them too.", skippedCount, rule.CIDR)
	}
	return adminaction.Proposal{Change: change, Apply: func(ctx context.Context) (adminaction.Output, error) {
		return adminaction.FormatOutput("%s", result), run.Client.SetRegionRule(ctx, rule)
	}}, nil
}

func newRegionCommand() *cobra.Command {
	set := adminaction.BindChange(&cobra.Command{
		Use: "set CIDR REGION", Short: "Assign the nodes of an address range to a region", Args: cobra.ExactArgs(2),
	}, planRegionRule)
	unset := adminaction.BindChange(&cobra.Command{
		Use: "unset CIDR", Short: "Delete the rule of an address range", Args: cobra.ExactArgs(1),
	}, planRegionRule)
	list := adminaction.Bind(
		&cobra.Command{Use: "list", Short: "List the rules; the longest matching prefix applies", Args: cobra.NoArgs},
		func(ctx context.Context, run adminaction.Invocation) ([]admin.RegionRule, error) {
			return run.Client.ListRegionRules(ctx)
		},
		func(output io.Writer, rules []admin.RegionRule) {
			cli.WriteRow(output, "CIDR", "REGION")
			for _, rule := range rules {
				cli.WriteRow(output, rule.CIDR, rule.Region)
			}
		},
	)
	return cli.NewGroup("region", "Manage the map from node addresses to regions", set, unset, list)
}
