// Package release orders the versions that programs report.
package release

import (
	"fmt"
	"regexp"
	"strings"

	"golang.org/x/mod/semver"
)

var (
	versionPattern = regexp.MustCompile(`^[\w.+()-]{0,64}$`)
	// describeSuffix is what "git describe" appends to a tag. Semantic versioning would
	// read it as a pre-release, which precedes the tag.
	describeSuffix = regexp.MustCompile(`(-\d+-g[0-9a-f]+)?(-dirty)?$`)
)

// IsWellFormed reports whether version, from an untrusted node, may be stored and shown.
func IsWellFormed(version string) bool { return versionPattern.MatchString(version) }

// CheckMinimum returns an error unless minimum is empty or a release version.
func CheckMinimum(minimum string) error {
	if minimum != "" && (!IsWellFormed(minimum) || !semver.IsValid(normalizeVersion(minimum))) {
		return fmt.Errorf("version is %.80q, expected a form such as v1.4.0", minimum)
	}
	return nil
}

// IsOlder reports whether version precedes minimum. The version of an untagged build precedes
// every release, and none precedes "". Replicated commands depend on the result.
func IsOlder(version, minimum string) bool {
	return minimum != "" && semver.Compare(normalizeVersion(version), normalizeVersion(minimum)) < 0
}

func normalizeVersion(version string) string {
	if !strings.Contains(version, ".") {
		return "" // A commit hash may consist of digits.
	}
	return "v" + strings.TrimPrefix(describeSuffix.ReplaceAllString(version, ""), "v")
}
