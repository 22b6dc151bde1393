// Command nimbara runs the coordinator, worker and gateway, and is the command line
// of customers and operators.
package main

import (
	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/operator/cli/admincmd"
	"github.com/nimbara/nimbara/internal/operator/cli/backupadmin"
	"github.com/nimbara/nimbara/internal/operator/cli/clustercmd"
	"github.com/nimbara/nimbara/internal/operator/cli/coordinatoradmin"
	"github.com/nimbara/nimbara/internal/operator/cli/dashboardcmd"
	"github.com/nimbara/nimbara/internal/operator/cli/devcmd"
	"github.com/nimbara/nimbara/internal/operator/cli/gcadmin"
	"github.com/nimbara/nimbara/internal/operator/cli/inspect"
	"github.com/nimbara/nimbara/internal/operator/cli/ledgeradmin"
	"github.com/nimbara/nimbara/internal/operator/cli/nodeadmin"
	"github.com/nimbara/nimbara/internal/operator/cli/objects"
	"github.com/nimbara/nimbara/internal/operator/cli/securityadmin"
	"github.com/nimbara/nimbara/internal/operator/cli/servicecmd"
)

func main() {
	admin := &cobra.Command{Use: "admin", Short: "Inspect and operate a running cluster"}
	admin.AddCommand(admincmd.NewCommands()...)
	admin.AddCommand(securityadmin.NewCommands()...)
	admin.AddCommand(inspect.NewCommands()...)
	admin.AddCommand(coordinatoradmin.NewCommand())
	admin.AddCommand(nodeadmin.NewCommand())
	admin.AddCommand(gcadmin.NewCommand(), ledgeradmin.NewCommand(), backupadmin.NewCommand())

	root := &cobra.Command{Use: "nimbara", Short: "Erasure-coded object storage on untrusted nodes"}
	root.AddCommand(objects.NewCommands()...)
	root.AddCommand(servicecmd.NewCommands()...)
	root.AddCommand(admin, clustercmd.NewCommand(), devcmd.NewCommand())
	root.AddCommand(dashboardcmd.NewCommand())
	cli.Execute(root)
}
