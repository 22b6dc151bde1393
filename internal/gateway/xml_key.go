package gateway

import (
	"bytes"
	"fmt"
	"regexp"
	"strconv"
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

var (
	// referencePattern also matches a CDATA section, in which the form of a reference is plain text.
	referencePattern = regexp.MustCompile(`&#x[[:xdigit:]]+;|&#[0-9]+;|(?s:<!\[CDATA\[.*?(?:\]\]>|$))`)
	hiddenPattern    = regexp.MustCompile(`\x{FDD0}#x[[:xdigit:]]{1,6};`)
)

// hideReferences gives the characters that encoding/xml would refuse in a request's document the
// form of escapeKey. resolveReferences restores them in a decoded key.
func hideReferences(document []byte) []byte {
	var escaper keyEscaper
	escaped := escaper.escapeKey(string(document))
	return []byte(referencePattern.ReplaceAllStringFunc(escaped, func(match string) string {
		reference, isReference := strings.CutPrefix(match, "&")
		if !isReference || !needsReference(parseReference(reference)) {
			return match
		}
		return escaper.escapeKey(string(parseReference(reference)))
	}))
}

func resolveReferences(key string) string {
	return hiddenPattern.ReplaceAllStringFunc(key, func(match string) string {
		return string(parseReference(strings.TrimPrefix(match, string(referenceMarker))))
	})
}

// parseReference decodes "#xHEXADECIMAL;" or "#DECIMAL;", which a pattern has matched.
func parseReference(reference string) rune {
	digits, isHexadecimal := strings.CutPrefix(strings.Trim(reference, "#;"), "x")
	base := 10
	if isHexadecimal {
		base = 16
	}
	character, _ := strconv.ParseInt(digits, base, 32)
	return rune(character)
}
