package gateway_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func waitForNextSecond(t *testing.T) time.Time {
	second := time.Now().Unix()
	testcheck.WaitUntil(t, "the next second", func() bool { return time.Now().Unix() > second })
	return time.Unix(second+1, 0)
}

func testMultipartObjectHasInitiationDate(t *testing.T, f *fixture) {
	content := []byte("content")
	completion := f.uploadOnePart(t, content)
	duringUpload := waitForNextSecond(t)
	waitForNextSecond(t)
	f.completeUpload(t, completion)
	date := f.checkContent(t, "object", s3.GetObjectInput{IfModifiedSince: &duringUpload}, content).LastModified
	if !date.Before(duringUpload) {
		t.Errorf("Last-Modified is %s, expected the initiation before %s", date, duringUpload)
	}
	f.checkGetError(t, "object", s3.GetObjectInput{IfUnmodifiedSince: &duringUpload}, "PreconditionFailed")
	f.checkGetError(t, "object", s3.GetObjectInput{IfModifiedSince: date}, "NotModified")
	f.checkContent(t, "object", s3.GetObjectInput{IfUnmodifiedSince: date}, content)
}

// Go programs, and gateways that know no other date, detect an overwrite by ModifiedAt.
func testModifiedAtIsTheTimeOfTheCompletion(t *testing.T, f *fixture) {
	completion := f.uploadOnePart(t, []byte("content"))
	duringUpload := waitForNextSecond(t)
	f.completeUpload(t, completion)
	object, err := f.cluster.Client.Head(t.Context(), *f.bucket, "object")
	testcheck.RequireNoError(t, err)
	if object.ModifiedAt.Before(duringUpload) {
		t.Errorf("ModifiedAt is %s, expected the completion after %s", object.ModifiedAt, duringUpload)
	}
}

func (f *fixture) getListedDate(t *testing.T, key string) time.Time {
	listing, err := f.s3.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: f.bucket, Prefix: &key})
	testcheck.RequireNoError(t, err)
	return *listing.Contents[0].LastModified
}

// startPut sends the headers of a PutObject of "object".
func (f *fixture) startPut(t *testing.T, content []byte) (finishUpload func()) {
	connection := f.sendExpectation(t, content)
	checkEqual(t, "interim status", readStatus(t, connection), http.StatusContinue)
	return func() {
		_, err := connection.Write(content)
		testcheck.RequireNoError(t, err)
		checkEqual(t, "final status", readStatus(t, connection), http.StatusOK)
	}
}

// waitForEarliestUploadDate returns once the age of the bucket no longer raises the date of an upload to its commit.
func (f *fixture) waitForEarliestUploadDate(t *testing.T) {
	bucket, err := f.cluster.Client.GetBucket(t.Context(), *f.bucket)
	testcheck.RequireNoError(t, err)
	testcheck.WaitUntil(t, "the bucket's earliest upload date", func() bool {
		return time.Since(bucket.CreatedAt) > 2*time.Second
	})
}

func testDateOfASlowPutShowsTheOverwrite(t *testing.T, f *fixture) {
	f.waitForEarliestUploadDate(t)
	content := []byte("new")
	finishUpload := f.startPut(t, content)
	f.put(t, "object", nil)
	replacedDate := f.getListedDate(t, "object")
	duringUpload := waitForNextSecond(t)
	finishUpload()
	if date := f.getListedDate(t, "object"); date.Before(duringUpload) {
		t.Errorf("the date is %s, expected none before that of a copy from %s", date, duringUpload)
	}
	f.checkModifiedSince(t, replacedDate, content)
}

func testDateOfAMultipartObjectFollowsTheReplacedOne(t *testing.T, f *fixture) {
	content := []byte("new")
	completion := f.uploadOnePart(t, content)
	f.put(t, "object", nil)
	replacedDate := f.getListedDate(t, "object")
	waitForNextSecond(t)
	f.completeUpload(t, completion)
	f.checkModifiedSince(t, replacedDate, content)
}

// checkModifiedSince requires that listings and date conditions distinguish "object" from a version with replacedDate.
func (f *fixture) checkModifiedSince(t *testing.T, replacedDate time.Time, content []byte) {
	t.Helper()
	if date := f.getListedDate(t, "object"); date.Unix() <= replacedDate.Unix() {
		t.Errorf("the date is %s, expected a later second than %s", date, replacedDate)
	}
	f.checkContent(t, "object", s3.GetObjectInput{IfModifiedSince: &replacedDate}, content)
	f.checkGetError(t, "object", s3.GetObjectInput{IfUnmodifiedSince: &replacedDate}, "PreconditionFailed")
	f.checkStatus(t, f.newRequest(t, http.MethodGet, "/object", nil,
		"Range", "bytes=1-", "If-Range", replacedDate.UTC().Format(http.TimeFormat)), http.StatusOK)
}

var errChangeUndetected = errors.New("the dates do not show the change")

// checkSyncTransfers applies the rule of `aws s3 sync` for a source and a destination of equal size.
func checkSyncTransfers(sourceDate, destinationDate time.Time) error {
	if sourceDate.After(destinationDate) {
		return nil
	}
	return fmt.Errorf("source date %s, destination date %s: %w", sourceDate, destinationDate, errChangeUndetected)
}

func (f *fixture) checkSyncDetectsAChangeDuringAPut(t *testing.T) error {
	f.waitForEarliestUploadDate(t)
	finishUpload := f.startPut(t, []byte("old"))
	sourceDate := waitForNextSecond(t)
	finishUpload()
	return checkSyncTransfers(sourceDate, f.getListedDate(t, "object"))
}

func testSyncDetectsAChangeDuringAPut(t *testing.T, f *fixture) {
	testcheck.RequireNoError(t, f.checkSyncDetectsAChangeDuringAPut(t))
}

// expectUndetectedChange checks a limit of dates that docs/s3.md states.
func expectUndetectedChange(t *testing.T, syncError error) {
	t.Helper()
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "requests-2", ExpectedError: errChangeUndetected}, func() error { return syncError })
}

func testSyncMissesAChangeDuringAnOverwrite(t *testing.T, f *fixture) {
	f.put(t, "object", nil)
	expectUndetectedChange(t, f.checkSyncDetectsAChangeDuringAPut(t))
}

func testSyncMissesAMultipartOverwrite(t *testing.T, f *fixture) {
	f.put(t, "object", []byte("old"))
	completion := f.uploadOnePart(t, []byte("new"))
	waitForNextSecond(t)
	copyRequest := f.newRequest(t, http.MethodPut, "/copy", nil, "X-Amz-Copy-Source", *f.bucket+"/object")
	f.checkStatus(t, copyRequest, http.StatusOK)
	waitForNextSecond(t)
	f.completeUpload(t, completion)
	expectUndetectedChange(t, checkSyncTransfers(f.getListedDate(t, "object"), f.getListedDate(t, "copy")))
}

func testDateDiffersFromThatOfADeletedVersion(t *testing.T, f *fixture) {
	content := []byte("new")
	waitForNextSecond(t)
	completion := f.uploadOnePart(t, content)
	f.put(t, "object", nil)
	deletedDate := f.getListedDate(t, "object")
	f.checkStatus(t, f.newRequest(t, http.MethodDelete, "/object", nil), http.StatusNoContent)
	waitForNextSecond(t)
	f.completeUpload(t, completion)
	f.checkModifiedSince(t, deletedDate, content)
}

func testSelfCopyChecksTheDateAtomically(t *testing.T, f *fixture) {
	const copyCount = 8
	f.put(t, "object", nil)
	date := f.getListedDate(t, "object")
	waitForNextSecond(t)
	results := make(chan error, copyCount)
	for range copyCount {
		go func() {
			_, err := f.s3.CopyObject(t.Context(), &s3.CopyObjectInput{
				Bucket: f.bucket, Key: new("object"), CopySource: new(*f.bucket + "/object"),
				MetadataDirective: types.MetadataDirectiveReplace, CopySourceIfUnmodifiedSince: &date,
			})
			results <- err
		}()
	}
	successCount := 0
	for range copyCount {
		if err := <-results; err == nil {
			successCount++
		} else {
			checkErrorCode(t, err, "PreconditionFailed")
		}
	}
	checkEqual(t, "count of successful copies", successCount, 1)
}

func testSelfCopyWithAChecksumChangesTheDate(t *testing.T, f *fixture) {
	f.put(t, "object", nil)
	input := &s3.CopyObjectInput{
		Bucket: f.bucket, Key: new("object"), CopySource: new(*f.bucket + "/object"),
		ChecksumAlgorithm: types.ChecksumAlgorithmSha256, CopySourceIfUnmodifiedSince: new(f.getListedDate(t, "object")),
	}
	waitForNextSecond(t)
	_, err := f.s3.CopyObject(t.Context(), input)
	testcheck.RequireNoError(t, err)
	_, err = f.s3.CopyObject(t.Context(), input)
	checkErrorCode(t, err, "PreconditionFailed")
}
