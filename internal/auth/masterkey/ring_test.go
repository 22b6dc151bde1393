package masterkey

import (
	"strings"
	"testing"
)

func TestMissingGenerationHasAKeyThatNoOtherRingHas(t *testing.T) {
	first := DeriveSubkeys(NewFixedRing([32]byte{}), Tickets)
	second := DeriveSubkeys(NewFixedRing([32]byte{}), Tickets)
	if first.GetValue(0) != second.GetValue(0) || first.GetValue(7) == second.GetValue(7) {
		t.Error("two rings differ in generation 0 or agree in generation 7, expected the reverse")
	}
}

func FuzzParseKeys(f *testing.F) {
	line := strings.Repeat("ab", 32) + "\n"
	f.Add(line + line)
	f.Add(line + "\n" + line)
	f.Add(strings.Repeat(line, 300))
	f.Fuzz(func(t *testing.T, text string) {
		keys, err := ParseKeys(text)
		if expected := len(strings.Fields(text)); err == nil && int(keys.GetNewestGeneration())+1 != expected {
			t.Errorf("the newest generation is %d, expected %d keys", keys.GetNewestGeneration(), expected)
		}
	})
}
