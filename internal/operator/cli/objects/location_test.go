package objects

import (
	"strings"
	"testing"
	"unicode"
)

func FuzzParseRemotePath(f *testing.F) {
	for _, seed := range []string{"nimbara://bucket/a/b c%20", "nimbara://bucket", "nimbara:///key", "bucket/key", "nimbara://b/\x1b[2J\n"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, argument string) {
		if quoted := quoteIfUnprintable(argument); strings.ContainsFunc(quoted, unicode.IsControl) {
			t.Fatalf("quoted text %q contains a control character", quoted)
		}
		path, err := parseRemotePath(argument)
		if err == nil && (path.bucket == "" || (path.String() != argument && path.String() != argument+"/")) {
			t.Fatalf("%q was parsed as bucket %q and key %q", argument, path.bucket, path.key)
		}
	})
}
