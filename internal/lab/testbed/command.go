package testbed

import (
	"context"

	"github.com/spf13/cobra"
)

// NewCommand returns a command with the flags of options, which prints the result of run.
func NewCommand[Result any](name, summary string, options *Options, run func(context.Context) (Result, error)) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := run(command.Context())
			if err != nil {
				return err
			}
			return PrintResult(command, result)
		},
	}
	AddFlags(command, options)
	return command
}
