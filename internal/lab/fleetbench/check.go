package fleetbench

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/lab/workload"
)

type checkResult struct {
	KeyCount     int `json:"keys"`
	LostObjects  int `json:"lost_objects"`
	WrongObjects int `json:"wrong_objects"`
}

func newCheckCommand() *cobra.Command {
	var options customerOptions
	var concurrency int
	command := &cobra.Command{
		Use:   "check",
		Short: "Read every key of a write log and compare it with the acknowledged writes",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if concurrency < 1 {
				return fmt.Errorf("--concurrency is %d, expected at least 1", concurrency)
			}
			return options.useObjects(func(objects *workload.Objects, store workload.Store) error {
				check := objects.CheckAll(command.Context(), store, concurrency)
				return errors.Join(
					testbed.PrintResult(command, checkResult{objects.CountKeys(), check.LostCount, check.WrongCount}),
					check.FirstError,
				)
			})
		},
	}
	command.Flags().IntVar(&concurrency, "concurrency", 64, "number of reads in progress")
	return options.addFlags(command)
}
