package ids

import (
	"bytes"
	"encoding"
	"strings"
	"testing"
)

func FuzzUnmarshalText(f *testing.F) {
	for _, text := range []string{"", strings.Repeat("aB", 16), strings.Repeat("0f", 32), strings.Repeat("0", 33), strings.Repeat("g", 64)} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		isHexadecimal := len(bytes.Trim(text, "0123456789abcdefABCDEF")) == 0
		for digitCount, id := range map[int]interface {
			encoding.TextMarshaler
			encoding.TextUnmarshaler
		}{64: new(NodeID), 32: new(SegmentID)} {
			err := id.UnmarshalText(text)
			if isValid := isHexadecimal && len(text) == digitCount; isValid != (err == nil) {
				t.Fatalf("%T.UnmarshalText(%q) returned %v, expected success: %t", id, text, err, isValid)
			}
			if encoded, _ := id.MarshalText(); err == nil && !bytes.EqualFold(encoded, text) {
				t.Errorf("%T %q is encoded as %q, expected the same digits", id, text, encoded)
			}
		}
	})
}
