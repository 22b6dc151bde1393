package client

import (
	"encoding/hex"
	"errors"
	"strings"
	"testing"
)

// FuzzDecodeUploadID covers the uploadId parameter of an S3 request, which the gateway
// passes on unchanged.
func FuzzDecodeUploadID(f *testing.F) {
	for _, uploadID := range []string{"", strings.Repeat("aB", identifierSize), strings.Repeat("0", 2*identifierSize+2), "../a"} {
		f.Add(uploadID)
	}
	f.Fuzz(func(t *testing.T, uploadID string) {
		decoded, err := decodeUploadID(uploadID)
		if err != nil {
			if !errors.Is(err, ErrUploadNotFound) {
				t.Errorf("decodeUploadID(%q) returned %v, expected %v", uploadID, err, ErrUploadNotFound)
			}
		} else if len(decoded) != identifierSize || !strings.EqualFold(hex.EncodeToString(decoded), uploadID) {
			t.Errorf("decodeUploadID(%q) returned %x, expected the same %d bytes", uploadID, decoded, identifierSize)
		}
	})
}
