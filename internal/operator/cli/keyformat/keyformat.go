// Package keyformat has the flags and the tables that the key commands of operators and customers share.
package keyformat

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/model/accesskey"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/cli"
)

// AddScopeFlags returns a function that reads the scope of a new key from the flags of command.
func AddScopeFlags(command *cobra.Command) func() (accesskey.Scope, error) {
	var scope accesskey.Scope
	flags := command.Flags()
	flags.BoolVar(&scope.ReadOnly, "read-only", false, "refuse writes and deletes")
	flags.StringArrayVar(&scope.Buckets, "bucket", nil, "allow only this bucket; may be repeated")
	flags.StringSliceVar(&scope.Permissions, "allow", nil, "grant only these `PERMISSIONS`: all, or some of "+
		strings.Join(accesskey.ListPermissionNames(), ",")+" (default: all but bypass-governance, manage-keys and usage)")
	flags.StringVar(&scope.Prefix, "prefix", "", "allow only the object keys that start with `PREFIX`")
	flags.Func("expires", "let the key expire after `DURATION`, such as 12h or 90d", func(text string) (err error) {
		scope.Lifetime, err = settings.ParseDuration(text)
		if err == nil && scope.Lifetime <= 0 {
			err = errors.New("expected a positive duration")
		}
		return err
	})
	command.MarkFlagsMutuallyExclusive("read-only", "allow")
	return func() (accesskey.Scope, error) {
		// An unset shell variable must not remove a restriction.
		if flags.Changed("allow") && len(scope.Permissions) == 0 || flags.Changed("prefix") && scope.Prefix == "" {
			return scope, errors.New("the value of --allow or --prefix is empty")
		}
		if slices.Equal(scope.Permissions, []string{"all"}) {
			scope.Permissions = accesskey.ListPermissionNames()
		}
		return scope, nil
	}
}

// AddGraceFlag returns a function that reads the grace period of a rotation from the flags of command.
func AddGraceFlag(command *cobra.Command) func() (time.Duration, error) {
	grace := command.Flags().String("grace", "24h", "time for which the old key remains valid, such as 0s, 24h or 7d")
	return func() (time.Duration, error) { return settings.ParseDuration(*grace) }
}

// WriteNewKey writes the rows of a key with its secret.
func WriteNewKey(output io.Writer, key accesskey.Key) {
	cli.WriteRow(output, "Access key:", key.AccessKey)
	cli.WriteRow(output, "Secret key:", key.SecretKey)
	cli.WriteRow(output, "\nStore the secret key now. No command prints it again.")
}

// WriteKeys writes a header, and a row for each of keys.
func WriteKeys(output io.Writer, keys []accesskey.Key) {
	cli.WriteRow(output, "ACCESS KEY", "STATE", "READ-ONLY", "BUCKETS", "EXPIRES", "PERMISSIONS", "PREFIX", "PARENT")
	for _, key := range keys {
		isReadOnly := "no"
		if key.ReadOnly {
			isReadOnly = "yes"
		}
		expiry := "never"
		if !key.ExpiresAt.IsZero() {
			expiry = key.ExpiresAt.Format(time.RFC3339)
		}
		cli.WriteRow(output, key.AccessKey, key.State, isReadOnly, cmp.Or(strings.Join(key.Buckets, ","), "all"), expiry,
			strings.Join(key.Permissions, ","), strconv.Quote(key.Prefix), cmp.Or(key.Parent, "-"))
	}
}
