// Package imports checks the direction of the dependencies that docs/architecture.md describes.
package imports

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/testcheck"
)

const modulePath = "github.com/nimbara/nimbara"

// listDependencies returns the transitive imports of each package, without those of its
// tests. Paths within the module start with a slash instead of modulePath, which
// distinguishes them from the internal packages of the standard library.
func listDependencies(t *testing.T) map[string][]string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Deps " "}}`, modulePath+"/...").Output()
	testcheck.RequireNoError(t, err)
	dependencies := map[string][]string{}
	for line := range strings.Lines(strings.ReplaceAll(string(output), modulePath, "")) {
		paths := strings.Fields(line)
		dependencies[paths[0]] = paths[1:]
	}
	return dependencies
}

func TestPackagesDependOnlyOnLowerLayers(t *testing.T) {
	dependencies := listDependencies(t)
	for _, rule := range []struct {
		name string
		// These are regular expressions. exempt, if not empty, excludes matches of packages.
		packages, exempt, forbidden string
	}{
		{
			name:      "the product links no lab or test code",
			packages:  `^/(client|cmd/nimbara|cmd/nimbara-node)$`,
			forbidden: `^/internal/(lab/|testcheck$|replication/simulation$|.*test$)`,
		},
		{
			name:      "the node links no coordinator or gateway code",
			packages:  `^/cmd/nimbara-node$`,
			forbidden: `go.etcd.io/raft|cockroachdb/pebble|versitygw|aws-sdk|reedsolomon`,
		},
		{
			name:      "the client library links no server code",
			packages:  `^/client$`,
			forbidden: `go.etcd.io/raft|cockroachdb/pebble|versitygw|aws-sdk|^/internal/(piecestore|memorylimit)$`,
		},
		{
			name:      "coding and placement use no transport or storage",
			packages:  `^/internal/(erasure|merkle|sha256batch|segment|order|bloom|record|placement|reputation|audit/schedule|repair/ranking)$`,
			forbidden: `^google.golang.org/grpc$|^/internal/(piecerpc|piecestore|kv|replication)$`,
		},
		{
			name:      "only commands and the lab use the commands",
			packages:  `^/(client|internal/)`,
			exempt:    `^/internal/(cli|lab)(/|$)`,
			forbidden: `^/internal/cli(/|$)`,
		},
	} {
		t.Run(rule.name, func(t *testing.T) {
			packages, forbidden := regexp.MustCompile(rule.packages), regexp.MustCompile(rule.forbidden)
			checkedCount := 0
			for path, imports := range dependencies {
				if !packages.MatchString(path) || rule.exempt != "" && regexp.MustCompile(rule.exempt).MatchString(path) {
					continue
				}
				checkedCount += len(imports)
				for _, imported := range imports {
					if forbidden.MatchString(imported) {
						t.Errorf("%s depends on %s", path, imported)
					}
				}
			}
			if checkedCount == 0 {
				t.Errorf("no package with imports matches %s, expected at least one", rule.packages)
			}
		})
	}
}
