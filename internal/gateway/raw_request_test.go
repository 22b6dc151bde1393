package gateway_test

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha1" //nolint:gosec // Signature version 2 is defined as HMAC-SHA1.
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/gateway/gatewaytest"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// sendEdited sends request with the first occurrence of original in its encoding replaced.
func (f *fixture) sendEdited(t *testing.T, request *http.Request, original, replacement string) (status int) {
	t.Helper()
	var encoded strings.Builder
	testcheck.RequireNoError(t, request.Write(&encoded))
	if !strings.Contains(encoded.String(), original) {
		t.Fatalf("request is %q, expected it to contain %q", encoded.String(), original)
	}
	connection := f.dialGateway(t)
	_, err := io.WriteString(connection, strings.Replace(encoded.String(), original, replacement, 1))
	testcheck.RequireNoError(t, err)
	return readStatus(t, connection)
}

func checkRefusal(t *testing.T, description string, status int) {
	t.Helper()
	if status/100 != 4 && status != http.StatusNotImplemented {
		t.Errorf("%s returned status %d, expected a refusal", description, status)
	}
}

// writeCase is a valid write. headers alternates names and values.
type writeCase struct {
	method, path, body string
	headers            []string
}

// prepareWrites stores "source", "object" and an upload of it, and returns every write that changes them.
func (f *fixture) prepareWrites(t *testing.T) (writes map[string]writeCase, describeState func() string) {
	f.put(t, "source", []byte("source"))
	f.checkStatus(t, f.newRequest(t, http.MethodPut, "/object", []byte("old"), "X-Amz-Tagging", "a=b"), http.StatusOK)
	upload, err := f.s3.CreateMultipartUpload(t.Context(),
		&s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("object")})
	testcheck.RequireNoError(t, err)
	uploadPath := "/object?uploadId=" + *upload.UploadId
	f.checkStatus(t, f.newRequest(t, http.MethodPut, uploadPath+"&partNumber=1", []byte("part")), http.StatusOK)

	source := []string{"X-Amz-Copy-Source", *f.bucket + "/source"}
	deletion := "<Delete><Object><Key>object</Key></Object></Delete>"
	completion := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + computeETag([]byte("part")) +
		"</ETag></Part></CompleteMultipartUpload>"
	writes = map[string]writeCase{
		"PutObject":      {http.MethodPut, "/object?", "new", nil},
		"CopyObject":     {http.MethodPut, "/object?", "", source},
		"DeleteObject":   {http.MethodDelete, "/object?", "", nil},
		"DeleteObjects":  {http.MethodPost, "?delete", deletion, []string{"Content-Md5", computeMD5([]byte(deletion))}},
		"PutTagging":     {http.MethodPut, "/object?tagging", "<Tagging><TagSet/></Tagging>", nil},
		"DeleteTagging":  {http.MethodDelete, "/object?tagging", "", nil},
		"CreateUpload":   {http.MethodPost, "/object?uploads", "", nil},
		"UploadPart":     {http.MethodPut, uploadPath + "&partNumber=1", "new", nil},
		"UploadPartCopy": {http.MethodPut, uploadPath + "&partNumber=1", "", source},
		"CompleteUpload": {http.MethodPost, uploadPath, completion, nil},
		"AbortUpload":    {http.MethodDelete, uploadPath, "", nil},
	}
	return writes, func() string {
		var state strings.Builder
		for _, path := range []string{"", "?uploads", "/object?tagging", uploadPath} {
			state.WriteString(f.checkStatus(t, f.newRequest(t, http.MethodGet, path, nil), http.StatusOK))
		}
		return state.String()
	}
}

func testAmbiguousWritesChangeNothing(t *testing.T, f *fixture) {
	const pastDate, futureDate = "Wed, 1 Jan 2020 00:00:00 GMT", "Fri, 01 Jan 2100 00:00:00 GMT"
	etag := computeETag([]byte("old"))
	additions := [][]string{
		{"If-Match", `""`},
		{"If-Match", `"other"`},
		{"If-Match", etag, "If-Match", `"other"`},
		{"If-None-Match", "*"},
		{"If-None-Match", `""`},
		{"If-Unmodified-Since", pastDate},
		{"If-Modified-Since", futureDate},
		{"X-Amz-If-Match-Last-Modified-Time", futureDate},
		{"X-Amz-If-Match-Initiated-Time", futureDate},
		{"X-Amz-If-Match-Size", "three"},
		{"X-Amz-Copy-Source-If-Match", `""`},
		{"X-Amz-Copy-Source-If-Unmodified-Since", pastDate},
		{"X-Amz-Copy-Source-If-Unmodified-Since", "yesterday"},
		{"X-Amz-Copy-Source-If-Modified-Since", futureDate},
		{"X-Amz-Copy-Source-Range", "0-1"},
		{"X-Amz-Copy-Source", *f.bucket + "/source", "X-Amz-Copy-Source", *f.bucket + "/other"},
		{"X-Amz-Checksum-Crc32", "AAAAAQ=="},
		{"X-Amz-Trailer", "x-amz-checksum-crc32"},
		{"X-Amz-Mp-Object-Size", "4", "X-Amz-Mp-Object-Size", "5"},
		{"Content-Range", "bytes 3-5/6"},
		{"X-Amz-Server-Side-Encryption-Customer-Key", "", "X-Amz-Server-Side-Encryption-Customer-Algorithm", "AES256"},
		{"X-Amz-Object-Lock-Mode", "", "X-Amz-Object-Lock-Retain-Until-Date", "2100-01-01T00:00:00Z"},
	}
	for _, name := range []string{
		"If-Match", "If-None-Match", "If-Unmodified-Since", "X-Amz-If-Match-Size", "X-Amz-Copy-Source",
		"X-Amz-Copy-Source-Range", "X-Amz-Copy-Source-If-Match", "X-Amz-Metadata-Directive", "X-Amz-Tagging-Directive",
		"X-Amz-Expected-Bucket-Owner", "X-Amz-Mp-Object-Size", "X-Amz-Checksum-Crc32", "Content-Md5",
		"X-Amz-Write-Offset-Bytes",
	} {
		additions = append(additions, []string{name, ""})
	}
	writes, describeState := f.prepareWrites(t)
	expectedState := describeState()
	for name, write := range writes {
		send := func(query string, headers []string) {
			status, _ := f.send(t, f.newRequest(t, write.method, write.path+query, []byte(write.body),
				slices.Concat(write.headers, headers)...))
			checkRefusal(t, fmt.Sprintf("%s with %q and %q", name, query, headers), status)
		}
		for _, headers := range additions {
			send("", headers)
		}
		for _, query := range []string{
			"&versionId=", "&versionId=abc", "&versionId=null&versionId=zz", "&x-id=RenameObject", "&tagging&uploadId=",
		} {
			send(query, nil)
		}
		if state := describeState(); state != expectedState {
			t.Fatalf("the state after %s is %s, expected %s", name, state, expectedState)
		}
	}
	// Each write is valid without an addition.
	for name := range writes {
		f := f.withNewBucket(t)
		writes, _ := f.prepareWrites(t)
		write := writes[name]
		status, body := f.send(t, f.newRequest(t, write.method, write.path, []byte(write.body), write.headers...))
		if status/100 != 2 {
			t.Errorf("%s returned status %d, expected success: %s", name, status, body)
		}
	}
}

func (f *fixture) newBatchDelete(t *testing.T, entries string) *http.Request {
	document := []byte("<Delete>" + entries + "</Delete>")
	return f.newRequest(t, http.MethodPost, "?delete", document, "Content-Md5", computeMD5(document))
}

func testBatchDeleteRefusesAmbiguousConditions(t *testing.T, f *fixture) {
	content := []byte("content")
	f.put(t, "object", content)
	for _, condition := range []string{
		"<ETag/>", `<ETag>""</ETag>`, "<ETag>other</ETag><ETag>*</ETag>", "<Etag>other</Etag>",
		"<LastModifiedTime>Wed, 01 Jan 2020 00:00:00 GMT</LastModifiedTime>", "<VersionId>other</VersionId>",
		"<VersionId/><VersionId>other</VersionId>", "<Size/>", "<Size>-7</Size>", "<Size>7</Size><Size>8</Size>",
		"<LastModifiedTime>today</LastModifiedTime>",
	} {
		body := f.checkStatus(t, f.newBatchDelete(t, "<Object><Key>object</Key>"+condition+"</Object>"), http.StatusOK)
		checkEqual(t, "error count for "+condition, strings.Count(body, "<Error>"), 1)
		f.checkContent(t, "object", s3.GetObjectInput{}, content)
	}
}

func testEmptyOptionsAreUnset(t *testing.T, f *fixture) {
	for _, name := range []string{
		"X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id", "X-Amz-Server-Side-Encryption-Customer-Algorithm",
		"X-Amz-Grant-Read", "X-Amz-Request-Payer", "X-Amz-Object-Lock-Mode", "X-Amz-Object-Lock-Legal-Hold",
		"X-Amz-Copy-Source-Server-Side-Encryption-Customer-Algorithm", "X-Amz-Bypass-Governance-Retention",
		"X-Amz-Mfa", "X-Amz-Acl", "X-Amz-Storage-Class",
	} {
		f.checkStatus(t, f.newRequest(t, http.MethodPut, "/object", nil, name, ""), http.StatusOK)
	}
	f.checkStatus(t, f.newBatchDelete(t, "<Object><Key>object</Key><VersionId/></Object>"), http.StatusOK)
	f.checkAbsent(t, "object")
	for _, name := range []string{"X-Amz-Bucket-Object-Lock-Enabled", "X-Amz-Object-Ownership"} {
		f.checkStatus(t, f.newRequest(t, http.MethodDelete, "", nil), http.StatusNoContent)
		f.checkStatus(t, f.newRequest(t, http.MethodPut, "", nil, name, ""), http.StatusOK)
	}
}

func testUploadWithoutLengthIsRefused(t *testing.T, f *fixture) {
	writes, describeState := f.prepareWrites(t)
	expectedState := describeState()
	for _, path := range []string{writes["PutObject"].path, writes["UploadPart"].path} {
		for _, request := range []*http.Request{
			f.newRequest(t, http.MethodPut, path, nil), f.newPresignedPut(t, path, nil),
		} {
			for _, replacement := range []string{"", "Transfer-Encoding: identity\r\n"} {
				status := f.sendEdited(t, request, "Content-Length: 0\r\n", replacement)
				checkEqual(t, "status of "+path, status, http.StatusLengthRequired)
			}
		}
	}
	checkEqual(t, "state", describeState(), expectedState)
}

func (f *fixture) getVirtualHostURL(bucket string) string {
	return strings.Replace(f.URL, f.Address, bucket+"."+gatewaytest.Domain, 1)
}

func testAbsoluteTargetCannotChangeTheBucket(t *testing.T, f *fixture) {
	other := f.withNewBucket(t)
	for bucket, expectedStatus := range map[string]int{*other.bucket: http.StatusBadRequest, *f.bucket: http.StatusOK} {
		request := f.presignPut(t, f.getVirtualHostURL(*f.bucket)+"/object?", nil)
		status := f.sendEdited(t, request, "PUT /", "PUT "+f.getVirtualHostURL(bucket)+"/")
		checkEqual(t, "status", status, expectedStatus)
	}
	other.checkAbsent(t, "object")
}

func testDomainIsASuffixOfTheHost(t *testing.T, f *fixture) {
	dotted := *f
	dotted.bucket = new(*f.bucket + "." + gatewaytest.Domain)
	dotted.checkStatus(t, dotted.newRequest(t, http.MethodPut, "", nil), http.StatusOK)
	for key, target := range map[string]string{
		"virtual":  f.getVirtualHostURL(*dotted.bucket),
		"absolute": f.getVirtualHostURL(*dotted.bucket) + ".:7180",
		"path":     f.getVirtualHostURL(*f.bucket) + ".internal/" + *dotted.bucket,
	} {
		connection := f.sendPrefix(t, f.presignPut(t, target+"/"+key+"?", nil), []byte(key), len(key))
		checkEqual(t, "status of "+key, readStatus(t, connection), http.StatusOK)
		dotted.checkContent(t, key, s3.GetObjectInput{}, []byte(key))
	}
}

func testPresignedValuesCannotBeReplaced(t *testing.T, f *fixture) {
	expires := time.Now().Add(time.Hour).Unix()
	mac := hmac.New(sha1.New, []byte(f.key.SecretKey))
	fmt.Fprintf(mac, "PUT\n\n\n%d\nx-amz-meta-owner:signer\n/%s/object", expires, *f.bucket)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut,
		fmt.Sprintf("%s/%s/object?x-amz-meta-owner=signer&AWSAccessKeyId=%s&Expires=%d&Signature=%s", f.URL, *f.bucket,
			f.key.AccessKey, expires, url.QueryEscape(base64.StdEncoding.EncodeToString(mac.Sum(nil)))), nil)
	testcheck.RequireNoError(t, err)
	f.checkStatus(t, request, http.StatusOK)
	request.Header.Set("X-Amz-Meta-Owner", "holder")
	f.checkStatus(t, request, http.StatusBadRequest)
	checkEqual(t, "owner", f.checkContent(t, "object", s3.GetObjectInput{}, nil).Metadata["owner"], "signer")

	path := "/hashed?x-amz-content-sha256=" + computeSHA256([]byte("signed"))
	f.checkStatus(t, f.newPresignedPut(t, path, []byte("other")), http.StatusBadRequest)
	f.checkAbsent(t, "hashed")
	f.checkStatus(t, f.newPresignedPut(t, path, []byte("signed")), http.StatusOK)
}

// The refusal precedes the end of the body, so such a request holds none of the account's memory.
func testLargeDocumentNeedsAValidSignature(t *testing.T, f *fixture) {
	entries := strings.Repeat("<Object><Key>"+strings.Repeat("a", 100)+"</Key></Object>", 1000)
	impostor := f.withKey(client.Credentials{AccessKey: f.key.AccessKey, SecretKey: "wrong"})
	connection := f.sendPrefix(t, impostor.newBatchDelete(t, entries), make([]byte, 2<<20), 64<<10)
	checkEqual(t, "status", readStatus(t, connection), http.StatusForbidden)

	for signer, expectedStatus := range map[*fixture]int{f: http.StatusOK, impostor: http.StatusForbidden} {
		chunked := signer.newBatchDelete(t, entries)
		chunked.ContentLength = -1
		var encoded bytes.Buffer
		testcheck.RequireNoError(t, chunked.Write(&encoded))
		if signer == impostor {
			encoded.Truncate(64 << 10)
		}
		connection := f.dialGateway(t)
		_, err := encoded.WriteTo(connection)
		testcheck.RequireNoError(t, err)
		checkEqual(t, "status of a chunked document", readStatus(t, connection), expectedStatus)
	}
}

func testReadConditionsAreNeverDropped(t *testing.T, f *fixture) {
	f.put(t, "object", nil)
	for _, header := range [][]string{
		{"If-Unmodified-Since", "Wed, 1 Jan 2020 00:00:00 GMT"},
		{"If-Unmodified-Since", "Wednesday, 01-Jan-20 00:00:00 GMT"},
		{"If-Unmodified-Since", "Wed Jan  1 00:00:00 2020"},
		{"If-Match", `""`},
	} {
		f.checkStatus(t, f.newRequest(t, http.MethodGet, "/object", nil, header...), http.StatusPreconditionFailed)
	}
}

func testFormsOfOtherSDKsAreAccepted(t *testing.T, f *fixture) {
	content := []byte("content")
	tagValue := strings.Repeat("\u65e5", 256)
	f.checkStatus(t, f.newRequest(t, http.MethodPut, "/%3FversionId%3D1", content,
		"X-Amz-Tagging", "title="+url.QueryEscape(tagValue)), http.StatusOK)
	f.checkStatus(t, f.newRequest(t, http.MethodPut, "/copy", nil,
		"X-Amz-Copy-Source", *f.bucket+"/%3FversionId%3D1"), http.StatusOK)
	tagging := f.checkStatus(t, f.newRequest(t, http.MethodGet, "/copy?tagging", nil), http.StatusOK)
	checkEqual(t, "count of the tag", strings.Count(tagging, tagValue), 1)
	f.checkStatus(t, f.newRequest(t, http.MethodPut, "/copy?tagging", []byte(tagging)), http.StatusOK)
	output := f.checkContent(t, "copy", s3.GetObjectInput{Range: new("bytes=1-")}, content[1:])
	checkEqual(t, "encryption", output.ServerSideEncryption, "AES256")
	checkEqual(t, "tag count", aws.ToInt32(output.TagCount), 1)

	response, err := f.HTTP.Do(f.newRequest(t, http.MethodGet, "/copy?attributes", nil,
		"X-Amz-Object-Attributes", "ETag, ObjectSize"))
	testcheck.RequireNoError(t, err)
	defer response.Body.Close()
	_, err = time.Parse(http.TimeFormat, response.Header.Get("Last-Modified"))
	testcheck.RequireNoError(t, err)

	request, body := f.newChunkedPut(t, "/trailer", signedTrailer, content)
	setBody(request, bytes.Replace(body, []byte("\r\nx-amz-trailer-sig"), []byte("\n\r\nx-amz-trailer-sig"), 1))
	f.checkStatus(t, request, http.StatusOK)

	for key, encoded := range map[string]string{
		"a\x03": "a&#x3;", "b\x03": "b\x03", "c\uFDD0#x3;": "c&#64976;#x3;", "d&#x3;": "<![CDATA[d&#x3;]]>",
	} {
		f.put(t, key, nil)
		f.checkStatus(t, f.newBatchDelete(t, "<Object><Key>"+encoded+"</Key></Object>"), http.StatusOK)
		f.checkAbsent(t, key)
	}
}

func testEmptyUploadReceivesContinue(t *testing.T, f *fixture) {
	checkEqual(t, "first status", readStatus(t, f.sendExpectation(t, nil)), http.StatusContinue)
}

func testBatchDeleteErrorsHaveTheirScope(t *testing.T, f *fixture) {
	entries := "<Object><Key>object</Key><ETag>" + strings.Repeat("a", 129) + "</ETag></Object>" +
		"<Object><Key>object</Key></Object>"
	f = f.withNewKey(t, devcluster.AccountName, admin.KeyScope{})
	body := f.checkStatus(t, f.newBatchDelete(t, entries), http.StatusOK)
	checkEqual(t, "error count", strings.Count(body, "<Error>"), 1)
	testcheck.RequireNoError(t, f.cluster.Admin.RevokeKey(t.Context(), f.key.AccessKey))
	f.checkStatus(t, f.newBatchDelete(t, "<Object><Key>object</Key></Object>"), http.StatusForbidden)
}

func testResponseHeadersAreValidForCaches(t *testing.T, f *fixture) {
	objects, err := f.cluster.NewClient()
	testcheck.RequireNoError(t, err)
	defer objects.Close()
	_, err = objects.Put(t.Context(), *f.bucket, "object", http.NoBody, 0, client.PutOptions{Attributes: client.Attributes{
		ContentHeaders: map[string]string{"Cache-Control": "max-age=60"},
		UserMetadata:   map[string]string{"camera model": "a", "control": "\x00", "valid": "b"},
	}})
	testcheck.RequireNoError(t, err)
	response, err := f.HTTP.Do(f.newRequest(t, http.MethodGet, "/object", nil, "If-None-Match", "*"))
	testcheck.RequireNoError(t, err)
	defer response.Body.Close()
	checkEqual(t, "Content-Type of a 304", response.Header.Get("Content-Type"), "")
	checkEqual(t, "Cache-Control of a 304", response.Header.Get("Cache-Control"), "max-age=60")

	output := f.checkContent(t, "object", s3.GetObjectInput{}, nil)
	checkEqual(t, "metadata", output.Metadata, map[string]string{"valid": "b"})
	checkEqual(t, "count of omitted metadata", aws.ToInt32(output.MissingMeta), 2)
}

func testSignatureVersion2InAHeaderIsExplained(t *testing.T, f *fixture) {
	request := f.newRequest(t, http.MethodGet, "", nil)
	request.Header = http.Header{
		"Authorization": {"AWS " + f.key.AccessKey + ":signature"}, "Date": {time.Now().UTC().Format(http.TimeFormat)},
	}
	if body := f.checkStatus(t, request, http.StatusBadRequest); !strings.Contains(body, "AWS4-HMAC-SHA256") {
		t.Errorf("the response is %s, expected it to name signature version 4", body)
	}
}
