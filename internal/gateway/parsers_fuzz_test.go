package gateway

import (
	"bufio"
	"net/http"
	"strings"
	"testing"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/backend"

	"github.com/nimbara/nimbara/client"
)

// FuzzRequestHeaders runs the parsers that read a request's target and headers.
func FuzzRequestHeaders(f *testing.F) {
	f.Add(
		"PUT /bucket/key?partNumber=1&uploadId=a HTTP/1.1\r\nHost: a\r\nContent-Encoding: gzip, aws-chunked\r\nX-Amz-Tagging: a=b&c=%20\r\nIf-Match: \"a\", *\r\n\r\n",
	)
	f.Add(
		"PUT /key HTTP/1.1\r\nHost: bucket.s3.test\r\nX-Amz-Copy-Source: /bucket/a%2Fb?versionId=null\r\nX-Amz-Acl: private\r\n\r\n",
	)
	f.Fuzz(func(t *testing.T, wire string) {
		current := &request{http: &fasthttp.RequestCtx{}}
		if current.http.Request.Header.Read(bufio.NewReader(strings.NewReader(wire))) != nil {
			return
		}
		target, _ := parseTarget(&current.http.Request, "s3.test")
		parsed, err := parseRoute(&current.http.Request, target)
		if method := string(current.http.Method()); err == nil && parsed.hasObjectData() && method != http.MethodPut {
			t.Errorf("the body of a %s is exempt from the document limit, expected only that of a PUT", method)
		}
		_ = checkHeaders(current.http.Request.Header.All())
		_ = moveParametersToHeaders(&current.http.Request)
		_, _ = current.getWriteConditions()
		current.hideCopySource()
		_, _ = current.parseCopySource()
		_, _, _ = backend.ParseCopySourceRange(100, current.getHeader("X-Amz-Copy-Source-Range"))
		containsETag(current.getHeader("If-Match"), "a")
		attributes, _ := parseAttributes(&current.http.Request.Header)
		if encoding := attributes.ContentHeaders["Content-Encoding"]; removeTransferEncoding(encoding) != encoding {
			t.Errorf("the stored Content-Encoding is %q, expected no transfer encoding", encoding)
		}
	})
}

// FuzzCombineChecksums covers checksums that a customer has stored through the Go client,
// which the gateway has never verified.
func FuzzCombineChecksums(f *testing.F) {
	f.Add("CRC32", false, "AAAAAA==", "AAAAAQ==", uint32(5<<20))
	f.Add("CRC64NVME", false, "AA==", "", uint32(1))
	f.Add("SHA256", true, "AA==", "!", uint32(0))
	f.Fuzz(func(t *testing.T, algorithm string, isComposite bool, first, second string, size uint32) {
		scheme := client.Checksum{Algorithm: algorithm}
		if isComposite {
			scheme.Type = compositeChecksum
		}
		combined, err := combineChecksums(scheme, []client.Part{
			{Checksum: client.Checksum{Algorithm: algorithm, Value: first}},
			{Checksum: client.Checksum{Algorithm: algorithm, Value: second}, Size: int64(size)},
		})
		if err == nil && isComposite && !strings.HasSuffix(combined.Value, "-2") {
			t.Errorf("the composite checksum is %q, expected the suffix -2", combined.Value)
		}
	})
}

func FuzzParseVersioningDocument(f *testing.F) {
	f.Add([]byte("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"))
	f.Add([]byte("<V><MfaDelete>Disabled</MfaDelete><Status>Suspended</Status><Other/></V>"))
	f.Fuzz(func(t *testing.T, body []byte) {
		versioning, err := parseVersioningDocument(body)
		if isValid := versioning == "Enabled" || versioning == "Suspended"; isValid != (err == nil) {
			t.Fatalf("%q is parsed as %q with error %v", body, versioning, err)
		}
	})
}
