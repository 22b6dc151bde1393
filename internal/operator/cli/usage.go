package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// suggestionDistance is the largest edit distance of a suggested subcommand.
const suggestionDistance = 2

// explainUsageErrors makes the errors for wrong arguments, flags and subcommands
// name the expected usage. By default cobra only counts arguments, and exits with
// status 0 after a misspelled nested command.
func explainUsageErrors(root *cobra.Command) {
	root.InitDefaultCompletionCmd()
	root.SetFlagErrorFunc(appendUsage)
	for _, command := range root.Commands() {
		wrapArgumentChecks(command)
	}
}

func wrapArgumentChecks(command *cobra.Command) {
	switch check := command.Args; {
	case command.HasSubCommands() && !command.Runnable():
		command.Args = checkSubcommand
		command.SuggestionsMinimumDistance = suggestionDistance
		command.Run = func(*cobra.Command, []string) {} // cobra checks Args only of a runnable command.
	case check != nil:
		command.Args = func(command *cobra.Command, arguments []string) error {
			return appendUsage(command, check(command, arguments))
		}
	}
	for _, subcommand := range command.Commands() {
		wrapArgumentChecks(subcommand)
	}
}

func checkSubcommand(command *cobra.Command, arguments []string) error {
	if len(arguments) == 0 {
		return pflag.ErrHelp // cobra prints the help, and skips the check of required flags.
	}
	names := command.SuggestionsFor(arguments[0])
	if len(names) == 0 {
		for _, subcommand := range command.Commands() {
			if subcommand.IsAvailableCommand() {
				names = append(names, subcommand.Name())
			}
		}
	}
	return fmt.Errorf("unknown command %q for %q; try: %s",
		arguments[0], command.CommandPath(), strings.Join(names, ", "))
}

// appendUsage returns nil if err is nil.
func appendUsage(command *cobra.Command, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w\nUsage: %s\nRun \"%s --help\" for details", err, command.UseLine(), command.CommandPath())
}
