package gateway_test

import (
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/versity/versitygw/s3err"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func testDotIsAValidKey(t *testing.T, f *fixture) {
	for _, key := range []string{".", "./", "/.", "a/.."} {
		content := []byte(key)
		f.put(t, key, content)
		_, err := f.cluster.Client.Head(t.Context(), *f.bucket, key)
		testcheck.RequireNoError(t, err)
		f.checkContent(t, key, s3.GetObjectInput{}, content)
		listing, err := f.s3.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: f.bucket, Prefix: &key})
		testcheck.RequireNoError(t, err)
		if len(listing.Contents) != 1 || *listing.Contents[0].Key != key {
			t.Errorf("the listing of the prefix %q has %d keys, expected only that key", key, len(listing.Contents))
		}
		copyRequest := f.newRequest(t, http.MethodPut, "/copy", nil, "X-Amz-Copy-Source", *f.bucket+"/"+key)
		f.checkStatus(t, copyRequest, http.StatusOK)
		f.checkContent(t, "copy", s3.GetObjectInput{}, content)
		upload := f.uploadOnePart(t, nil)
		part, err := f.s3.UploadPartCopy(t.Context(), &s3.UploadPartCopyInput{
			Bucket: f.bucket, Key: upload.Key, CopySource: new(*f.bucket + "/" + key), UploadId: upload.UploadId,
			PartNumber: new(int32(1)),
		})
		testcheck.RequireNoError(t, err)
		upload.MultipartUpload.Parts[0] = types.CompletedPart{PartNumber: new(int32(1)), ETag: part.CopyPartResult.ETag}
		f.completeUpload(t, upload)
		f.checkContent(t, *upload.Key, s3.GetObjectInput{}, content)
		f.checkStatus(t, f.newRequest(t, http.MethodDelete, "/"+key, nil), http.StatusNoContent)
		f.checkGetError(t, key, s3.GetObjectInput{}, "NoSuchKey")
	}
}

// Each byte of these keys takes three in a URL or a header.
func testLongestKeysCanBeListedAndCopied(t *testing.T, f *fixture) {
	prefix := strings.Repeat("é", 511)
	keys := []string{prefix + "à", prefix + "é", prefix + "ü"}
	f.put(t, keys[0], []byte("content"))
	for _, key := range keys[1:] {
		_, err := f.s3.CopyObject(t.Context(), &s3.CopyObjectInput{
			Bucket: f.bucket, Key: &key, CopySource: new(*f.bucket + "/" + url.PathEscape(keys[0])),
			Metadata: map[string]string{"note": strings.Repeat("a", 2000)}, MetadataDirective: types.MetadataDirectiveReplace,
		})
		testcheck.RequireNoError(t, err)
	}
	pages := s3.NewListObjectsV2Paginator(f.s3, &s3.ListObjectsV2Input{
		Bucket: f.bucket, Prefix: &prefix, StartAfter: &keys[0], Delimiter: &keys[0], MaxKeys: new(int32(1)),
	})
	var listed []string
	for pages.HasMorePages() {
		page, err := pages.NextPage(t.Context())
		testcheck.RequireNoError(t, err)
		for _, object := range page.Contents {
			listed = append(listed, *object.Key)
		}
	}
	if !slices.Equal(listed, keys[1:]) {
		t.Errorf("listed %d keys, expected the 2 copies", len(listed))
	}
}

// checkBadRequest compares the status, the code and the message of err with those of expected.
func checkBadRequest(t *testing.T, name string, err error, expected s3err.S3Error) {
	t.Helper()
	apiError, isAPIError := errors.AsType[smithy.APIError](err)
	response, hasResponse := errors.AsType[*smithyhttp.ResponseError](err)
	if !isAPIError || !hasResponse {
		t.Errorf("%s returned %v, expected %v", name, err, expected)
		return
	}
	checkEqual(t, "status of "+name, response.HTTPStatusCode(), http.StatusBadRequest)
	checkEqual(t, "error code of "+name, apiError.ErrorCode(), expected.BaseError().Code)
	checkEqual(t, "error message of "+name, apiError.ErrorMessage(), expected.BaseError().Description)
}

func testInvalidKeysAndSourcesAreRefused(t *testing.T, f *fixture) {
	bucket := *f.bucket
	sourcesByCause := map[s3err.InvalidArgErrorCode][]string{
		s3err.InvalidArgCopySourceEncoding: {
			"%", "100%/a", bucket + "/%ZZ", bucket + "/%A/a", bucket + "/%G1/", bucket + "/%1", bucket + "/%C3%",
		},
		s3err.InvalidArgCopySourceBucket: {"192.168.1.1/a", "2001:db8::1/a", "my-buc@k&()t/a"},
		s3err.InvalidArgCopySourceObject: {bucket, bucket + "/"},
	}
	for _, key := range []string{
		"..", "//", "../", "/..", "../.", "../../../.", "../../../a/b", "a/../../b/", "a/a/a/../../../../../b",
		"/a/../../b/../../c/../../../d", "a/b/../../../c/d", "../" + bucket + "/a",
	} {
		checkBadRequest(t, "a put of "+key, f.tryPut(t, key, nil), s3err.GetAPIError(s3err.ErrBadRequest))
		sourcesByCause[s3err.InvalidArgCopySourceObject] = append(
			sourcesByCause[s3err.InvalidArgCopySourceObject], bucket+"/"+key,
		)
	}
	content := []byte("content")
	upload := f.uploadOnePart(t, content)
	for cause, sources := range sourcesByCause {
		for _, source := range sources {
			expected := s3err.GetInvalidArgumentErr(cause, source)
			_, err := f.s3.CopyObject(t.Context(), &s3.CopyObjectInput{
				Bucket: f.bucket, Key: upload.Key, CopySource: &source,
			})
			checkBadRequest(t, "a copy from "+source, err, expected)
			_, err = f.s3.UploadPartCopy(t.Context(), &s3.UploadPartCopyInput{
				Bucket: f.bucket, Key: upload.Key, CopySource: &source, UploadId: upload.UploadId, PartNumber: new(int32(1)),
			})
			checkBadRequest(t, "a part from "+source, err, expected)
		}
	}

	// The refused requests have stored no object and replaced no part.
	listing, err := f.s3.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: f.bucket})
	testcheck.RequireNoError(t, err)
	checkEqual(t, "object count", len(listing.Contents), 0)
	f.completeUpload(t, upload)
	f.checkContent(t, *upload.Key, s3.GetObjectInput{}, content)
}

func testCopyBetweenTheLongestKeys(t *testing.T, f *fixture) {
	source := strings.Repeat("é", 512)
	destination := strings.Repeat("ü", 512)
	f.put(t, source, []byte("content"))
	_, err := f.s3.CopyObject(t.Context(), &s3.CopyObjectInput{
		Bucket: f.bucket, Key: &destination, CopySource: new(*f.bucket + "/" + url.PathEscape(source)),
		MetadataDirective: types.MetadataDirectiveReplace, Metadata: map[string]string{"a": strings.Repeat("b", 2000)},
	})
	testcheck.RequireNoError(t, err)
	f.checkContent(t, destination, s3.GetObjectInput{}, []byte("content"))
}
