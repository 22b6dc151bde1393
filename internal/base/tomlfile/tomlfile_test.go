package tomlfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestLoad(t *testing.T) {
	for name, test := range map[string]struct{ content, expectedError string }{
		"BOM, CRLF and upper case": {content: "\uFEFF# comment\r\nSECRET = \"hunter2\"\r\n"},
		"unknown key":              {"secret = \"hunter2\"\nsecert = 1\n", `line 2: unknown key "secert"`},
		"missing quote":            {"\nsecret = \"hunter2\n", "line 2"},
		"UTF-16":                   {"\xff\xfes\x00", "not UTF-8"},
	} {
		path := filepath.Join(t.TempDir(), "file.toml")
		if err := os.WriteFile(path, []byte(test.content), 0o600); err != nil {
			t.Fatal(err)
		}
		var target struct {
			Secret string `toml:"secret"`
		}
		err := Load(path, &target)
		if test.expectedError == "" && (err != nil || target.Secret != "hunter2") {
			t.Errorf("%s: Load returned %v and %q, expected the value", name, err, target.Secret)
		}
		if test.expectedError != "" &&
			(err == nil || !strings.Contains(err.Error(), test.expectedError) || strings.Contains(err.Error(), "hunter2")) {
			t.Errorf("%s: Load returned %v, expected %q and no secret", name, err, test.expectedError)
		}
	}
}
