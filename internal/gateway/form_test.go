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

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// sendForm posts the first len(body)-cutSize bytes of a form whose policy allows 10 bytes to 2 segments.
func (f *fixture) sendForm(t *testing.T, extraFields map[string]string, content []byte, cutSize int, extraConditions ...any,
) (status int) {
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
	file, err := form.CreateFormFile("file", "name")
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, getError(file.Write(content)))
	testcheck.RequireNoError(t, form.Close())
	body.Truncate(body.Len() - cutSize)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, f.URL+"/"+*f.bucket, &body)
	testcheck.RequireNoError(t, err)
	request.Header.Set("Content-Type", form.FormDataContentType())
	request.Header.Set("X-Amz-Meta-Unsigned", "ignored")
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
