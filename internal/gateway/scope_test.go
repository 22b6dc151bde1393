package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/accesskey"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func (f *fixture) getGoClient() *client.Client { return f.cluster.Client.WithCredentials(f.key) }

func (f *fixture) withPermissions(t *testing.T, permissions ...string) *fixture {
	return f.withNewKey(t, devcluster.AccountName, admin.KeyScope{Permissions: permissions})
}

// withLockBucket returns a fixture whose new bucket has object lock.
func (f fixture) withLockBucket(t *testing.T) *fixture {
	f.bucket = new(*f.bucket + "-locked")
	_, err := f.s3.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: f.bucket, ObjectLockEnabledForBucket: new(true)})
	testcheck.RequireNoError(t, err)
	return &f
}

func getError[Result any](_ Result, err error) error { return err }

func putEmpty(ctx context.Context, cluster *client.Client, bucket, key string, lock client.Lock) (client.PutResult, error) {
	return cluster.Put(ctx, bucket, key, bytes.NewReader(nil), 0, client.PutOptions{Lock: lock})
}

// testEachCallNeedsExactlyItsPermissions uses the Go client, which no gateway restricts.
func testEachCallNeedsExactlyItsPermissions(t *testing.T, plain *fixture) {
	ctx := t.Context()
	owner := plain.getGoClient()
	bucket := *plain.withLockBucket(t).bucket
	governance := client.Lock{Retention: client.Retention{Mode: client.Governance, Until: time.Now().Add(time.Hour)}}
	newVersion := func(lock client.Lock) string {
		result, err := putEmpty(ctx, owner, bucket, "key", lock)
		testcheck.RequireNoError(t, err)
		return result.VersionID
	}
	plain.put(t, "key", []byte("content"))
	calls := []struct {
		permissions string
		call        func(*client.Client) error
	}{
		{"read", func(scoped *client.Client) error { return getError(scoped.Head(ctx, *plain.bucket, "key")) }},
		{"read", func(scoped *client.Client) error {
			return getError(scoped.ListObjectParts(ctx, *plain.bucket, "key", 0, 0))
		}},
		{"list", func(scoped *client.Client) error { return getError(scoped.List(ctx, bucket, client.ListOptions{})) }},
		{"list", func(scoped *client.Client) error {
			return getError(scoped.ListVersions(ctx, bucket, client.ListOptions{}, ""))
		}},
		{"write", func(scoped *client.Client) error { return getError(putEmpty(ctx, scoped, bucket, "key", governance)) }},
		{"write", func(scoped *client.Client) error {
			return scoped.SetLegalHold(ctx, bucket, "key", "", client.LegalHoldOn)
		}},
		{"configure", func(scoped *client.Client) error {
			return scoped.SetLegalHold(ctx, bucket, "key", "", client.LegalHoldOff)
		}},
		{"write,delete", func(scoped *client.Client) error {
			return getError(putEmpty(ctx, scoped, *plain.bucket, "key", client.Lock{}))
		}},
		{"write,delete", func(scoped *client.Client) error {
			return getError(scoped.Update(ctx, *plain.bucket, "key", client.UpdateOptions{ReplaceMetadata: true}))
		}},
		{"delete", func(scoped *client.Client) error { return scoped.Delete(ctx, bucket, "key", client.Conditions{}) }},
		{"delete-versions", func(scoped *client.Client) error {
			return scoped.DeleteObject(ctx, bucket, client.Deletion{Key: "key", VersionID: newVersion(client.Lock{})}).Err
		}},
		{"delete-versions,bypass-governance", func(scoped *client.Client) error {
			deletion := client.Deletion{Key: "key", VersionID: newVersion(governance), BypassGovernance: true}
			return scoped.DeleteObject(ctx, bucket, deletion).Err
		}},
		{"write,bypass-governance", func(scoped *client.Client) error {
			options := client.RetentionOptions{VersionID: newVersion(governance), BypassGovernance: true}
			return scoped.SetRetention(ctx, bucket, "key", client.Retention{}, options)
		}},
		{"configure", func(scoped *client.Client) error { return scoped.SetObjectLock(ctx, bucket, client.ObjectLock{}) }},
		{"configure", func(scoped *client.Client) error {
			return errors.Join(getError(scoped.CreateBucket(ctx, bucket+"2")), scoped.DeleteBucket(ctx, bucket+"2"))
		}},
		{"configure,delete-versions", func(scoped *client.Client) error {
			return scoped.SetVersioning(ctx, *plain.bucket, client.VersioningSuspended)
		}},
		{"configure,write,delete-versions", func(scoped *client.Client) error {
			return scoped.SetLifecycle(ctx, bucket, []client.LifecycleRule{{AbortUploadDays: 9, RemovesDeleteMarkers: new(true)}})
		}},
		{"configure,delete,delete-versions", func(scoped *client.Client) error {
			return scoped.SetLifecycle(ctx, bucket, []client.LifecycleRule{{ExpirationDays: 9, NoncurrentDays: 9}})
		}},
	}
	for index, test := range calls {
		required := strings.Split(test.permissions, ",")
		for _, missing := range required {
			others := slices.DeleteFunc(accesskey.ListPermissionNames(), func(name string) bool { return name == missing })
			expected := client.ErrPermissionDenied
			if missing == "bypass-governance" {
				expected = client.ErrObjectLocked
			}
			if err := test.call(plain.withPermissions(t, others...).getGoClient()); !errors.Is(err, expected) {
				t.Errorf("call %d without %s returned %v, expected %v", index, missing, err, expected)
			}
		}
		if err := test.call(plain.withPermissions(t, required...).getGoClient()); err != nil {
			t.Errorf("call %d with %s returned %v", index, test.permissions, err)
		}
	}
	deletion := client.Deletion{Key: "key", VersionID: newVersion(governance), BypassGovernance: true}
	if err := owner.DeleteObject(ctx, bucket, deletion).Err; !errors.Is(err, client.ErrObjectLocked) {
		t.Errorf("the bypass of a key without listed permissions returned %v, expected %v", err, client.ErrObjectLocked)
	}
}

func testCallsWithoutAnEffectNeedTheirPermissions(t *testing.T, f *fixture) {
	f.put(t, "key", nil)
	upload, err := f.s3.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("key")})
	testcheck.RequireNoError(t, err)
	for _, test := range []struct{ permissions, method, target string }{
		{"list,write", http.MethodGet, "/key?uploadId=" + *upload.UploadId},
		{"list", http.MethodGet, "?max-keys=0"},
		{"list", http.MethodGet, "?list-type=2&max-keys=0"},
		{"list", http.MethodGet, "?versions=&max-keys=0"},
		{"list", http.MethodGet, "?uploads=&max-uploads=0"},
		{"write", http.MethodPut, "/key?acl="},
		{"configure", http.MethodPut, "?acl="},
	} {
		checkStatus := func(expected int, permissions ...string) {
			t.Helper()
			scoped := f.withPermissions(t, permissions...)
			scoped.checkStatus(t, scoped.newRequest(t, test.method, test.target, nil, "X-Amz-Acl", "private"), expected)
		}
		sufficient := strings.Split(test.permissions, ",")
		for _, permission := range sufficient {
			checkStatus(http.StatusOK, permission)
		}
		isSufficient := func(name string) bool { return slices.Contains(sufficient, name) }
		checkStatus(http.StatusForbidden, slices.DeleteFunc(accesskey.ListPermissionNames(), isSufficient)...)
	}
}

func testWriteOnlyKeyDestroysNothing(t *testing.T, f *fixture) {
	ctx := t.Context()
	content := newContent(1000)
	writer := f.withPermissions(t, "write")
	completeUpload := func(key string) error {
		upload, err := writer.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: &key})
		testcheck.RequireNoError(t, err)
		part, err := writer.s3.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: f.bucket, Key: &key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader("part"),
		})
		testcheck.RequireNoError(t, err)
		return getError(writer.s3.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: f.bucket, Key: &key, UploadId: upload.UploadId,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}},
		}))
	}
	checkErrorCode(t, getError(writer.s3.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: f.bucket})), "BucketAlreadyOwnedByYou")
	writer.put(t, "object", content)
	testcheck.RequireNoError(t, completeUpload("multipart"))
	checkErrorCode(t, getError(f.withPermissions(t, "write", "delete").s3.CopyObject(ctx, &s3.CopyObjectInput{
		Bucket: f.bucket, Key: new("object"), CopySource: new(*f.bucket + "/object"), MetadataDirective: types.MetadataDirectiveReplace,
	})), "AccessDenied")
	for _, versioning := range []client.Versioning{client.Unversioned, client.VersioningSuspended} {
		if versioning != client.Unversioned {
			testcheck.RequireNoError(t, f.getGoClient().SetVersioning(ctx, *f.bucket, versioning))
		}
		checkErrorCode(t, writer.tryPut(t, "object", []byte("other")), "AccessDenied")
		checkErrorCode(t, completeUpload("object"), "AccessDenied")
		f.checkContent(t, "object", s3.GetObjectInput{}, content)
	}
	testcheck.RequireNoError(t, f.getGoClient().SetVersioning(ctx, *f.bucket, client.VersioningEnabled))
	writer.put(t, "object", []byte("other"))
	f.checkContent(t, "object", s3.GetObjectInput{VersionId: new("null")}, content)

	tags := client.UpdateOptions{ReplaceTags: true, Attributes: client.Attributes{Tags: map[string]string{"expire": "yes"}}}
	testcheck.RequireNoError(t, getError(writer.getGoClient().Update(ctx, *f.bucket, "object", tags)))
	rule := client.LifecycleRule{Tags: []client.Tag{{Name: "expire", Value: "yes"}}, ExpirationDays: 1}
	testcheck.RequireNoError(t, f.getGoClient().SetLifecycle(ctx, *f.bucket, []client.LifecycleRule{rule}))
	if _, err := writer.getGoClient().Update(ctx, *f.bucket, "multipart", tags); !errors.Is(err, client.ErrPermissionDenied) {
		t.Errorf("setting the tag of a lifecycle rule returned %v, expected %v", err, client.ErrPermissionDenied)
	}
}

func testPrefixKeyStaysInItsPrefix(t *testing.T, f *fixture) {
	ctx := t.Context()
	scoped := f.withNewKey(t, devcluster.AccountName, admin.KeyScope{Prefix: "team/"})
	var objects []types.ObjectIdentifier
	for index := range 40 {
		for _, key := range []string{fmt.Sprint("team/", index), fmt.Sprint("team", index)} {
			f.put(t, key, nil)
			objects = append(objects, types.ObjectIdentifier{Key: &key})
		}
	}
	content := newContent(3 * testSegmentSize)
	scoped.put(t, "team/large", content)
	scoped.checkContent(t, "team/large", s3.GetObjectInput{}, content)
	scoped.checkGetError(t, "team0", s3.GetObjectInput{}, "AccessDenied")
	for _, err := range []error{
		scoped.tryPut(t, "other", nil),
		getError(scoped.s3.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: f.bucket, Prefix: new("team")})),
		getError(scoped.s3.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: f.bucket})),
		getError(scoped.s3.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: f.bucket})),
		getError(scoped.s3.CopyObject(ctx, &s3.CopyObjectInput{Bucket: f.bucket, Key: new("team/0"), CopySource: new(*f.bucket + "/team0")})),
		getError(scoped.s3.DeleteBucketLifecycle(ctx, &s3.DeleteBucketLifecycleInput{Bucket: f.bucket})),
	} {
		checkErrorCode(t, err, "AccessDenied")
	}
	result, err := scoped.s3.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{Objects: objects}})
	testcheck.RequireNoError(t, err)
	checkEqual(t, "deleted and denied counts", []int{len(result.Deleted), len(result.Errors)}, []int{40, 40})
	for prefix, expectedCount := range map[string]int{"team/": 1, "team": 41} {
		page, err := f.getGoClient().List(ctx, *f.bucket, client.ListOptions{Prefix: prefix})
		testcheck.RequireNoError(t, err)
		checkEqual(t, "object count with prefix "+prefix, len(page.Objects), expectedCount)
	}
}

func testKeyExpiresAndRotationKeepsItsScope(t *testing.T, f *fixture) {
	scope := admin.KeyScope{Permissions: []string{"read", "write"}, Prefix: "team/", Lifetime: time.Hour}
	key := f.withNewKey(t, devcluster.AccountName, scope).key
	rotated, err := f.cluster.Admin.RotateKey(t.Context(), key.AccessKey, time.Minute)
	testcheck.RequireNoError(t, err)
	checkEqual(t, "scope after a rotation", rotated.Scope, scope)
	checkEqual(t, "lifetime after a rotation", rotated.ExpiresAt.Sub(rotated.CreatedAt), time.Hour)

	expiring := f.withNewKey(t, devcluster.AccountName, admin.KeyScope{Lifetime: time.Second})
	devtest.WaitUntil(t, func(ctx context.Context) error {
		if _, err := expiring.getGoClient().GetBucket(ctx, *f.bucket); !errors.Is(err, client.ErrUnauthenticated) {
			return errors.Join(errors.New("the key has not expired"), err)
		}
		return nil
	})
}
