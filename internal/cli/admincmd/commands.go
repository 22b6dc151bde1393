// Package admincmd defines the subcommands of "nimbara admin" for status, settings,
// accounts, keys, join tokens and regions.
package admincmd

import (
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/admin"
	"github.com/nimbara/nimbara/internal/cli"
	"github.com/nimbara/nimbara/internal/config"
	"github.com/nimbara/nimbara/internal/router"
)

const defaultTimeout = 30 * time.Second

// NewCommands returns the commands to mount under "admin".
func NewCommands() []*cobra.Command {
	return []*cobra.Command{
		newStatusCommand(), newNodesCommand(), newSetCommand(), newSettingsCommand(),
		newAccountCommand(), newKeyCommand(), newTokenCommand(), newRegionCommand(),
	}
}

// Invocation is one run of a command against the cluster of $NIMBARA_CONFIG.
type Invocation struct {
	Client       *admin.Client
	Router       *router.Router
	AuthorityPEM []byte
	Arguments    []string
}

// BindAction adds --json and --timeout to command, and makes it print the result of
// action, with writeText unless --json is set. writeText may use tab-separated columns.
func BindAction[Result any](command *cobra.Command, action func(context.Context, Invocation) (Result, error), writeText func(io.Writer, Result)) *cobra.Command {
	asJSON := command.Flags().Bool("json", false, "print one JSON document")
	timeout := command.Flags().Duration("timeout", defaultTimeout, "stop retrying after this time")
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
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		result, err := action(ctx, Invocation{Client: admin.New(coordinators), Router: coordinators, AuthorityPEM: configuration.AuthorityPEM, Arguments: arguments})
		if err != nil {
			return err
		}
		if *asJSON {
			return cli.WriteJSON(command.OutOrStdout(), result)
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		writeText(table, result)
		return table.Flush()
	}
	return command
}

// NewGroup returns a command that only holds subcommands.
func NewGroup(name, description string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: description}
	group.AddCommand(subcommands...)
	return group
}

// confirmation is the result of a command that returns no record.
type confirmation struct {
	Result string `json:"result"`
}

func newConfirmation(format string, arguments ...any) confirmation {
	return confirmation{fmt.Sprintf(format, arguments...)}
}

func writeConfirmation(output io.Writer, result confirmation) { WriteRow(output, result.Result) }

// WriteRow writes one line of tab-separated cells. The table's Flush reports errors.
func WriteRow(output io.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = fmt.Sprint(cell)
	}
	_, _ = io.WriteString(output, strings.Join(texts, "\t")+"\n")
}

func formatBool(value bool) string {
	if value {
		return "yes"
	}
	return "no"
}

func formatExpiry(expiresAt time.Time) string {
	if expiresAt.IsZero() {
		return "never"
	}
	return expiresAt.Format(time.RFC3339)
}

func formatLimit(limit uint32) string {
	if limit == 0 {
		return "unlimited"
	}
	return fmt.Sprint(limit)
}
