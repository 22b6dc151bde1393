package fleet

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

const maxContactLength = 254

// ValidateContact checks that contact, which may be empty, is one short line of text.
func ValidateContact(contact string) error {
	isUnprintable := func(character rune) bool { return !unicode.IsPrint(character) }
	if len(contact) > maxContactLength || !utf8.ValidString(contact) || strings.ContainsFunc(contact, isUnprintable) {
		return fmt.Errorf("contact is %.80q, expected at most %d bytes of printable text", contact, maxContactLength)
	}
	return nil
}
