package release

import "testing"

func TestVersionsAreOrderedByRelease(t *testing.T) {
	for _, test := range []struct {
		version, minimum string
		expected         bool
	}{
		{"v1.9.0", "v1.10.0", true},
		{"v1.10.0", "1.10", false},
		{"v1.10.0-rc.1", "v1.10.0", true},
		{"v1.10.0-4-gabc1234-dirty", "v1.10.0", false},
		{"v0.4.0+01234567-dirty", "v0.4.0", false},
		{"v0.4.0+01234567", "v0.4.1", true},
		{"(devel)", "v0.1.0", true},
		{"1234567", "v0.1.0", true},
		{"", "v0.1.0", true},
		{"(devel)", "", false},
	} {
		if actual := IsOlder(test.version, test.minimum); actual != test.expected {
			t.Errorf("IsOlder(%q, %q) is %t, expected %t", test.version, test.minimum, actual, test.expected)
		}
	}
}

func FuzzAcceptedMinimumExcludesUntaggedBuilds(f *testing.F) {
	f.Add("v1.2.3")
	f.Add("-dirty")
	f.Fuzz(func(t *testing.T, minimum string) {
		if minimum != "" && CheckMinimum(minimum) == nil && (IsOlder(minimum, minimum) || !IsOlder("", minimum)) {
			t.Fatalf("minimum %q is accepted, expected it to admit itself and exclude an untagged build", minimum)
		}
	})
}
