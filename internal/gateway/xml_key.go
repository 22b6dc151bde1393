package gateway

import (
	"bytes"
	"fmt"
	"strings"
)

// A key can contain characters that XML 1.0 excludes, which encoding/xml replaces with
// U+FFFD. S3 writes a character reference instead, so that a client gets the true key or a
// syntax error, but never another key.

// referenceMarker is a Unicode noncharacter that represents "&" until the document is encoded.
const referenceMarker = '\uFDD0'

func needsReference(character rune) bool {
	switch character {
	case '\t', '\n', '\r':
		return false
	case referenceMarker, '\uFFFE', '\uFFFF':
		return true
	default:
		return character < ' '
	}
}

// keyEscaper escapes the keys of one response.
type keyEscaper struct{ hasReferences bool }

// escapeKey returns the form of key to pass to the XML encoder.
func (escaper *keyEscaper) escapeKey(key string) string {
	if !strings.ContainsFunc(key, needsReference) {
		return key
	}
	escaper.hasReferences = true
	var escaped strings.Builder
	for _, character := range key {
		if needsReference(character) {
			fmt.Fprintf(&escaped, "%c#x%X;", referenceMarker, character)
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}

// completeReferences returns the final form of an encoded document with escaped keys.
func completeReferences(document []byte) []byte {
	return bytes.ReplaceAll(document, []byte(string(referenceMarker)), []byte("&"))
}
