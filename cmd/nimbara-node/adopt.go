package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/node/storagenode"
)

const adoptHelp = `Run the node from a piece directory that it refuses as empty, incomplete or outdated.

Use this only if the current piece directory is lost. Otherwise mount the node's disk,
complete the copy, or start the current copy. Each missing piece can fail an audit, so a
node that lacks many is disqualified. Pieces that the network does not list are erased.
Every other copy of the directory becomes outdated.

The node must be stopped. Without --yes the command only compares the directory with
the network's records, which can take an hour in a large network.
If pieces/store.manifest is damaged, remove it first.`

func newAdoptCommand() *cobra.Command {
	var isConfirmed bool
	adoptStore := func(command *cobra.Command, dataDirectory string) error {
		if err := checkDirectoryOwner(dataDirectory); err != nil {
			return err
		}
		output := command.OutOrStdout()
		err := storagenode.AdoptStore(command.Context(), dataDirectory, func(adoption storagenode.Adoption) error {
			_, err := fmt.Fprintf(output, "The directory has %d pieces. The network lists %d for this node.\n",
				adoption.StoredPieceCount, adoption.ListedPieceCount)
			if err == nil && adoption.Damage != nil {
				_, err = fmt.Fprintf(output, "That count may include pieces that are lost: %v\n", adoption.Damage)
			}
			if err != nil || isConfirmed {
				return err
			}
			_, err = fmt.Fprintln(output, describeMissingPieces(command.Context(), adoption, command.ErrOrStderr()))
			return cmp.Or(err, errors.New("nothing changed; repeat the command with --yes to adopt the directory"))
		})
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(output, "Adopted. The node can be started.")
		return err
	}
	command := newNodeCommand("adopt", "Accept an incomplete or outdated piece directory after a loss", adoptStore)
	command.Long = adoptHelp
	command.Flags().BoolVar(&isConfirmed, "yes", false, "adopt the directory")
	return command
}

func describeMissingPieces(ctx context.Context, adoption storagenode.Adoption, progressOutput io.Writer) string {
	result, err := adoption.ComparePieces(ctx, func(partial storagenode.PieceComparison) {
		fmt.Fprintf(progressOutput, "Compared %d of %d shards so far.\n", partial.ComparedShardCount, partial.ShardCount)
	})
	switch {
	case err != nil && result.MissingPieceCount == 0:
		return fmt.Sprintf("The directory may lack listed pieces, whatever these totals are. Their comparison has failed after %d shards: %v",
			result.ComparedShardCount, err)
	case result.MissingPieceCount == 0 && adoption.Damage != nil:
		return fmt.Sprintf("A comparison with %d of %d shards has found no further loss.", result.ComparedShardCount, result.ShardCount)
	case result.MissingPieceCount == 0:
		return fmt.Sprintf("A comparison with %d of %d shards has found no missing piece.", result.ComparedShardCount, result.ShardCount)
	default:
		return fmt.Sprintf("The directory lacks at least %d of the pieces that %d of %d shards list.",
			result.MissingPieceCount, result.ComparedShardCount, result.ShardCount)
	}
}

// checkDirectoryOwner keeps root from creating files that the node's user cannot read.
func checkDirectoryOwner(dataDirectory string) error {
	info, err := os.Stat(dataDirectory)
	if err != nil {
		return err
	}
	if owner := info.Sys().(*syscall.Stat_t).Uid; os.Geteuid() == 0 && owner != 0 {
		return fmt.Errorf("%s belongs to user %d; run this command as that user, not as root", dataDirectory, owner)
	}
	return nil
}
