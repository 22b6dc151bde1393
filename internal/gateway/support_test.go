package gateway

import (
	"strings"
	"testing"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/backend"
)

func FuzzParseKey(f *testing.F) {
	f.Add("bucket.s3.test", "/a/b%20c")
	f.Add("localhost", "/bucket/%2F")
	f.Fuzz(func(t *testing.T, host, path string) {
		var request fasthttp.Request
		request.Header.SetHost(host)
		request.SetRequestURI(path)
		target, err := parseTarget(&request, "s3.test")
		if err == nil && target.key != "" && strings.Trim(target.key, "/") == "" {
			t.Errorf("parseTarget(%q, %q) accepted the key %q, which routes to the bucket", host, path, target.key)
		}
	})
}

// The range that is requested before the size is known must select the bytes
// that the response headers announce.
func FuzzConvertRange(f *testing.F) {
	for _, header := range []string{"bytes=0-0", "bytes=5-", "bytes=-5", "bytes=-500", "bytes=3-9223372036854775807", "bytes=9-3", "bytes=+1-2"} {
		f.Add(header, uint32(100))
	}
	f.Fuzz(func(t *testing.T, header string, objectSize uint32) {
		size := int64(objectSize)
		expectedOffset, expectedLength, _, err := backend.ParseObjectRange(size, header)
		if err != nil || size == 0 {
			return
		}
		offset, length := int64(0), size
		if byteRange := convertRange(header); byteRange != nil {
			if offset = byteRange.Offset; offset < 0 {
				offset = max(0, size+offset)
			}
			if length = size - offset; byteRange.Length > 0 {
				length = min(length, byteRange.Length)
			}
		}
		if offset != expectedOffset || length != expectedLength {
			t.Errorf("%q of %d bytes selects %d+%d, expected %d+%d",
				header, size, offset, length, expectedOffset, expectedLength)
		}
	})
}
