package cli

import (
	"bytes"
	"fmt"
	"io"
	"regexp"
	"strconv"
)

const deleteCharacter = 0x7f

var (
	// unescapedJSON matches the control characters that the JSON encoders take for printable: DEL and the C1 range.
	unescapedJSON = regexp.MustCompile(`[\x7f-\x9f]`)
	// unquotedValue matches a value of slog's text handler with a DEL. That handler quotes every other control character.
	unquotedValue = regexp.MustCompile(`[^ =\n]*\x7f[^ =\n]*`)
)

// escapingWriter escapes the control characters that an encoder has left. Each write must be a whole record.
type escapingWriter struct {
	output io.Writer
	isJSON bool
}

func (writer escapingWriter) Write(record []byte) (int, error) {
	const firstByteOfC1 = 0xc2
	escaped := record
	switch hasDelete := bytes.IndexByte(record, deleteCharacter) >= 0; {
	case writer.isJSON && (hasDelete || bytes.IndexByte(record, firstByteOfC1) >= 0):
		escaped = unescapedJSON.ReplaceAllFunc(record, func(character []byte) []byte {
			return fmt.Appendf(nil, `\u%04x`, bytes.Runes(character)[0])
		})
	case hasDelete:
		escaped = unquotedValue.ReplaceAllFunc(record, func(value []byte) []byte { return strconv.AppendQuote(nil, string(value)) })
	}
	if _, err := writer.output.Write(escaped); err != nil {
		return 0, err
	}
	return len(record), nil
}
