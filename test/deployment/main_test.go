// Package deployment tests what an operator installs: bundles, rules, units and their documentation.
package deployment

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

const repositoryRoot = "../.."

func TestMain(m *testing.M) { devtest.RunMain(m) }

func readRepositoryFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(repositoryRoot, path))
	testcheck.RequireNoError(t, err)
	return string(content)
}

// listMatches returns the sorted, distinct values of the first group of pattern. It
// ends the test if there is none.
func listMatches(t *testing.T, pattern, text string) []string {
	t.Helper()
	var values []string
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		values = append(values, match[1])
	}
	if len(values) == 0 {
		t.Fatalf("pattern %q has no match", pattern)
	}
	slices.Sort(values)
	return slices.Compact(values)
}
