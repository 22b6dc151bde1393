package main

import (
	"errors"
	"fmt"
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

The node must be stopped. Without --yes the command only compares the piece counts.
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
			if !isConfirmed {
				return errors.New("nothing changed; repeat the command with --yes to adopt the directory")
			}
			return err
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
