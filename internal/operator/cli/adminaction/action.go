// Package adminaction turns a function into a subcommand of "nimbara admin": it adds
// the common flags, connects to the cluster of $NIMBARA_CONFIG and prints the result.
package adminaction

import (
	"context"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

const (
	defaultTimeout = 30 * time.Second
	// RevocationTimeout exceeds twice the 40 s for which a revocation waits for an
	// unreachable coordinator, because a failover restarts that wait.
	RevocationTimeout = 2 * time.Minute
)

// Invocation is one run of a command.
type Invocation struct {
	Client       *admin.Client
	Router       *router.Router
	AuthorityPEM []byte
	Arguments    []string

	command *cobra.Command
}

// Bind adds --json and --timeout to command, and makes it print the result of action,
// with writeText unless --json is set. writeText may use tab-separated columns.
func Bind[Result any](
	command *cobra.Command, action func(context.Context, Invocation) (Result, error), writeText func(io.Writer, Result),
) *cobra.Command {
	timeout := addTimeoutFlag(command)
	return BindWithoutTimeout(command, func(ctx context.Context, invocation Invocation) (Result, error) {
		ctx, cancel := context.WithTimeout(ctx, *timeout)
		defer cancel()
		return action(ctx, invocation)
	}, writeText)
}

func addTimeoutFlag(command *cobra.Command) *time.Duration {
	return command.Flags().Duration("timeout", defaultTimeout, "stop retrying after this time")
}

// BindWithoutTimeout is Bind for an action that sets the deadlines of its own calls.
func BindWithoutTimeout[Result any](
	command *cobra.Command, action func(context.Context, Invocation) (Result, error), writeText func(io.Writer, Result),
) *cobra.Command {
	asJSON := command.Flags().Bool("json", false, "print one JSON document")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		configuration, err := config.LoadAdmin()
		if err != nil {
			return err
		}
		coordinators, err := configuration.NewRouter()
		if err != nil {
			return err
		}
		defer coordinators.Close()
		invocation := Invocation{
			Client: admin.New(coordinators), Router: coordinators, AuthorityPEM: configuration.AuthorityPEM,
			Arguments: arguments, command: command,
		}
		result, err := action(command.Context(), invocation)
		if err != nil {
			return err
		}
		if *asJSON {
			return cli.WriteJSON(command.OutOrStdout(), result)
		}
		table := cli.NewTable(command.OutOrStdout())
		writeText(table, result)
		return table.Flush()
	}
	return command
}

type confirmation struct {
	Result string `json:"result"`
}

// BindConfirmation is Bind for an action whose result is one sentence.
func BindConfirmation(command *cobra.Command, action func(context.Context, Invocation) (string, error)) *cobra.Command {
	return Bind(command, func(ctx context.Context, invocation Invocation) (confirmation, error) {
		result, err := action(ctx, invocation)
		return confirmation{result}, err
	}, func(output io.Writer, result confirmation) { cli.WriteRow(output, result.Result) })
}

// SetDefaultTimeout replaces the default of --timeout on a command from Bind whose
// duration grows with the data.
func SetDefaultTimeout(command *cobra.Command, timeout time.Duration) {
	flag := command.Flags().Lookup("timeout")
	flag.DefValue = timeout.String()
	cobra.CheckErr(flag.Value.Set(flag.DefValue))
}
