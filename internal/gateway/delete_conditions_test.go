package gateway_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func (f *fixture) deleteOne(t *testing.T, target types.ObjectIdentifier) error {
	_, err := f.s3.DeleteObject(t.Context(), &s3.DeleteObjectInput{
		Bucket: f.bucket, Key: target.Key, VersionId: target.VersionId,
		IfMatchSize: target.Size, IfMatchLastModifiedTime: target.LastModifiedTime,
	})
	return err
}

func (f *fixture) deleteInBatch(t *testing.T, target types.ObjectIdentifier) error {
	output, err := f.s3.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{
		Bucket: f.bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{target}},
	})
	if err == nil && len(output.Errors) > 0 {
		return &smithy.GenericAPIError{Code: *output.Errors[0].Code}
	}
	return err
}

func testDeletesCompareSizeAndDate(t *testing.T, unversioned *fixture) {
	versioned := unversioned.withLockBucket(t)
	for callIndex, deleteTarget := range []func(*fixture, *testing.T, types.ObjectIdentifier) error{
		(*fixture).deleteOne, (*fixture).deleteInBatch,
	} {
		for mode, f := range map[string]*fixture{"unversioned": unversioned, "current": versioned, "version": versioned} {
			key := fmt.Sprint(mode, callIndex)
			f.put(t, key, []byte("content"))
			object := f.checkContent(t, key, s3.GetObjectInput{}, []byte("content"))
			var versionID *string
			if mode == "version" {
				versionID = object.VersionId
			}
			deleteIf := func(size *int64, date *time.Time) error {
				return deleteTarget(f, t, types.ObjectIdentifier{Key: &key, VersionId: versionID, Size: size, LastModifiedTime: date})
			}
			checkErrorCode(t, deleteIf(new(int64(0)), nil), "PreconditionFailed")
			checkErrorCode(t, deleteIf(object.ContentLength, new(object.LastModified.Add(-time.Second))), "PreconditionFailed")
			f.checkContent(t, key, s3.GetObjectInput{}, []byte("content"))
			testcheck.RequireNoError(t, deleteIf(object.ContentLength, object.LastModified))
			f.checkAbsent(t, key)
			if mode == "current" {
				checkErrorCode(t, deleteIf(object.ContentLength, nil), "PreconditionFailed") // The latest version is a marker.
			} else {
				testcheck.RequireNoError(t, errors.Join(deleteIf(new(int64(0)), nil), deleteIf(nil, new(time.Unix(0, 0)))))
			}
		}
	}
}
