// Package imports checks the direction of the dependencies that docs/architecture.md describes.
package imports

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

const modulePath = "github.com/nimbara/nimbara"

// listDependencies returns the transitive imports of each package, without those of its
// tests. Paths within the module start with a slash instead of modulePath, which
// distinguishes them from the internal packages of the standard library.
func listDependencies(t *testing.T) map[string][]string {
	t.Helper()
	output, err := exec.CommandContext(
		t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Deps " "}}`, modulePath+"/...",
	).Output()
	testcheck.RequireNoError(t, err)
	dependencies := map[string][]string{}
	for line := range strings.Lines(strings.ReplaceAll(string(output), modulePath, "")) {
		paths := strings.Fields(line)
		dependencies[paths[0]] = paths[1:]
	}
	return dependencies
}

// layerByDirectory ranks the directories of internal/. A package may depend on its own
// directory and on those of a lower layer. The shared directories may also use each other.
var layerByDirectory = map[string]int{
	"base":        0,
	"model":       sharedLayer,
	"coding":      sharedLayer,
	"auth":        sharedLayer,
	"rpc":         sharedLayer,
	"replication": 2,
	"coordinator": processLayer,
	"worker":      processLayer,
	"gateway":     processLayer,
	"node":        processLayer,
	"operator":    4,
	"lab":         5,
}

const (
	sharedLayer  = 1
	processLayer = 3
)

// getDirectory returns the directory of internal/ that contains the package at path.
func getDirectory(path string) (directory string, isInternal bool) {
	relativePath, isInternal := strings.CutPrefix(path, "/internal/")
	directory, _, _ = strings.Cut(relativePath, "/")
	return directory, isInternal
}

func isDependencyAllowed(directory, importedDirectory string) bool {
	layer := layerByDirectory[directory]
	importedLayer := layerByDirectory[importedDirectory]
	if layer == importedLayer {
		return directory == importedDirectory || layer == sharedLayer
	}
	return importedLayer < layer
}

func TestDirectoriesDependOnlyOnLowerLayers(t *testing.T) {
	seenDirectories := map[string]bool{}
	for path, imports := range listDependencies(t) {
		directory, isInternal := getDirectory(path)
		// A package of test fixtures may start a whole cluster.
		if !isInternal || strings.HasSuffix(path, "test") {
			continue
		}
		if _, found := layerByDirectory[directory]; !found {
			t.Errorf("%s is in a directory that layerByDirectory does not list", path)
			continue
		}
		seenDirectories[directory] = true
		for _, imported := range imports {
			importedDirectory, isInternal := getDirectory(imported)
			if isInternal && !isDependencyAllowed(directory, importedDirectory) {
				t.Errorf("%s depends on %s, but %s may not use %s", path, imported, directory, importedDirectory)
			}
		}
	}
	if len(seenDirectories) != len(layerByDirectory) {
		t.Errorf("found packages in %d directories, expected %d", len(seenDirectories), len(layerByDirectory))
	}
}

func TestPackagesLinkNoForbiddenCode(t *testing.T) {
	dependencies := listDependencies(t)
	for _, rule := range []struct {
		name string
		// These are regular expressions. exempt, if not empty, excludes matches of packages.
		packages, exempt, forbidden string
	}{
		{
			name:      "the product links no lab or test code",
			packages:  `^/(client|cmd/nimbara|cmd/nimbara-node)$`,
			forbidden: `^/internal/(lab/|base/testcheck$|replication/simulation$|.*test$)`,
		},
		{
			name:      "the node links no coordinator or gateway code",
			packages:  `^/cmd/nimbara-node$`,
			forbidden: `go.etcd.io/raft|cockroachdb/pebble|versitygw|aws-sdk|reedsolomon`,
		},
		{
			name:      "the client library links no server code",
			packages:  `^/client$`,
			forbidden: `go.etcd.io/raft|cockroachdb/pebble|versitygw|aws-sdk|^/internal/(replication|coordinator|worker|gateway|node|operator|lab)(/|$)`,
		},
		{
			name:      "coding and placement use no transport or storage",
			packages:  `^/internal/(coding/.*|auth/order|model/(record|placement|reputation|ranking)|coordinator/audit/schedule)$`,
			forbidden: `^google.golang.org/grpc$|^/internal/(rpc|node|replication)(/|$)`,
		},
		{
			name:      "only commands and the lab use the commands",
			packages:  `^/(client|internal/)`,
			exempt:    `^/internal/(operator/cli|lab)(/|$)`,
			forbidden: `^/internal/operator/cli(/|$)`,
		},
	} {
		t.Run(rule.name, func(t *testing.T) {
			packages, forbidden := regexp.MustCompile(rule.packages), regexp.MustCompile(rule.forbidden)
			checkedCount := 0
			for path, imports := range dependencies {
				if !packages.MatchString(path) ||
					rule.exempt != "" && regexp.MustCompile(rule.exempt).MatchString(path) {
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
