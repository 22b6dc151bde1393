package gateway_test

import (
	"net/http"
	"testing"
)

// The JavaScript SDK adds the checksum of an empty body, with the algorithm parameter, to a URL for any body.
func testPresignedDefaultChecksumIsIgnored(t *testing.T, f *fixture) {
	const path = "/object?x-amz-checksum-crc32=AAAAAA%3D%3D"
	content := []byte("content")
	f.checkStatus(t, f.newPresignedPut(t, path, content), http.StatusBadRequest)
	f.checkStatus(t, f.newPresignedPut(t, path+"&x-amz-sdk-checksum-algorithm=CRC32", content), http.StatusOK)
}
