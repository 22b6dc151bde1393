package faultynode

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/operator/cli"
)

// NewCommands returns the "damage" and "node" commands of nimbara-lab.
func NewCommands() []*cobra.Command { return []*cobra.Command{newDamageCommand(), newNodeCommand()} }

func addDataDirectoryFlag(command *cobra.Command, dataDirectory *string) {
	command.Flags().StringVar(dataDirectory, "data-dir", "", "the node's data directory")
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
}

func newDamageCommand() *cobra.Command {
	var dataDirectory string
	var damage Damage
	var onlyLastShare, asJSON bool
	command := &cobra.Command{
		Use:   "damage --data-dir DIR (--drop FRACTION | --corrupt FRACTION)",
		Short: "Drop or corrupt pieces of a stopped node; this destroys data",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			verb := "Corrupted"
			switch {
			case command.Flags().Changed("drop"):
				damage.Action = Drop
				verb = "Dropped"
			case onlyLastShare:
				damage.Action = CorruptLastShare
			default:
				damage.Action = Corrupt
			}
			result, err := ApplyDamage(command.Context(), dataDirectory, damage)
			if err != nil {
				return err
			}
			if asJSON {
				return cli.WriteJSON(command.OutOrStdout(),
					map[string]int{"piece_count": result.PieceCount, "damaged_count": len(result.Damaged)})
			}
			_, err = fmt.Fprintf(
				command.OutOrStdout(), "%s %d of %d pieces.\n", verb, len(result.Damaged), result.PieceCount,
			)
			return err
		},
	}
	addDataDirectoryFlag(command, &dataDirectory)
	flags := command.Flags()
	flags.Float64Var(&damage.Fraction, "drop", 0, "fraction of the pieces to remove, from 0 to 1")
	flags.Float64Var(
		&damage.Fraction, "corrupt", 0, "fraction of the pieces in which to change every share, from 0 to 1",
	)
	flags.BoolVar(&onlyLastShare, "last-share", false, "with --corrupt, change only the last share of each piece")
	flags.StringVar((*string)(&damage.Selection), "select", string(SelectRandom),
		"pieces to damage: random, newest, oldest or largest")
	flags.Uint64Var(&damage.Seed, "seed", 1, "seed of the random selection")
	flags.BoolVar(&asJSON, "json", false, "print one JSON document")
	command.MarkFlagsOneRequired("drop", "corrupt")
	command.MarkFlagsMutuallyExclusive("drop", "corrupt")
	command.MarkFlagsMutuallyExclusive("drop", "last-share")
	return command
}

func newNodeCommand() *cobra.Command {
	var dataDirectory, behavior string
	var delay time.Duration
	command := &cobra.Command{
		Use:   "node --data-dir DIR --behavior BEHAVIOR",
		Short: "Run the real storage node with a misbehaving request handler and no scrub",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			wrapHandler, err := NewHandlerWrapper(Behavior(behavior), delay)
			if err != nil {
				return err
			}
			return storagenode.Run(command.Context(), dataDirectory, storagenode.Options{
				Logger:        cli.NewLogger(),
				Version:       cli.GetVersion(),
				ScrubInterval: -1,
				WrapHandler:   wrapHandler,
				TuneRuntime:   true,
			})
		},
	}
	addDataDirectoryFlag(command, &dataDirectory)
	command.Flags().StringVar(&behavior, "behavior", "",
		"corrupt, stall, stall-missing, error, slow, audit-only, trickle, workers-only, retries-only or intermittent")
	command.Flags().DurationVar(&delay, "delay", 500*time.Millisecond, "delay of each answer with --behavior slow")
	cobra.CheckErr(command.MarkFlagRequired("behavior"))
	return command
}
