// Package versionid defines the IDs by which customers name the versions of a key.
//
// The versions of a key are ordered by their sequence numbers. An ID contains that number, so it locates its row
// without an index, and remains a position in a listing after its version is deleted.
package versionid

import (
	"fmt"
	"regexp"
	"strconv"

	"github.com/nimbara/nimbara/internal/model/rpcerror"
)

// Null is the ID of the version that was written while versioning was not enabled. A key has at most one.
const Null = "null"

// sequenceDigitCount is half of the length of an ID.
const sequenceDigitCount = 16

// pattern is wider than the results of Format, because IDs are opaque to clients.
var pattern = regexp.MustCompile(`^[0-9A-Za-z]{16,64}$`)

// Format returns an ID. nonce distinguishes versions that get one sequence number, as they can around a restore.
func Format(sequence, nonce uint64) string { return fmt.Sprintf("%016x%016x", sequence, nonce) }

// ParseSequence returns the sequence number in a result of Format.
func ParseSequence(id string) (sequence uint64, isValid bool) {
	if len(id) != 2*sequenceDigitCount {
		return 0, false
	}
	sequence, err := strconv.ParseUint(id[:sequenceDigitCount], 16, 64)
	return sequence, err == nil
}

// Validate returns rpcerror.ErrInvalidArgument unless id is empty, Null, or has the form of an ID.
func Validate(id string) error {
	if id == "" || id == Null || pattern.MatchString(id) {
		return nil
	}
	return fmt.Errorf("version ID is %.80q, expected %q or 16 to 64 letters and digits: %w",
		id, Null, rpcerror.ErrInvalidArgument)
}
