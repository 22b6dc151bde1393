package devcmd

import (
	"slices"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

func TestUpWarnsOfIgnoredFlagsAndTooFewNodes(t *testing.T) {
	for _, test := range []struct {
		arguments string
		nodeCount int
		expected  []string
	}{
		{"", 35, nil},
		{"--nodes 35", 35, nil},
		{"--nodes 70", 35, []string{"--nodes 70 is ignored, because the existing cluster has 35; use another --dir for a new size"}},
		{"--zones 3", 35, []string{"--zones 3 is ignored, because the existing cluster has 0; use another --dir for a new size"}},
		{"--nodes 34", 34, []string{"the cluster has 34 nodes, and uploads need 35"}},
	} {
		flags := newUpCommand(new(string)).Flags()
		if err := flags.Parse(strings.Fields(test.arguments)); err != nil {
			t.Fatal(err)
		}
		actual := listWarnings(flags, slices.Repeat([]devcluster.Process{{Role: devcluster.RoleNode}}, test.nodeCount))
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%q with %d nodes gave the warnings %q, expected %q",
				test.arguments, test.nodeCount, actual, test.expected)
		}
	}
}
