package gateway_test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"mime/multipart"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// encodeForm returns a form for the file "name", whose policy allows 10 bytes to 2 segments.
func (f *fixture) encodeForm(t *testing.T, extraFields map[string]string, content []byte, extraConditions ...any,
) (encoded []byte, contentType string) {
	presigned, err := s3.NewPresignClient(f.s3).PresignPostObject(t.Context(),
		&s3.PutObjectInput{Bucket: f.bucket, Key: new("object")}, func(options *s3.PresignPostOptions) {
			options.Conditions = []any{
				[]any{"content-length-range", 10, 2 * testSegmentSize}, []any{"starts-with", "$x-amz-meta-color", ""},
			}
			options.Conditions = append(options.Conditions, extraConditions...)
		})
	testcheck.RequireNoError(t, err)
	presigned.Values["x-amz-meta-color"] = "red"
	maps.Copy(presigned.Values, extraFields)
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	for name, value := range presigned.Values {
		testcheck.RequireNoError(t, form.WriteField(name, value))
	}
	file, err := form.CreateFormFile("file", `C:\directory\name`)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, getError(file.Write(content)))
	testcheck.RequireNoError(t, form.Close())
	return body.Bytes(), form.FormDataContentType()
}

// sendForm posts the result of encodeForm without its last cutSize bytes.
func (f *fixture) sendForm(t *testing.T, extraFields map[string]string, content []byte, cutSize int, extraConditions ...any,
) (status int) {
	body, contentType := f.encodeForm(t, extraFields, content, extraConditions...)
	return f.postForm(t, body[:len(body)-cutSize], http.Header{"Content-Type": {contentType}, "X-Amz-Meta-Unsigned": {"ignored"}})
}

// sendAllowedFields posts a form whose policy allows any value of each of fields.
func (f *fixture) sendAllowedFields(t *testing.T, fields map[string]string, content []byte) (status int) {
	var conditions []any
	for name := range fields {
		conditions = append(conditions, []any{"starts-with", "$" + name, ""})
	}
	return f.sendForm(t, fields, content, 0, conditions...)
}

func (f *fixture) postForm(t *testing.T, body []byte, headers http.Header) (status int) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, f.URL+"/"+*f.bucket, bytes.NewReader(body))
	testcheck.RequireNoError(t, err)
	request.Header = headers
	response, err := f.HTTP.Do(request)
	testcheck.RequireNoError(t, err)
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body)
	return response.StatusCode
}

func testFormStoresOnlyWhatItsPolicyAllows(t *testing.T, f *fixture) {
	content := newContent(2 * testSegmentSize)
	for name, test := range map[string]struct {
		fields                  map[string]string
		content                 []byte
		cutSize, expectedStatus int
	}{
		"too small":       {nil, content[:9], 0, http.StatusBadRequest},
		"too large":       {nil, newContent(len(content) + 1), 0, http.StatusBadRequest},
		"truncated":       {nil, content, 100, http.StatusBadRequest},
		"other key":       {map[string]string{"key": "other"}, content[:10], 0, http.StatusForbidden},
		"uncovered field": {map[string]string{"x-amz-meta-other": "a"}, content[:10], 0, http.StatusForbidden},
		"wrong signature": {map[string]string{"X-Amz-Signature": "00"}, content[:10], 0, http.StatusForbidden},
		"large fields":    {map[string]string{"x-ignore-a": strings.Repeat("a", 30<<10)}, content[:10], 0, http.StatusBadRequest},
	} {
		checkEqual(t, "status of a form that is "+name, f.sendForm(t, test.fields, test.content, test.cutSize), test.expectedStatus)
		f.checkAbsent(t, "object")
	}
	checkEqual(t, "status with a read-only key", f.withPermissions(t, "read").sendForm(t, nil, content[:10], 0), http.StatusForbidden)
	checkEqual(t, "status", f.sendForm(t, nil, content, 0), http.StatusNoContent)
	output := f.checkContent(t, "object", s3.GetObjectInput{}, content)
	checkEqual(t, "metadata", output.Metadata, map[string]string{"color": "red"})
	checkEqual(t, "ETag", *output.ETag, computeETag(content))
}

func testFormConditionsMatchAsInS3(t *testing.T, f *fixture) {
	for _, test := range []struct {
		condition      []any
		expectedStatus int
	}{
		{[]any{"Starts-With", "$X-Amz-Meta-Color", "r"}, http.StatusNoContent},
		{[]any{"Starts-With", "$X-Amz-Meta-Color", "R"}, http.StatusForbidden},
		{[]any{"EQ", "$x-amz-meta-color", "blue"}, http.StatusForbidden},
		{[]any{"Content-Length-Range", 0, 9}, http.StatusBadRequest},
		{[]any{"starts-with", "$X-Amz-Meta-Absent", ""}, http.StatusNoContent},
		{[]any{"starts-with", "$x-amz-meta-absent", "a"}, http.StatusForbidden},
	} {
		checkEqual(t, fmt.Sprint("status with ", test.condition), f.sendForm(t, nil, newContent(10), 0, test.condition), test.expectedStatus)
	}
	output, _, err := f.tryGet(t, "object", s3.GetObjectInput{})
	testcheck.RequireNoError(t, err)
	checkEqual(t, "metadata", output.Metadata, map[string]string{"color": "red"})
}

func testFormAppliesOrRefusesEachField(t *testing.T, f *fixture) {
	original, content := newContent(10), newContent(10_000)
	f.put(t, "object", original)
	for _, test := range []struct {
		fields         map[string]string
		expectedStatus int
	}{
		{map[string]string{"Content-MD5": computeMD5(original)}, http.StatusBadRequest},
		{map[string]string{"Content-MD5": "malformed"}, http.StatusBadRequest},
		{map[string]string{"If-None-Match": "*"}, http.StatusPreconditionFailed},
		{map[string]string{"If-Match": computeETag(content)}, http.StatusPreconditionFailed},
		{map[string]string{"If-Match": ""}, http.StatusBadRequest},
		{map[string]string{"If-Unmodified-Since": "Mon, 1 Jan 2001 00:00:00 GMT"}, http.StatusNotImplemented},
		{map[string]string{"x-amz-copy-source": "bucket/key"}, http.StatusNotImplemented},
		{map[string]string{"x-amz-expected-bucket-owner": "0"}, http.StatusForbidden},
		{map[string]string{"x-amz-checksum-algorithm": "SHA1", "x-amz-checksum-crc32": computeCRC32(content)}, http.StatusBadRequest},
		{map[string]string{"x-amz-tagging": "a=b", "tagging": "<Tagging><TagSet/></Tagging>"}, http.StatusBadRequest},
	} {
		checkEqual(t, fmt.Sprint("status with ", test.fields), f.sendAllowedFields(t, test.fields, content), test.expectedStatus)
	}
	body, contentType := f.encodeForm(t, nil, content)
	headers := http.Header{"Content-Type": {contentType}, "Content-Md5": {computeMD5(original)}}
	checkEqual(t, "status with a wrong Content-MD5 header", f.postForm(t, body, headers), http.StatusBadRequest)
	f.checkContent(t, "object", s3.GetObjectInput{}, original)

	headers.Set("Content-Md5", computeMD5(body))
	checkEqual(t, "status with the Content-MD5 header", f.postForm(t, body, headers), http.StatusNoContent)
	fields := map[string]string{
		"Content-MD5": computeMD5(original), "If-Match": computeETag(content), "x-amz-checksum-algorithm": "crc32", "if-unknown": "",
	}
	checkEqual(t, "status with matching fields", f.sendAllowedFields(t, fields, original), http.StatusNoContent)
	output := f.checkContent(t, "object", s3.GetObjectInput{ChecksumMode: types.ChecksumModeEnabled}, original)
	checkEqual(t, "ETag", *output.ETag, computeETag(original))
	checkEqual(t, "checksum", aws.ToString(output.ChecksumCRC32), computeCRC32(original))
}

func testFormExpandsTheFileName(t *testing.T, f *fixture) {
	content := newContent(10)
	fields := map[string]string{"x-amz-meta-color": "${filename}", "Content-Disposition": "attachment; filename=${filename}"}
	checkEqual(t, "status", f.sendAllowedFields(t, fields, content), http.StatusNoContent)
	output := f.checkContent(t, "object", s3.GetObjectInput{}, content)
	checkEqual(t, "metadata", output.Metadata, map[string]string{"color": "name"})
	checkEqual(t, "Content-Disposition", aws.ToString(output.ContentDisposition), "attachment; filename=name")
}
