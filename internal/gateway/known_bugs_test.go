package gateway_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func testPresignedEmptyBodyIsEnforced(t *testing.T, f *fixture) {
	const path = "/object?x-amz-sdk-checksum-algorithm=CRC32&x-amz-checksum-crc32=AAAAAA%3D%3D"
	bug := testcheck.KnownBug{Name: "known-51", Symptom: errors.New("a body with another checksum was stored")}
	testcheck.ExpectFailure(t, bug, func() error {
		switch status, body := f.send(t, f.newPresignedPut(t, path, []byte("content"))); status {
		case http.StatusBadRequest:
			return nil
		case http.StatusOK:
			return bug.Symptom
		default:
			return fmt.Errorf("PUT returned status %d: %s", status, body)
		}
	})
}
