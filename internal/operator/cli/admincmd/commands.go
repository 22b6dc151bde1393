// Package admincmd defines the subcommands of "nimbara admin" for status, settings,
// accounts, keys, join tokens and regions.
package admincmd

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

// NewCommands returns the commands to mount under "admin".
func NewCommands() []*cobra.Command {
	return []*cobra.Command{
		newStatusCommand(), newNodesCommand(), newSetCommand(), newSettingsCommand(),
		newAccountCommand(), newKeyCommand(), newTokenCommand(), newRegionCommand(), newWebhookCommand(),
	}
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
