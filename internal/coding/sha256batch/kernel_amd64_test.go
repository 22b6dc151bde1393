//go:build !purego

package sha256batch

import "testing"

func TestLanePairDigestsEqualThoseOfTheStandardLibrary(t *testing.T) {
	if !hasSHAInstructions {
		t.Skip("the processor has no SHA instructions")
	}
	defer func(original bool) { hasAVX512 = original }(hasAVX512)
	hasAVX512 = false
	checkMessageSizes(t)
}
