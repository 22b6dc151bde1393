package cli

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// wrapFlagValues corrects how pflag reads the flags of command and of its subcommands.
func wrapFlagValues(command *cobra.Command) {
	wrapValue := func(flag *pflag.Flag) {
		switch flag.Value.Type() {
		case "int", "int8", "int16", "int32", "int64", "uint", "uint8", "uint16", "uint32", "uint64":
			flag.Value = decimalValue{flag.Value}
		case "stringToString":
			flag.Value = assignmentsValue{flag.Value, map[string]bool{}}
		}
		if slices.Contains(selectorFlags, flag.Name) {
			flag.Value = singleValue{flag.Value, flag}
		}
	}
	command.Flags().VisitAll(wrapValue)
	command.PersistentFlags().VisitAll(wrapValue)
	for _, subcommand := range command.Commands() {
		wrapFlagValues(subcommand)
	}
}

// selectorFlags name what a command applies to, and take one value. Users can mistake them for lists.
var selectorFlags = []string{"prefix", "id", "version-id"}

// singleValue is a flag that may not be repeated. pflag keeps the last value.
type singleValue struct {
	pflag.Value
	flag *pflag.Flag
}

func (value singleValue) Set(text string) error {
	if value.flag.Changed {
		return errors.New("the flag is repeated, expected one value")
	}
	return value.Value.Set(text)
}

// decimalValue is an integer flag in base 10. pflag takes a leading zero for base 8.
type decimalValue struct{ pflag.Value }

var decimalPattern = regexp.MustCompile(`^(?:\+|(-))?0*([0-9]+)$`)

func (value decimalValue) Set(text string) error {
	match := decimalPattern.FindStringSubmatch(strings.TrimSpace(text))
	if match == nil {
		return errors.New("expected a whole decimal number without separators")
	}
	return value.Value.Set(match[1] + match[2])
}

// assignmentsValue is a flag of NAME=VALUE pairs with distinct names. pflag keeps the last value of a name.
type assignmentsValue struct {
	pflag.Value
	names map[string]bool
}

func (value assignmentsValue) Set(text string) error {
	for assignment := range strings.SplitSeq(text, ",") {
		name, _, isAssignment := strings.Cut(assignment, "=")
		if !isAssignment {
			continue
		}
		if value.names[name] {
			return fmt.Errorf("the name %q is repeated", name)
		}
		value.names[name] = true
	}
	return value.Value.Set(text)
}
