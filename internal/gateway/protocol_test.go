package gateway_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/gateway"
	"github.com/nimbara/nimbara/internal/gateway/gatewaytest"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// checkOnlyResponse expects one response, and then the end of the connection.
func checkOnlyResponse(t *testing.T, connection net.Conn, expectedStatus int) {
	t.Helper()
	received, err := io.ReadAll(connection)
	isExpected := bytes.HasPrefix(received, fmt.Appendf(nil, "HTTP/1.1 %d", expectedStatus)) &&
		bytes.Count(received, []byte("HTTP/1.1 ")) == 1 && !bytes.Contains(received, []byte("RequestTimeout"))
	if err != nil || !isExpected {
		t.Errorf("received %q with error %v, expected one response with status %d", received, err, expectedStatus)
	}
}

func testMalformedChunksCloseTheConnection(t *testing.T, f *fixture) {
	signature := ";chunk-signature=" + strings.Repeat("0", 64) + "\r\n"
	for prefix, encoding := range map[string]string{
		"1\r\na\r\n0\r\nx-amz-checksum-crc32:": unsignedTrailer,
		"-1" + signature:                       signedChunks,
		"7fffffffffffffff" + signature:         signedTrailer,
	} {
		request, _ := f.newChunkedPut(t, "/object", encoding, []byte("a"))
		body := []byte(prefix + strings.Repeat("A", 1<<20))
		checkOnlyResponse(t, f.sendPrefix(t, request, body, 16<<10), http.StatusBadRequest)
		f.checkAbsent(t, "object")
	}
}

func testUnreadBodyIsNotASecondRequest(t *testing.T, f *fixture) {
	const prefetchedSize = 8 << 10
	body := []byte(strings.Repeat("a", prefetchedSize) + "GET / HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n")
	request := f.newRequest(t, "UNKNOWN", "/object", nil)
	checkOnlyResponse(t, f.sendPrefix(t, request, body, len(body)), http.StatusNotImplemented)
}

// newPresignedPut signs the query of path, as the JavaScript SDK does with its headers.
func (f *fixture) newPresignedPut(t *testing.T, path string, body []byte) *http.Request {
	t.Helper()
	return f.presignPut(t, f.URL+"/"+*f.bucket+path, body)
}

func (f *fixture) presignPut(t *testing.T, target string, body []byte) *http.Request {
	t.Helper()
	unsigned, err := http.NewRequestWithContext(t.Context(), http.MethodPut, target+"&X-Amz-Expires=3600", nil)
	testcheck.RequireNoError(t, err)
	credentials := aws.Credentials{AccessKeyID: f.key.AccessKey, SecretAccessKey: f.key.SecretKey}
	signedURL, _, err := v4.NewSigner().PresignHTTP(t.Context(), credentials, unsigned, unsignedPayload,
		"s3", config.DefaultRegion, time.Now())
	testcheck.RequireNoError(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut,
		signedURL, bytes.NewReader(body))
	testcheck.RequireNoError(t, err)
	return request
}

func (f *fixture) checkStatus(t *testing.T, request *http.Request, expectedStatus int) (body string) {
	t.Helper()
	status, body := f.send(t, request)
	if status != expectedStatus {
		t.Errorf("%s %s returned status %d, expected %d: %s", request.Method, request.URL, status, expectedStatus, body)
	}
	return body
}

func testPresignedParametersActAsHeaders(t *testing.T, f *fixture) {
	f.checkStatus(t, f.newRequest(t, http.MethodDelete, "?publicAccessBlock", nil), http.StatusNoContent)
	content := []byte("content")
	for query, expectedStatus := range map[string]int{
		"x-amz-checksum-crc32=AAAAAQ%3D%3D": http.StatusBadRequest,
		"x-amz-checksum-crc32=AAAAAA%3D%3D": http.StatusBadRequest,
		"x-amz-meta-color=a%0D%0Ab":         http.StatusBadRequest,
		"x-amz-acl=public-read":             http.StatusNotImplemented,
	} {
		f.checkStatus(t, f.newPresignedPut(t, "/object?"+query, content), expectedStatus)
	}
	// The JavaScript SDK signs the checksum of the body that it was given, which is usually none.
	const sdkPath = "/sdk?x-amz-sdk-checksum-algorithm=CRC32&x-amz-checksum-crc32="
	f.checkStatus(t, f.newPresignedPut(t, sdkPath+"AAAAAQ%3D%3D", content), http.StatusBadRequest)
	f.checkStatus(t, f.newPresignedPut(t, sdkPath+"AAAAAA%3D%3D", content), http.StatusOK)
	f.checkContent(t, "sdk", s3.GetObjectInput{}, content)

	path := "/object?x-amz-meta-color=red&x-amz-acl=private&x-amz-tagging=a%3Db"
	withParameter := f.newPresignedPut(t, path, content)
	withParameter.URL.RawQuery += "&x-amz-meta-unsigned=1"
	f.checkStatus(t, withParameter, http.StatusForbidden)
	withHeader := f.newPresignedPut(t, path, content)
	withHeader.Header.Set("X-Amz-Meta-Unsigned", "1")
	f.checkStatus(t, withHeader, http.StatusForbidden)
	f.checkAbsent(t, "object")

	f.checkStatus(t, f.newPresignedPut(t, path, content), http.StatusOK)
	copyPath := "/copy?x-amz-copy-source=" + *f.bucket + "%2Fobject"
	f.checkStatus(t, f.newPresignedPut(t, copyPath, nil), http.StatusOK)
	output := f.checkContent(t, "copy", s3.GetObjectInput{}, content)
	checkEqual(t, "metadata", output.Metadata, map[string]string{"color": "red"})
	checkEqual(t, "tag count", aws.ToInt32(output.TagCount), 1)
}

func (f *fixture) sendExpectation(t *testing.T, content []byte, headers ...string) net.Conn {
	t.Helper()
	request := f.newRequest(t, http.MethodPut, "/object", nil, append(headers, "Expect", "100-continue")...)
	return f.sendPrefix(t, request, content, 0)
}

func completeExpectation(t *testing.T, connection net.Conn, content []byte) {
	t.Helper()
	checkEqual(t, "interim status", readStatus(t, connection), http.StatusContinue)
	_, err := connection.Write(content)
	testcheck.RequireNoError(t, err)
	checkEqual(t, "final status", readStatus(t, connection), http.StatusOK)
}

func testRefusalReplacesContinue(t *testing.T, f *fixture) {
	content := newContent(20 << 10)
	completeExpectation(t, f.sendExpectation(t, content, "If-None-Match", "*"), content)
	completeExpectation(t, f.sendExpectation(t, content, "If-Match", computeETag(content)), content)
	f.checkContent(t, "object", s3.GetObjectInput{}, content)

	checkOnlyResponse(t, f.sendExpectation(t, content, "If-None-Match", "*"), http.StatusPreconditionFailed)
	wrongSecret := f.withKey(client.Credentials{AccessKey: f.key.AccessKey, SecretKey: "wrong"})
	checkOnlyResponse(t, wrongSecret.sendExpectation(t, content), http.StatusForbidden)
	readOnly := f.withNewKey(t, devcluster.AccountName, admin.KeyScope{ReadOnly: true})
	checkOnlyResponse(t, readOnly.sendExpectation(t, content), http.StatusForbidden)
	withoutBucket := *f
	withoutBucket.bucket = new("absent")
	checkOnlyResponse(t, withoutBucket.sendExpectation(t, content), http.StatusNotFound)
}

func testRequestsNeverActOnAnotherTarget(t *testing.T, f *fixture) {
	f.put(t, "f", []byte("other"))
	f.put(t, "f?versionId=null", []byte("named"))
	for source, expected := range map[string]string{"/f%3FversionId%3Dnull": "named", "/f?versionId=null": "other"} {
		f.checkStatus(
			t, f.newRequest(t, http.MethodPut, "/copy", nil, "X-Amz-Copy-Source", *f.bucket+source), http.StatusOK,
		)
		f.checkContent(t, "copy", s3.GetObjectInput{}, []byte(expected))
	}
	for _, invalid := range [][2]string{
		{http.MethodGet, "/f?partNumber=4294967297"},
		{http.MethodHead, "/f?partNumber=4294967297"},
		{http.MethodPut, "/f?partNumber=4294967297&uploadId=00"},
		{http.MethodPut, "/f?partNumber=1"},
		{http.MethodPut, "/f?uploadId=00"},
	} {
		f.checkStatus(t, f.newRequest(t, invalid[0], invalid[1], nil), http.StatusBadRequest)
	}
	f.checkContent(t, "f", s3.GetObjectInput{}, []byte("other"))
}

func testResponsesHaveTheTrueKey(t *testing.T, f *fixture) {
	const key, expectedElement = "a\x03&\uFDD0", "<Key>a&#x3;&amp;&#xFDD0;</Key>"
	f.put(t, key, nil)
	f.checkStatus(t, f.newRequest(t, http.MethodPost, "/a%03%26%EF%B7%90?uploads", nil), http.StatusOK)
	for _, query := range []string{"", "?list-type=2", "?versions", "?uploads"} {
		body := f.checkStatus(t, f.newRequest(t, http.MethodGet, query, nil), http.StatusOK)
		if !strings.Contains(body, expectedElement) {
			t.Errorf("listing %q is %s, expected it to contain %s", query, body, expectedElement)
		}
	}
}

// The reader takes 32 times the rate of a 16 KiB/s link, under a thirtieth of the default timeout.
func testSlowClientsAreServed(t *testing.T, cluster *devtest.Cluster) {
	const stallTimeout, readSize = time.Second, 16 << 10
	f := newFixture(t, cluster, gatewaytest.Start(t, cluster, "https", nil))
	content := newContent(12 << 20)
	f.put(t, "object", content)
	f.Gateway = gatewaytest.Start(t, cluster, "https", func(config *gateway.Config) {
		config.StallTimeout = stallTimeout
	})

	connection := f.sendPrefix(t, f.newRequest(t, http.MethodGet, "/object", nil), nil, 0)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	testcheck.RequireNoError(t, err)
	defer response.Body.Close()
	var received bytes.Buffer
	for ticks := time.Tick(stallTimeout / 32); received.Len() < 96*readSize; <-ticks {
		_, err := io.CopyN(&received, response.Body, readSize)
		testcheck.RequireNoError(t, err)
	}
	if _, err := received.ReadFrom(response.Body); err != nil || !bytes.Equal(received.Bytes(), content) {
		t.Fatalf("received %d bytes with error %v, expected the object's %d", received.Len(), err, len(content))
	}

	time.Sleep(stallTimeout * 3 / 2) // The connection idles beyond the deadline of its last write.
	var encoded bytes.Buffer
	content = []byte("content")
	request := f.newRequest(t, http.MethodPut, "/object", content, "Expect", "100-continue")
	testcheck.RequireNoError(t, request.Write(&encoded))
	_, err = connection.Write(bytes.TrimSuffix(encoded.Bytes(), content))
	testcheck.RequireNoError(t, err)
	completeExpectation(t, connection, content)
}
