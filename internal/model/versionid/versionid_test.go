package versionid

import (
	"strings"
	"testing"
)

func FuzzParseSequence(f *testing.F) {
	f.Add(uint64(0), uint64(0), Null)
	f.Add(uint64(1<<64-1), uint64(7), "+"+Format(1, 1)[1:])
	f.Fuzz(func(t *testing.T, sequence, nonce uint64, text string) {
		id := Format(sequence, nonce)
		if actual, isValid := ParseSequence(id); !isValid || actual != sequence || Validate(id) != nil {
			t.Fatalf("ID %s has sequence %d (valid: %t, %v), expected %d", id, actual, isValid, Validate(id), sequence)
		}
		parsed, isValid := ParseSequence(text)
		if isValid && !strings.EqualFold(text[:sequenceDigitCount], Format(parsed, 0)[:sequenceDigitCount]) {
			t.Fatalf("%q is parsed as sequence %d, whose IDs have another prefix", text, parsed)
		}
	})
}
