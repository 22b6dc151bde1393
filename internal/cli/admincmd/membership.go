package admincmd

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/admin"
	"github.com/nimbara/nimbara/internal/settings"
)

func newTokenCommand() *cobra.Command {
	create := &cobra.Command{Use: "create", Short: "Create a token and print it", Args: cobra.NoArgs}
	var options admin.JoinTokenOptions
	create.Flags().StringVar(&options.Region, "region", "", "region of the nodes; by default the CIDR map decides")
	create.Flags().Uint32Var(&options.MaxUses, "uses", 1, "number of nodes that may join; 0 is unlimited")
	lifetime := create.Flags().String("lifetime", "7d", "time until the token expires; 0s is never")
	BindAction(create, func(ctx context.Context, run Invocation) (token admin.JoinToken, err error) {
		if options.Lifetime, err = settings.ParseDuration(*lifetime); err != nil {
			return token, err
		}
		options.AuthorityPEM = run.AuthorityPEM
		return run.Client.CreateJoinToken(ctx, options)
	}, func(output io.Writer, token admin.JoinToken) { WriteRow(output, token.Token) })

	list := BindAction(&cobra.Command{Use: "list", Short: "List the tokens, without their secrets", Args: cobra.NoArgs},
		func(ctx context.Context, run Invocation) ([]admin.JoinToken, error) {
			return run.Client.ListJoinTokens(ctx)
		},
		func(output io.Writer, tokens []admin.JoinToken) {
			WriteRow(output, "ID", "REGION", "USED", "MAX USES", "EXPIRES")
			for _, token := range tokens {
				WriteRow(output, token.ID, cmp.Or(token.Region, "(CIDR map)"), token.UseCount, formatLimit(token.MaxUses), formatExpiry(token.ExpiresAt))
			}
		})
	revoke := BindAction(&cobra.Command{Use: "revoke ID", Short: "Stop further joins with a token", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, run Invocation) (confirmation, error) {
			return newConfirmation("Revoked join token %s.", run.Arguments[0]), run.Client.RevokeJoinToken(ctx, run.Arguments[0])
		}, writeConfirmation)
	return NewGroup("token", "Manage the tokens with which storage nodes join", create, list, revoke)
}

func newRegionCommand() *cobra.Command {
	set := BindAction(&cobra.Command{Use: "set CIDR REGION", Short: "Assign the nodes of an address range to a region", Args: cobra.ExactArgs(2)},
		func(ctx context.Context, run Invocation) (confirmation, error) {
			rule := admin.RegionRule{CIDR: run.Arguments[0], Region: run.Arguments[1]}
			if rule.Region == "" {
				return confirmation{}, errors.New(`REGION is empty; use "region unset" to delete a rule`)
			}
			return newConfirmation("Assigned %s to region %s.", rule.CIDR, rule.Region), run.Client.SetRegionRule(ctx, rule)
		}, writeConfirmation)
	unset := BindAction(&cobra.Command{Use: "unset CIDR", Short: "Delete the rule of an address range", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, run Invocation) (confirmation, error) {
			rule := admin.RegionRule{CIDR: run.Arguments[0]}
			return newConfirmation("Deleted the rule of %s.", rule.CIDR), run.Client.SetRegionRule(ctx, rule)
		}, writeConfirmation)
	list := BindAction(&cobra.Command{Use: "list", Short: "List the rules; the longest matching prefix applies", Args: cobra.NoArgs},
		func(ctx context.Context, run Invocation) ([]admin.RegionRule, error) {
			return run.Client.ListRegionRules(ctx)
		},
		func(output io.Writer, rules []admin.RegionRule) {
			WriteRow(output, "CIDR", "REGION")
			for _, rule := range rules {
				WriteRow(output, rule.CIDR, rule.Region)
			}
		})
	return NewGroup("region", "Manage the map from node addresses to regions", set, unset, list)
}
