package gateway_test

import (
	"errors"
	"net/http"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// The JavaScript SDK adds the checksum of an empty body, with the algorithm parameter, to a URL for any body.
func testPresignedDefaultChecksumIsIgnored(t *testing.T, f *fixture) {
	const path = "/object?x-amz-checksum-crc32=AAAAAA%3D%3D"
	content := []byte("content")
	f.checkStatus(t, f.newPresignedPut(t, path, content), http.StatusBadRequest)
	bug := testcheck.KnownBug{Name: "known-51", ExpectedError: errors.New("a URL with the checksum of an empty body accepts another")}
	testcheck.ExpectFailure(t, bug, func() error {
		if status, _ := f.send(t, f.newPresignedPut(t, path+"&x-amz-sdk-checksum-algorithm=CRC32", content)); status == http.StatusOK {
			return bug.ExpectedError
		}
		return nil
	})
}
