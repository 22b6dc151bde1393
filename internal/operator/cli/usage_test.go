package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestUsageErrorsNameTheExpectedUsage(t *testing.T) {
	for line, expected := range map[string]string{
		"key create":            "Usage: tool key create ACCOUNT",
		"key create acme --jsn": `Run "tool key create --help"`,
		"key creat":             "try: create",
		"key remove":            "try: create",
		"completion bsh":        "try: bash",
	} {
		root, group := &cobra.Command{Use: "tool"}, &cobra.Command{Use: "key"}
		group.AddCommand(
			&cobra.Command{Use: "create ACCOUNT", Args: cobra.ExactArgs(1), Run: func(*cobra.Command, []string) {}},
		)
		root.AddCommand(group)
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		root.SetArgs(strings.Fields(line))
		explainUsageErrors(root)
		if err := root.Execute(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("tool %s returned %v, expected an error with %q", line, err, expected)
		}
	}
}
