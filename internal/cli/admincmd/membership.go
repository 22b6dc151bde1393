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
	bindAction(create, func(ctx context.Context, run invocation) (token admin.JoinToken, err error) {
		if options.Lifetime, err = settings.ParseDuration(*lifetime); err != nil {
			return token, err
		}
		options.AuthorityPEM = run.authorityPEM
		return run.client.CreateJoinToken(ctx, options)
	}, func(output io.Writer, token admin.JoinToken) { writeRow(output, token.Token) })

	list := bindAction(&cobra.Command{Use: "list", Short: "List the tokens, without their secrets", Args: cobra.NoArgs},
		func(ctx context.Context, run invocation) ([]admin.JoinToken, error) {
			return run.client.ListJoinTokens(ctx)
		},
		func(output io.Writer, tokens []admin.JoinToken) {
			writeRow(output, "ID", "REGION", "USED", "MAX USES", "EXPIRES")
			for _, token := range tokens {
				writeRow(output, token.ID, cmp.Or(token.Region, "(CIDR map)"), token.UseCount, formatLimit(token.MaxUses), formatExpiry(token.ExpiresAt))
			}
		})
	revoke := bindAction(&cobra.Command{Use: "revoke ID", Short: "Stop further joins with a token", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, run invocation) (confirmation, error) {
			return newConfirmation("Revoked join token %s.", run.arguments[0]), run.client.RevokeJoinToken(ctx, run.arguments[0])
		}, writeConfirmation)
	return newGroup("token", "Manage the tokens with which storage nodes join", create, list, revoke)
}

func newRegionCommand() *cobra.Command {
	set := bindAction(&cobra.Command{Use: "set CIDR REGION", Short: "Assign the nodes of an address range to a region", Args: cobra.ExactArgs(2)},
		func(ctx context.Context, run invocation) (confirmation, error) {
			rule := admin.RegionRule{CIDR: run.arguments[0], Region: run.arguments[1]}
			if rule.Region == "" {
				return confirmation{}, errors.New(`REGION is empty; use "region unset" to delete a rule`)
			}
			return newConfirmation("Assigned %s to region %s.", rule.CIDR, rule.Region), run.client.SetRegionRule(ctx, rule)
		}, writeConfirmation)
	unset := bindAction(&cobra.Command{Use: "unset CIDR", Short: "Delete the rule of an address range", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, run invocation) (confirmation, error) {
			rule := admin.RegionRule{CIDR: run.arguments[0]}
			return newConfirmation("Deleted the rule of %s.", rule.CIDR), run.client.SetRegionRule(ctx, rule)
		}, writeConfirmation)
	list := bindAction(&cobra.Command{Use: "list", Short: "List the rules; the longest matching prefix applies", Args: cobra.NoArgs},
		func(ctx context.Context, run invocation) ([]admin.RegionRule, error) {
			return run.client.ListRegionRules(ctx)
		},
		func(output io.Writer, rules []admin.RegionRule) {
			writeRow(output, "CIDR", "REGION")
			for _, rule := range rules {
				writeRow(output, rule.CIDR, rule.Region)
			}
		})
	return newGroup("region", "Manage the map from node addresses to regions", set, unset, list)
}
