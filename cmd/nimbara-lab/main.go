// Command nimbara-lab runs the benchmarks, the simulator and the fault injection.
package main

import (
	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/lab/breadth"
	"github.com/nimbara/nimbara/internal/lab/coordinatorbench"
	"github.com/nimbara/nimbara/internal/lab/demo"
	"github.com/nimbara/nimbara/internal/lab/faults"
	"github.com/nimbara/nimbara/internal/lab/faultynode"
	"github.com/nimbara/nimbara/internal/lab/fleetbench"
	"github.com/nimbara/nimbara/internal/lab/listing"
	"github.com/nimbara/nimbara/internal/lab/load"
	"github.com/nimbara/nimbara/internal/lab/nodehost"
	"github.com/nimbara/nimbara/internal/lab/nodemachine"
	"github.com/nimbara/nimbara/internal/lab/simulate"
	"github.com/nimbara/nimbara/internal/lab/storm"
	"github.com/nimbara/nimbara/internal/lab/tails"
	"github.com/nimbara/nimbara/internal/operator/cli"
)

func main() {
	root := &cobra.Command{Use: "nimbara-lab", Short: "Benchmarks, simulation and fault injection for Nimbara"}
	root.AddCommand(faultynode.NewCommands()...)
	root.AddCommand(demo.NewCommand(), load.NewCommand(), load.NewFloorCommand(), storm.NewCommand())
	root.AddCommand(breadth.NewCommand(), tails.NewCommand())
	root.AddCommand(nodehost.NewCommand(), nodemachine.NewCommand())
	root.AddCommand(simulate.NewCommand())
	root.AddCommand(fleetbench.NewCommand())
	root.AddCommand(faults.NewCommand())
	root.AddCommand(coordinatorbench.NewCommand(), listing.NewCommand())
	cli.Execute(root)
}
