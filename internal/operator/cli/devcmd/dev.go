// Package devcmd defines "nimbara dev", which runs a cluster on this machine.
package devcmd

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// NewCommand returns the "dev" command.
func NewCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{Use: "dev", Short: "Run a cluster of separate processes on this machine"}
	command.PersistentFlags().StringVar(
		&directory, "dir", "", "directory of the cluster's data, configuration and logs",
	)
	cobra.CheckErr(command.MarkPersistentFlagRequired("dir"))
	command.AddCommand(
		newUpCommand(&directory),
		newProcessCommand(&directory, "kill", "Stop processes with SIGKILL", (*devcluster.Cluster).Kill),
		newProcessCommand(&directory, "start", "Start stopped processes", (*devcluster.Cluster).Start),
		newProcessCommand(&directory, "pause", "Freeze processes with SIGSTOP", (*devcluster.Cluster).Pause),
		newProcessCommand(&directory, "resume", "Continue frozen processes with SIGCONT", (*devcluster.Cluster).Resume),
		&cobra.Command{
			Use: "down", Short: "Stop every process and keep the data", Args: cobra.NoArgs,
			RunE: func(*cobra.Command, []string) error { return useCluster(directory, (*devcluster.Cluster).Down) },
		},
	)
	return command
}

func useCluster(directory string, use func(*devcluster.Cluster) error) error {
	cluster, err := devcluster.Open(directory, devcluster.Launch{Detach: true})
	if err != nil {
		return err
	}
	return errors.Join(use(cluster), cluster.Close())
}

func newUpCommand(directory *string) *cobra.Command {
	options := devcluster.Options{Shape: devcluster.DefaultShape}
	var assignments []string
	command := &cobra.Command{
		Use:   "up",
		Short: "Create a cluster in DIR, or restart the one that is there with its data and size",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Settings, err = settings.ParseAssignments(assignments); err != nil {
				return err
			}
			options.Directory = *directory
			cluster, err := devcluster.Up(command.Context(), options)
			if err != nil {
				return err
			}
			defer cluster.Close()
			processes, err := cluster.ListProcesses()
			if err != nil {
				return err
			}
			for _, warning := range listWarnings(command.Flags(), processes) {
				command.PrintErrln("Warning:", warning)
			}
			command.Printf("The cluster is ready. To use it: source %s\n", cluster.GetEnvironmentPath())
			if options.Detach {
				return nil
			}
			command.Println("Press Ctrl-C to stop it.")
			<-command.Context().Done()
			return cluster.Down()
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.NodeCount, "nodes", options.NodeCount, "number of storage nodes")
	flags.IntVar(&options.RegionCount, "regions", options.RegionCount, "number of regions")
	flags.IntVar(&options.CoordinatorCount, "coordinators", options.CoordinatorCount, "number of coordinators")
	flags.IntVar(&options.WorkerCount, "workers", options.WorkerCount, "number of repair and audit workers")
	flags.IntVar(&options.GatewayCount, "gateways", options.GatewayCount, "number of S3 gateways")
	flags.IntVar(&options.ShardCount, "shards", options.ShardCount, "number of metadata shards")
	flags.IntVar(&options.ZoneCount, "zones", 0, "number of zones for the coordinators, gateways and workers")
	flags.IntVar(&options.ReplicaCount, "replicas", 0, "voters per group (default: 5, or 3 with fewer than 5 coordinators)")
	flags.StringArrayVar(&assignments, "set", nil, "KEY=VALUE of a cluster setting (repeatable)")
	flags.BoolVar(&options.Detach, "detach", false, "return once uploads work, and leave the cluster running")
	return command
}

func newProcessCommand(
	directory *string, name, help string, action func(*devcluster.Cluster, ...string) error,
) *cobra.Command {
	var region, zone string
	command := &cobra.Command{
		Use:   name + " (NAME... | [--region REGION] [--zone ZONE])",
		Short: help,
		RunE: func(_ *cobra.Command, names []string) error {
			if (region == "" && zone == "") == (len(names) == 0) {
				return fmt.Errorf("%s takes either process names, such as node-0, or --region and --zone", name)
			}
			return useCluster(*directory, func(cluster *devcluster.Cluster) (err error) {
				if region != "" {
					if names, err = cluster.ListRegion(region); err != nil {
						return err
					}
				}
				if zone != "" {
					zoneNames, err := cluster.ListZone(zone)
					if err != nil {
						return err
					}
					names = append(names, zoneNames...)
				}
				return action(cluster, names...)
			})
		},
	}
	command.Flags().StringVar(&region, "region", "", "act on every node of this region, such as region-0")
	command.Flags().StringVar(&zone, "zone", "", "act on every coordinator, gateway and worker of this zone, such as zone-0")
	return command
}
