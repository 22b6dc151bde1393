package admincmd

import (
	"time"

	"github.com/spf13/cobra"
)

// SetDefaultTimeout replaces the default of --timeout on a command from BindAction
// whose duration grows with the data.
func SetDefaultTimeout(command *cobra.Command, timeout time.Duration) {
	flag := command.Flags().Lookup("timeout")
	flag.DefValue = timeout.String()
	cobra.CheckErr(flag.Value.Set(flag.DefValue))
}
