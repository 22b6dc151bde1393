package cli

import (
	"encoding/json"
	"strconv"
	"strings"
	"testing"
	"unicode"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestOutputEscapesEveryControlCharacter(t *testing.T) {
	t.Cleanup(func() { isLogJSON = false })
	for _, key := range []string{"a\x7fb\x7f", "a b\x7f", "\u0085", "é\u009b[2J", "\n\x1b"} {
		var text, logged, document strings.Builder
		isLogJSON = false
		NewFormattedLogger(&text).Info("request", "key", key, "status", 200)
		isLogJSON = true
		NewFormattedLogger(&logged).Info("request", "key", key)
		testcheck.RequireNoError(t, WriteJSON(&document, map[string]string{"key": key}))

		if expected := " key=" + strconv.Quote(key) + " status=200\n"; !strings.HasSuffix(text.String(), expected) {
			t.Errorf("the line is %q, expected the suffix %q", text.String(), expected)
		}
		for _, output := range []string{logged.String(), document.String()} {
			var decoded struct{ Key string }
			testcheck.RequireNoError(t, json.Unmarshal([]byte(output), &decoded))
			if decoded.Key != key || strings.ContainsFunc(strings.ReplaceAll(output, "\n", ""), unicode.IsControl) {
				t.Errorf("the output is %q, expected the key %q with escapes", output, key)
			}
		}
	}
}
