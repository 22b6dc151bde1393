package cli

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestFlagsAreDecimalAndNamesDistinct(t *testing.T) {
	for line, expected := range map[string]string{
		"--days 040":            "40 0 map[]",
		"--days 08":             "8 0 map[]",
		"--days 000":            "0 0 map[]",
		"--offset -010":         "0 -10 map[]",
		"--days 0x10":           "expected a whole decimal number",
		"--days 1,000":          "expected a whole decimal number",
		"--days 4294967296":     "out of range",
		"--tag a=1 --tag b=2":   "0 0 map[a:1 b:2]",
		"--tag a=1 --tag a=2":   `the name "a" is repeated`,
		"--prefix a":            "0 0 map[]",
		"--prefix a --prefix b": "the flag is repeated",
		"--tag a=1,a=2":         `the name "a" is repeated`,
	} {
		root := &cobra.Command{Use: "tool"}
		command := &cobra.Command{Use: "set", Run: func(*cobra.Command, []string) {}}
		days := command.Flags().Uint32("days", 0, "")
		offset := root.PersistentFlags().Int64("offset", 0, "")
		tags := command.Flags().StringToString("tag", nil, "")
		command.Flags().String("prefix", "", "")
		root.AddCommand(command)
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		root.SetArgs(strings.Fields("set " + line))
		wrapFlagValues(root)
		err := root.Execute()
		actual := fmt.Sprint(*days, *offset, *tags)
		if err == nil && actual != expected || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("%s gave %s and the error %v, expected %s", line, actual, err, expected)
		}
	}
}
