package gateway_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func (f *fixture) setVersioning(t *testing.T, status types.BucketVersioningStatus) {
	t.Helper()
	_, err := f.s3.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: f.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: status},
	})
	testcheck.RequireNoError(t, err)
}

func (f *fixture) putVersion(t *testing.T, key string, content []byte) (versionID string) {
	t.Helper()
	output, err := f.s3.PutObject(
		t.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: &key, Body: bytes.NewReader(content)},
	)
	testcheck.RequireNoError(t, err)
	return aws.ToString(output.VersionId)
}

func (f *fixture) addDeleteMarker(t *testing.T, key string) (versionID string) {
	t.Helper()
	output, err := f.s3.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: &key})
	testcheck.RequireNoError(t, err)
	checkEqual(t, "DeleteMarker", aws.ToBool(output.DeleteMarker), true)
	return aws.ToString(output.VersionId)
}

func (f *fixture) fetchHeaders(t *testing.T, method, path string, expectedStatus int) http.Header {
	t.Helper()
	response, err := f.HTTP.Do(f.newRequest(t, method, path, nil))
	testcheck.RequireNoError(t, err)
	defer response.Body.Close()
	checkEqual(t, "the status of "+method+" "+path, response.StatusCode, expectedStatus)
	return response.Header
}

func testDeleteMarkersAreReported(t *testing.T, f *fixture) {
	f.put(t, "object", []byte("content"))
	f.setVersioning(t, types.BucketVersioningStatusEnabled)
	markerID := f.addDeleteMarker(t, "object")
	for path, status := range map[string]int{
		"/object":                               http.StatusNotFound,
		"/object?versionId=" + markerID:         http.StatusMethodNotAllowed,
		"/object?tagging&versionId=" + markerID: http.StatusMethodNotAllowed,
	} {
		headers := f.fetchHeaders(t, http.MethodGet, path, status)
		checkEqual(t, "x-amz-delete-marker", headers.Values("X-Amz-Delete-Marker"), []string{"true"})
		checkEqual(t, "x-amz-version-id", headers.Values("X-Amz-Version-Id"), []string{markerID})
	}
	f.fetchHeaders(t, http.MethodDelete, "/object?tagging&versionId="+markerID, http.StatusMethodNotAllowed)
	f.fetchHeaders(t, http.MethodDelete, "/object?versionId=", http.StatusBadRequest)
	f.fetchHeaders(t, http.MethodPut, "/object?versionId="+markerID, http.StatusBadRequest)
	source := *f.bucket + "/object?versionId=" + markerID
	f.checkStatus(t, f.newRequest(t, http.MethodPut, "/copy", nil, "X-Amz-Copy-Source", source), http.StatusBadRequest)
	f.checkStatus(t, f.newRequest(t, http.MethodDelete, "/object", nil, "If-Match", "*"), http.StatusPreconditionFailed)

	f.fetchHeaders(t, http.MethodDelete, "/object?versionId="+markerID, http.StatusNoContent)
	output := f.checkContent(t, "object", s3.GetObjectInput{}, []byte("content"))
	checkEqual(t, "VersionId", aws.ToString(output.VersionId), client.NullVersionID)
}

func testSelfCopyCreatesAVersion(t *testing.T, f *fixture) {
	content := newContent(testSegmentSize + 1)
	f.put(t, "object", content)
	f.setVersioning(t, types.BucketVersioningStatusEnabled)
	sourceID := client.NullVersionID
	for _, algorithm := range []types.ChecksumAlgorithm{"", types.ChecksumAlgorithmSha256} {
		before := f.checkContent(t, "object", s3.GetObjectInput{}, content)
		metadata := map[string]string{"source": sourceID}
		output, err := f.s3.CopyObject(t.Context(), &s3.CopyObjectInput{
			Bucket: f.bucket, Key: new("object"), CopySource: new(*f.bucket + "/object"), ChecksumAlgorithm: algorithm,
			MetadataDirective: types.MetadataDirectiveReplace, Metadata: metadata,
		})
		testcheck.RequireNoError(t, err)
		source := f.checkContent(t, "object", s3.GetObjectInput{VersionId: &sourceID}, content)
		checkEqual(t, "the source's metadata", source.Metadata, before.Metadata)

		f.fetchHeaders(t, http.MethodDelete, "/object?versionId="+sourceID, http.StatusNoContent)
		current := f.checkContent(t, "object", s3.GetObjectInput{VersionId: output.VersionId}, content)
		checkEqual(t, "the copy's metadata", current.Metadata, metadata)
		sourceID = aws.ToString(current.VersionId)
	}
}

func testVersionedSelfCopyUndoesNoOverwrite(t *testing.T, f *fixture) {
	f.setVersioning(t, types.BucketVersioningStatusEnabled)
	f.put(t, "object", newContent(1))
	for index := range 10 {
		var tasks sync.WaitGroup
		tasks.Go(func() {
			_, err := f.s3.CopyObject(t.Context(), &s3.CopyObjectInput{
				Bucket: f.bucket, Key: new("object"), CopySource: new(*f.bucket + "/object"),
				MetadataDirective: types.MetadataDirectiveReplace,
			})
			checkEqual(t, "the error of the copy", err, nil)
		})
		content := newContent(index + 2)
		err := f.tryPut(t, "object", content)
		tasks.Wait()
		testcheck.RequireNoError(t, err)
		f.checkContent(t, "object", s3.GetObjectInput{}, content)
	}
}

func testCopyOfTheNullVersionUndoesNoWrite(t *testing.T, f *fixture) {
	f.setVersioning(t, types.BucketVersioningStatusSuspended)
	for index := range 6 {
		f.put(t, "object", newContent(testSegmentSize))
		var tasks sync.WaitGroup
		tasks.Go(func() {
			_, err := f.s3.CopyObject(t.Context(), &s3.CopyObjectInput{
				Bucket: f.bucket, Key: new("object"), CopySource: new(*f.bucket + "/object?versionId=null"),
				MetadataDirective: types.MetadataDirectiveReplace,
			})
			checkEqual(t, "the error of the copy", err, nil)
		})
		content := newContent(index + 1)
		err := f.tryPut(t, "object", content)
		tasks.Wait()
		testcheck.RequireNoError(t, err)
		f.checkContent(t, "object", s3.GetObjectInput{}, content)
	}
}

// completeEmptyUpload completes the upload of the key "object" with one empty part.
func (f *fixture) completeEmptyUpload(t *testing.T, uploadID *string) *s3.CompleteMultipartUploadOutput {
	f.checkStatus(t, f.newRequest(t, http.MethodPut, "/object?partNumber=1&uploadId="+*uploadID, nil), http.StatusOK)
	parts := []types.CompletedPart{{PartNumber: new(int32(1)), ETag: new(computeETag(nil))}}
	output, err := f.s3.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: f.bucket, Key: new("object"), UploadId: uploadID, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	testcheck.RequireNoError(t, err)
	return output
}

func testVersionIsListedAfterItsDeleteMarker(t *testing.T, f *fixture) {
	f.setVersioning(t, types.BucketVersioningStatusEnabled)
	upload, err := f.s3.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("object")})
	testcheck.RequireNoError(t, err)
	f.addDeleteMarker(t, "object")
	f.completeEmptyUpload(t, upload.UploadId)
	page, err := f.s3.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: f.bucket})
	testcheck.RequireNoError(t, err)
	if date, markerDate := *page.Versions[0].LastModified, *page.DeleteMarkers[0].LastModified; !date.After(markerDate) {
		t.Errorf("the version has the date %s, expected one after its delete marker's %s", date, markerDate)
	}
}

func testVersionedSelfCopyKeepsConcurrentTags(t *testing.T, f *fixture) {
	f.setVersioning(t, types.BucketVersioningStatusEnabled)
	key := new("object")
	f.put(t, *key, newContent(1))
	for index := range 10 {
		var tasks sync.WaitGroup
		tasks.Go(func() {
			_, err := f.s3.CopyObject(t.Context(), &s3.CopyObjectInput{
				Bucket: f.bucket, Key: key, CopySource: new(*f.bucket + "/object"),
				MetadataDirective: types.MetadataDirectiveReplace,
			})
			checkEqual(t, "the error of the copy", err, nil)
		})
		// The number of updates varies the stage of the copy that the last one meets.
		var expected string
		for updateIndex := range index%5 + 1 {
			expected = fmt.Sprintf("%d-%d", index, updateIndex)
			_, err := f.s3.PutObjectTagging(t.Context(), &s3.PutObjectTaggingInput{
				Bucket: f.bucket, Key: key, Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("name"), Value: &expected}}},
			})
			checkEqual(t, "the error of the update", err, nil)
		}
		tasks.Wait()
		output, err := f.s3.GetObjectTagging(t.Context(), &s3.GetObjectTaggingInput{Bucket: f.bucket, Key: key})
		testcheck.RequireNoError(t, err)
		if len(output.TagSet) != 1 || *output.TagSet[0].Value != expected {
			t.Fatalf("the current version lacks the acknowledged tag value %q", expected)
		}
	}
}

func testVersionPagesSurviveANewNullVersion(t *testing.T, f *fixture) {
	f.put(t, "first", nil)
	f.put(t, "second", nil)
	f.setVersioning(t, types.BucketVersioningStatusEnabled)
	f.put(t, "first", nil)
	f.setVersioning(t, types.BucketVersioningStatusSuspended)
	page, err := f.s3.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: f.bucket, MaxKeys: new(int32(2))})
	testcheck.RequireNoError(t, err)
	f.put(t, "first", nil)
	page, err = f.s3.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{
		Bucket: f.bucket, KeyMarker: page.NextKeyMarker, VersionIdMarker: page.NextVersionIdMarker,
	})
	testcheck.RequireNoError(t, err)
	if len(page.Versions) != 1 || *page.Versions[0].Key != "second" {
		t.Fatalf("the last page has %d versions, expected only that of key second", len(page.Versions))
	}
}

// Each page ends at a version that is deleted before the next request, once at a null version among others.
func testVersionPagesSurviveDeletions(t *testing.T, f *fixture) {
	var expected []string
	for _, key := range []string{"second", "first"} {
		f.setVersioning(t, types.BucketVersioningStatusEnabled)
		expected = append(expected, key+" "+f.putVersion(t, key, nil), key+" "+f.addDeleteMarker(t, key))
		f.setVersioning(t, types.BucketVersioningStatusSuspended)
		checkEqual(t, "the ID of a suspended write", f.putVersion(t, key, nil), "")
		f.setVersioning(t, types.BucketVersioningStatusEnabled)
		expected = append(expected, key+" null", key+" "+f.putVersion(t, key, nil))
	}
	slices.Reverse(expected)

	for _, deletesPages := range []bool{false, true} {
		var actual []string
		input := &s3.ListObjectVersionsInput{Bucket: f.bucket, MaxKeys: aws.Int32(1)}
		for pages := s3.NewListObjectVersionsPaginator(f.s3, input); pages.HasMorePages(); {
			page, err := pages.NextPage(t.Context())
			testcheck.RequireNoError(t, err)
			for _, marker := range page.DeleteMarkers {
				page.Versions = append(page.Versions, types.ObjectVersion{Key: marker.Key, VersionId: marker.VersionId})
			}
			for _, version := range page.Versions {
				actual = append(actual, *version.Key+" "+*version.VersionId)
				if deletesPages {
					path := fmt.Sprintf("/%s?versionId=%s", *version.Key, *version.VersionId)
					f.fetchHeaders(t, http.MethodDelete, path, http.StatusNoContent)
				}
			}
		}
		checkEqual(t, "the listing", actual, expected)
	}
	f.fetchHeaders(t, http.MethodDelete, "", http.StatusNoContent)
}

func testGoClientFinishesANoncurrentVersion(t *testing.T, f *fixture) {
	content := newContent(3 * testSegmentSize)
	f.put(t, "object", content)
	reader, err := f.cluster.Client.Get(t.Context(), *f.bucket, "object", client.GetOptions{})
	testcheck.RequireNoError(t, err)
	defer reader.Close()
	testcheck.RequireNoError(t, f.cluster.Client.SetVersioning(t.Context(), *f.bucket, client.VersioningEnabled))
	markerID := f.addDeleteMarker(t, "object")
	if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(actual, content) {
		t.Errorf("the reader returned %d bytes and %v, expected the %d of its version", len(actual), err, len(content))
	}

	_, err = f.cluster.Client.Head(t.Context(), *f.bucket, "object")
	found, isMarker := errors.AsType[*client.DeleteMarkerError](err)
	if !errors.Is(err, client.ErrObjectNotFound) || !isMarker || found.Marker.VersionID != markerID {
		t.Errorf("Head returned %v, expected ErrObjectNotFound with delete marker %s", err, markerID)
	}
}

func testInvalidVersioningRequestsAreRefused(t *testing.T, f *fixture) {
	for elements, status := range map[string]int{
		"":                          http.StatusBadRequest,
		"<Status>Disabled</Status>": http.StatusBadRequest,
		"<Status>Enabled</Status><Status>Suspended</Status>":     http.StatusBadRequest,
		"<Status>Enabled</Status><MfaDelete>Enabled</MfaDelete>": http.StatusNotImplemented,
		"<Status>Enabled</Status><ExcludeFolders/>":              http.StatusNotImplemented,
	} {
		document := "<VersioningConfiguration>" + elements + "</VersioningConfiguration>"
		f.checkStatus(t, f.newRequest(t, http.MethodPut, "?versioning", []byte(document)), status)
	}
	output, err := f.s3.GetBucketVersioning(t.Context(), &s3.GetBucketVersioningInput{Bucket: f.bucket})
	testcheck.RequireNoError(t, err)
	checkEqual(t, "Status", output.Status, "")
	for _, query := range []string{"max-keys=-1", "version-id-marker=null", "key-marker=a&version-id-marker=%3F"} {
		f.fetchHeaders(t, http.MethodGet, "?versions&"+query, http.StatusBadRequest)
	}
}

func testVersioningIsReportedAsItWasSet(t *testing.T, f *fixture) {
	configuration := types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled, MFADelete: types.MFADeleteDisabled}
	_, err := f.s3.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{Bucket: f.bucket, VersioningConfiguration: &configuration})
	testcheck.RequireNoError(t, err)
	output, err := f.s3.GetBucketVersioning(t.Context(), &s3.GetBucketVersioningInput{Bucket: f.bucket})
	testcheck.RequireNoError(t, err)
	checkEqual(t, "Status", output.Status, configuration.Status)
	checkEqual(t, "MFADelete", output.MFADelete, types.MFADeleteStatusDisabled)
}

func testRequestIDIsSentOnce(t *testing.T, f *fixture) {
	f.put(t, "object", nil)
	for path, status := range map[string]int{
		"": http.StatusOK, "/object": http.StatusOK, "/absent": http.StatusNotFound, "?logging": http.StatusNotImplemented,
	} {
		headers := f.fetchHeaders(t, http.MethodGet, path, status)
		for _, name := range []string{"X-Amz-Request-Id", "X-Amz-Id-2"} {
			checkEqual(t, fmt.Sprintf("the count of %s for %q", name, path), len(headers.Values(name)), 1)
		}
	}
}

func testTagsAreOrderedByName(t *testing.T, f *fixture) {
	const tags = "j=&c=&h=&a=&e=&i=&b=&g=&d=&f="
	f.checkStatus(t, f.newRequest(t, http.MethodPut, "/object", nil, "X-Amz-Tagging", tags), http.StatusOK)
	output, err := f.s3.GetObjectTagging(t.Context(), &s3.GetObjectTaggingInput{Bucket: f.bucket, Key: new("object")})
	testcheck.RequireNoError(t, err)
	var names []string
	for _, tag := range output.TagSet {
		names = append(names, *tag.Key)
	}
	checkEqual(t, "the names", names, []string{"a", "b", "c", "d", "e", "f", "g", "h", "i", "j"})
}
