package gateway_test

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/gateway/gatewaytest"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

const (
	payloadHeader   = "X-Amz-Content-Sha256"
	unsignedPayload = "UNSIGNED-PAYLOAD"
	unsignedTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
	signedChunks    = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	signedTrailer   = signedChunks + "-TRAILER"
	chunkSize       = 64 << 10
)

// newRequest returns a signed request for a path in the bucket. headers
// alternates names and values.
func (f *fixture) newRequest(t *testing.T, method, path string, body []byte, headers ...string) *http.Request {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, f.URL+"/"+*f.bucket+path, nil)
	testcheck.RequireNoError(t, err)
	for header := range slices.Chunk(headers, 2) {
		request.Header.Add(header[0], header[1])
	}
	request.Header.Set(payloadHeader, cmp.Or(request.Header.Get(payloadHeader), unsignedPayload))
	testcheck.RequireNoError(
		t,
		v4.NewSigner().SignHTTP(
			t.Context(),
			aws.Credentials{AccessKeyID: f.key.AccessKey, SecretAccessKey: f.key.SecretKey},
			request,
			request.Header.Get(payloadHeader),
			"s3",
			config.DefaultRegion,
			time.Now(),
			func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true },
		),
	)
	setBody(request, body)
	return request
}

func setBody(request *http.Request, body []byte) {
	if request.ContentLength = int64(len(body)); len(body) > 0 {
		request.Body = io.NopCloser(bytes.NewReader(body))
	}
}

func (f *fixture) send(t *testing.T, request *http.Request) (status int, body string) {
	t.Helper()
	response, err := f.HTTP.Do(request)
	testcheck.RequireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	testcheck.RequireNoError(t, err)
	return response.StatusCode, string(content)
}

func computeSHA256(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

func computeHMAC(key []byte, message string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(message))
	return mac.Sum(nil)
}

// newChunkedPut returns a PUT of content in an aws-chunked encoding, and its body.
func (f *fixture) newChunkedPut(t *testing.T, path, encoding string, content []byte) (*http.Request, []byte) {
	headers := []string{
		payloadHeader,
		encoding,
		"Content-Encoding",
		"aws-chunked",
		"X-Amz-Decoded-Content-Length",
		strconv.Itoa(len(content)),
	}
	if encoding != signedChunks {
		headers = append(headers, "X-Amz-Trailer", "x-amz-checksum-crc32")
	}
	request := f.newRequest(t, http.MethodPut, path, nil, headers...)

	timestamp := request.Header.Get("X-Amz-Date")
	scope := []string{timestamp[:8], config.DefaultRegion, "s3", "aws4_request"}
	signingKey := []byte("AWS4" + f.key.SecretKey)
	for _, element := range scope {
		signingKey = computeHMAC(signingKey, element)
	}
	_, signature, _ := strings.Cut(request.Header.Get("Authorization"), "Signature=")
	signNext := func(kind string, digests ...string) string {
		lines := append(
			[]string{"AWS4-HMAC-SHA256-" + kind, timestamp, strings.Join(scope, "/"), signature},
			digests...)
		signature = hex.EncodeToString(computeHMAC(signingKey, strings.Join(lines, "\n")))
		return signature
	}

	var body bytes.Buffer
	for _, chunk := range append(slices.Collect(slices.Chunk(content, chunkSize)), nil) {
		fmt.Fprintf(&body, "%x", len(chunk))
		if encoding != unsignedTrailer {
			body.WriteString(";chunk-signature=" + signNext("PAYLOAD", computeSHA256(nil), computeSHA256(chunk)))
		}
		if body.WriteString("\r\n"); len(chunk) > 0 {
			fmt.Fprintf(&body, "%s\r\n", chunk)
		}
	}
	trailer := "x-amz-checksum-crc32:" + computeCRC32(content)
	if encoding != signedChunks {
		body.WriteString(trailer + "\r\n")
	}
	if encoding == signedTrailer {
		body.WriteString("x-amz-trailer-signature:" + signNext("TRAILER", computeSHA256([]byte(trailer+"\n"))) + "\r\n")
	}
	body.WriteString("\r\n")
	return request, body.Bytes()
}

// putEncoder returns a PUT whose headers describe content, and its body.
type putEncoder func(path string, content []byte) (*http.Request, []byte)

func (f *fixture) listPutEncoders(t *testing.T) map[string]putEncoder {
	encoders := map[string]putEncoder{}
	for header, compute := range map[string]func([]byte) string{payloadHeader: computeSHA256, "Content-MD5": computeMD5, "X-Amz-Checksum-Crc32": computeCRC32} {
		encoders[header] = func(path string, content []byte) (*http.Request, []byte) {
			return f.newRequest(t, http.MethodPut, path, nil, header, compute(content)), bytes.Clone(content)
		}
	}
	for _, encoding := range []string{unsignedTrailer, signedChunks, signedTrailer} {
		encoders[encoding] = func(path string, content []byte) (*http.Request, []byte) {
			return f.newChunkedPut(t, path, encoding, content)
		}
	}
	return encoders
}

func (f *fixture) checkRejected(t *testing.T, description, key string, status int) {
	t.Helper()
	if status/100 != 4 {
		t.Errorf("%s: status is %d, expected 4xx", description, status)
	}
	f.checkAbsent(t, key)
}

func testDamagedBodyStoresNoObject(t *testing.T, f *fixture) {
	for name, encode := range f.listPutEncoders(t) {
		// At a multiple of the segment size, the last read fills its buffer exactly.
		for _, size := range []int{1000, 2 * testSegmentSize} {
			key, content := fmt.Sprintf("%s-%d", name, size), newContent(size)
			request, body := encode("/"+key, content)
			body[bytes.LastIndex(body, content[size-16:])] ^= 1
			setBody(request, body)
			status, _ := f.send(t, request)
			f.checkRejected(t, key, key, status)

			request, body = encode("/"+key, content)
			setBody(request, body)
			if status, response := f.send(t, request); status != http.StatusOK {
				t.Fatalf("%s: an intact body gave status %d: %s", key, status, response)
			}
			output := f.checkContent(t, key, s3.GetObjectInput{}, content)
			checkEqual(t, key+" ETag", aws.ToString(output.ETag), computeETag(content))
			checkEqual(t, key+" Content-Encoding", aws.ToString(output.ContentEncoding), "")
		}
	}
}

type halfClosable interface {
	net.Conn
	CloseWrite() error
}

// sendPrefix sends the headers of request and the first sentSize bytes of body.
func (f *fixture) sendPrefix(t *testing.T, request *http.Request, body []byte, sentSize int) halfClosable {
	t.Helper()
	connection := f.dialGateway(t)
	var encoded bytes.Buffer
	setBody(request, body)
	testcheck.RequireNoError(t, request.Write(&encoded))
	_, err := connection.Write(encoded.Bytes()[:encoded.Len()-len(body)+sentSize])
	testcheck.RequireNoError(t, err)
	return connection
}

func (f *fixture) dialGateway(t *testing.T) halfClosable {
	t.Helper()
	connection, err := net.Dial("tcp", f.Address)
	testcheck.RequireNoError(t, err)
	if strings.HasPrefix(f.URL, "https:") {
		settings := f.HTTP.Transport.(*http.Transport).TLSClientConfig.Clone()
		settings.ServerName = gatewaytest.Domain
		connection = tls.Client(connection, settings)
	}
	t.Cleanup(func() { _ = connection.Close() })
	testcheck.RequireNoError(t, connection.SetDeadline(time.Now().Add(devtest.WaitTimeout)))
	return connection.(halfClosable)
}

func readStatus(t *testing.T, connection net.Conn) int {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	testcheck.RequireNoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func testTruncatedBodyStoresNoObject(t *testing.T, f *fixture) {
	content, encoders := newContent(2*chunkSize), f.listPutEncoders(t)
	encoders[unsignedPayload] = func(path string, content []byte) (*http.Request, []byte) {
		return f.newRequest(t, http.MethodPut, path, nil), content
	}
	for name, encode := range encoders {
		_, body := encode("/object", content)
		dataEnd := bytes.LastIndex(body, content[len(content)-16:]) + 16
		// The sizes beyond dataEnd deliver all data without its final signature or checksum.
		for _, sentSize := range []int{100, chunkSize, dataEnd - 1, dataEnd, dataEnd + 2, dataEnd + 5, len(body) - 10} {
			if sentSize >= len(body) {
				continue
			}
			request, body := encode("/object", content)
			connection := f.sendPrefix(t, request, body, sentSize)
			testcheck.RequireNoError(t, connection.CloseWrite())
			f.checkRejected(
				t,
				fmt.Sprintf("%s closed after %d of %d bytes", name, sentSize, len(body)),
				"object",
				readStatus(t, connection),
			)

			if len(body) > len(content) {
				request, body = encode("/object", content)
				setBody(request, body[:sentSize])
				status, _ := f.send(t, request)
				f.checkRejected(
					t, fmt.Sprintf("%s with Content-Length %d of %d", name, sentSize, len(body)), "object", status,
				)
			}
		}
	}
}

func testBatchDeleteVerifiesEitherChecksum(t *testing.T, f *fixture) {
	for header, compute := range map[string]func([]byte) string{"Content-MD5": computeMD5, "X-Amz-Checksum-Crc32": computeCRC32} {
		for quiet, expectedDeletedCount := range map[bool]int{false: 2, true: 0} {
			f.put(t, "object", []byte("content"))
			document := fmt.Appendf(
				nil,
				"<Delete><Quiet>%t</Quiet><Object><Key>object</Key></Object><Object><Key>absent</Key></Object></Delete>",
				quiet,
			)
			status, _ := f.send(
				t, f.newRequest(t, http.MethodPost, "?delete", document, header, compute([]byte("other"))),
			)
			checkEqual(t, "status with a wrong "+header, status, http.StatusBadRequest)
			f.checkContent(t, "object", s3.GetObjectInput{}, []byte("content"))

			status, response := f.send(
				t, f.newRequest(t, http.MethodPost, "?delete", document, header, compute(document)),
			)
			checkEqual(t, "status with "+header, status, http.StatusOK)
			checkEqual(t, "reported deletions", strings.Count(response, "<Deleted>"), expectedDeletedCount)
			f.checkAbsent(t, "object")
		}
	}
}
