// Command nimbara-lab runs the benchmarks, the simulator and the fault injection.
package main

import (
	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/cli"
	"github.com/nimbara/nimbara/internal/lab/faultynode"
)

func main() {
	root := &cobra.Command{Use: "nimbara-lab", Short: "Benchmarks, simulation and fault injection for Nimbara"}
	root.AddCommand(faultynode.NewCommands()...)
	cli.Execute(root)
}
