package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/node/storagenode"
)

const writeProbeCommandName = "probe-writes"

// newWriteProbeCommand prints the result of storagenode.ProbeWrites, if that is an error.
func newWriteProbeCommand() *cobra.Command {
	command := newNodeCommand(writeProbeCommandName, "Test the disk for the status command",
		func(command *cobra.Command, dataDirectory string) (err error) {
			if fault := storagenode.ProbeWrites(dataDirectory); fault != nil {
				_, err = fmt.Fprint(command.OutOrStdout(), fault)
			}
			return err
		})
	command.Hidden = true
	return command
}

// probeWritesInChild is storagenode.ProbeWrites in another process, so that this one can exit while the write is blocked.
func probeWritesInChild(directory string) error {
	program, err := os.Executable()
	var output []byte
	if err == nil {
		output, err = exec.Command(program, writeProbeCommandName, "--data-dir", directory).Output()
	}
	switch {
	case err != nil:
		return storagenode.ProbeWrites(directory)
	case len(output) > 0:
		return errors.New(string(output))
	default:
		return nil
	}
}
