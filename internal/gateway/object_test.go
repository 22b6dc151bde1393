package gateway_test

import (
	"bytes"
	"crypto/hmac"
	"crypto/md5"
	"crypto/sha1"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/gateway/gatewaytest"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

func testObjectsRoundTrip(t *testing.T, f *fixture) {
	for key, size := range map[string]int{
		"empty":         0,
		"directory/":    1,
		"a b+c%2F?#&=é": 29 << 10,
		"a//b":          testSegmentSize,
		"/leading":      2*testSegmentSize + 1,
	} {
		content := newContent(size)
		f.put(t, key, content)
		output := f.checkContent(t, key, s3.GetObjectInput{}, content)
		checkEqual(t, "ETag", aws.ToString(output.ETag), computeETag(content))
		checkEqual(t, "CRC32", aws.ToString(output.ChecksumCRC32), computeCRC32(content))

		_, err := f.s3.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: f.bucket})
		checkErrorCode(t, err, "BucketNotEmpty")
		for range 2 {
			_, err = f.s3.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: &key})
			testcheck.RequireNoError(t, err)
		}
		f.checkAbsent(t, key)
	}
	_, err := f.s3.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: f.bucket})
	testcheck.RequireNoError(t, err)
	f.checkGetError(t, "empty", s3.GetObjectInput{}, "NoSuchBucket")
}

func testRangesSelectExactBytes(t *testing.T, f *fixture) {
	const size = 2*testSegmentSize + 100
	content := newContent(size)
	f.put(t, "object", content)
	for header, bounds := range map[string][2]int{
		"bytes=0-0":             {0, 1},
		"bytes=1048570-1048580": {1048570, 1048581},
		"bytes=2097152-":        {2097152, size},
		"bytes=5-99999999":      {5, size},
		"bytes=-101":            {size - 101, size},
		"bytes=-99999999":       {0, size},
	} {
		output := f.checkContent(t, "object", s3.GetObjectInput{Range: &header}, content[bounds[0]:bounds[1]])
		checkEqual(
			t,
			"Content-Range",
			aws.ToString(output.ContentRange),
			fmt.Sprintf("bytes %d-%d/%d", bounds[0], bounds[1]-1, size),
		)
	}
	f.checkGetError(t, "object", s3.GetObjectInput{Range: new(fmt.Sprintf("bytes=%d-", size))}, "InvalidRange")
	f.put(t, "empty", nil)
	f.checkContent(t, "empty", s3.GetObjectInput{Range: new("bytes=-5")}, nil)

	for etag, expectedStatus := range map[string]int{computeETag(content): http.StatusPartialContent, `"other"`: http.StatusOK} {
		status, _ := f.send(t, f.newRequest(t, http.MethodGet, "/object", nil, "Range", "bytes=1-2", "If-Range", etag))
		checkEqual(t, "status with If-Range", status, expectedStatus)
	}
}

func testAttributesAreStored(t *testing.T, f *fixture) {
	// An HTTP server must not interpret this content type.
	const contentType = "multipart/form-data; boundary=b"
	metadata, content := map[string]string{"owner": "A B"}, newContent(100)
	_, err := f.s3.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket:          f.bucket,
		Key:             new("object"),
		Body:            bytes.NewReader(content),
		Metadata:        metadata,
		Tagging:         new("a=1&b=2"),
		ContentType:     new(contentType),
		ContentEncoding: new("br"),
		CacheControl:    new("no-cache"),
		ContentMD5:      new(computeMD5(content)),
	})
	testcheck.RequireNoError(t, err)
	head, err := f.s3.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: f.bucket, Key: new("object")})
	testcheck.RequireNoError(t, err)
	checkEqual(t, "metadata", head.Metadata, metadata)
	checkEqual(
		t,
		"headers",
		aws.ToStringSlice([]*string{head.ContentType, head.ContentEncoding, head.CacheControl, head.ETag}),
		[]string{contentType, "br", "no-cache", computeETag(content)},
	)
	checkEqual(t, "tag count", aws.ToInt32(head.TagCount), 2)

	tags := []types.Tag{{Key: new("c"), Value: new("3")}}
	_, err = f.s3.PutObjectTagging(
		t.Context(),
		&s3.PutObjectTaggingInput{Bucket: f.bucket, Key: new("object"), Tagging: &types.Tagging{TagSet: tags}},
	)
	testcheck.RequireNoError(t, err)
	tagging, err := f.s3.GetObjectTagging(t.Context(), &s3.GetObjectTaggingInput{Bucket: f.bucket, Key: new("object")})
	testcheck.RequireNoError(t, err)
	checkEqual(t, "tags", tagging.TagSet, tags)
	checkEqual(
		t, "metadata after tagging", f.checkContent(t, "object", s3.GetObjectInput{}, content).Metadata, metadata,
	)
}

func testConditionsAreEnforced(t *testing.T, f *fixture) {
	first, second := newContent(1), newContent(2)
	putIf := func(content []byte, ifMatch, ifNoneMatch *string) error {
		_, err := f.s3.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket:      f.bucket,
			Key:         new("object"),
			Body:        bytes.NewReader(content),
			IfMatch:     ifMatch,
			IfNoneMatch: ifNoneMatch,
		})
		return err
	}
	firstETag, secondETag := new(computeETag(first)), new(computeETag(second))
	checkErrorCode(t, putIf(first, firstETag, nil), "NoSuchKey")
	testcheck.RequireNoError(t, putIf(first, nil, new("*")))
	checkErrorCode(t, putIf(second, nil, new("*")), "PreconditionFailed")
	checkErrorCode(t, putIf(second, secondETag, nil), "PreconditionFailed")
	_, err := f.s3.DeleteObject(
		t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: new("object"), IfMatch: secondETag},
	)
	checkErrorCode(t, err, "PreconditionFailed")

	output := f.checkContent(t, "object", s3.GetObjectInput{IfMatch: new(*secondETag + ", " + *firstETag)}, first)
	f.checkContent(t, "object", s3.GetObjectInput{IfUnmodifiedSince: output.LastModified}, first)
	f.checkGetError(t, "object", s3.GetObjectInput{IfModifiedSince: output.LastModified}, "NotModified")
	f.checkGetError(t, "object", s3.GetObjectInput{IfNoneMatch: firstETag}, "NotModified")
	testcheck.RequireNoError(t, putIf(second, firstETag, nil))
	f.checkGetError(t, "object", s3.GetObjectInput{IfMatch: firstETag}, "PreconditionFailed")
}

func testListingsPageThroughAllKeys(t *testing.T, f *fixture) {
	for _, key := range []string{"a\x01", "b c+d", "c/1", "c/2", "c0", "d/1", "é"} {
		f.put(t, key, nil)
	}
	expected := []string{"a\x01", "b c+d", "c/", "c0", "d/", "é"}
	delimiter, limit, encoding := new("/"), new(int32(1)), types.EncodingTypeUrl
	decode := func(encoded *string) *string {
		if encoded == nil {
			return nil
		}
		decoded, err := url.QueryUnescape(*encoded)
		testcheck.RequireNoError(t, err)
		return &decoded
	}
	// Each function returns the one entry of a page and the position of the next page.
	getEntry := func(objects []types.Object, prefixes []types.CommonPrefix) *string {
		checkEqual(t, "entry count", len(objects)+len(prefixes), 1)
		if len(objects) > 0 {
			return objects[0].Key
		}
		return prefixes[0].Prefix
	}
	for name, listPage := range map[string]func(position *string) (entry, next *string){
		"ListObjects": func(position *string) (*string, *string) {
			page, err := f.s3.ListObjects(t.Context(), &s3.ListObjectsInput{Bucket: f.bucket, Delimiter: delimiter, MaxKeys: limit, EncodingType: encoding, Marker: position})
			testcheck.RequireNoError(t, err)
			return getEntry(page.Contents, page.CommonPrefixes), decode(page.NextMarker)
		},
		"ListObjectsV2": func(position *string) (*string, *string) {
			page, err := f.s3.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: f.bucket, Delimiter: delimiter, MaxKeys: limit, EncodingType: encoding, ContinuationToken: position})
			testcheck.RequireNoError(t, err)
			return getEntry(page.Contents, page.CommonPrefixes), page.NextContinuationToken
		},
		"ListObjectVersions": func(position *string) (*string, *string) {
			page, err := f.s3.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: f.bucket, Delimiter: delimiter, MaxKeys: limit, EncodingType: encoding, KeyMarker: position})
			testcheck.RequireNoError(t, err)
			var objects []types.Object
			for _, version := range page.Versions {
				checkEqual(t, "version ID", aws.ToString(version.VersionId), "null")
				objects = append(objects, types.Object{Key: version.Key})
			}
			return getEntry(objects, page.CommonPrefixes), decode(page.NextKeyMarker)
		},
	} {
		var actual []string
		for entry, next := listPage(nil); len(actual) <= len(expected); entry, next = listPage(next) {
			if actual = append(actual, *decode(entry)); next == nil {
				break
			}
		}
		checkEqual(t, name, actual, expected)
	}
}

func testBucketListingPages(t *testing.T, f *fixture) {
	expected := []string{*f.bucket, *f.bucket + "-a", *f.bucket + "-b"}
	for _, name := range expected[1:] {
		_, err := f.s3.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &name})
		testcheck.RequireNoError(t, err)
	}
	var actual [][]string
	for pages := s3.NewListBucketsPaginator(f.s3, &s3.ListBucketsInput{Prefix: f.bucket, MaxBuckets: new(int32(2))}); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		testcheck.RequireNoError(t, err)
		var names []string
		for _, bucket := range page.Buckets {
			names = append(names, *bucket.Name)
		}
		actual = append(actual, names)
	}
	checkEqual(t, "pages", actual, [][]string{expected[:2], expected[2:]})
}

func testCopiesPreserveBytes(t *testing.T, f *fixture) {
	content, metadata := newContent(testSegmentSize+7), map[string]string{"a": "1"}
	f.put(t, "a b", content)
	source := new(*f.bucket + "/a%20b")
	before, err := f.cluster.Client.Head(t.Context(), *f.bucket, "a b")
	testcheck.RequireNoError(t, err)

	_, err = f.s3.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: f.bucket, Key: new("a b"), CopySource: source})
	checkErrorCode(t, err, "InvalidRequest")
	_, err = f.s3.CopyObject(t.Context(), &s3.CopyObjectInput{
		Bucket:            f.bucket,
		Key:               new("a b"),
		CopySource:        source,
		MetadataDirective: types.MetadataDirectiveReplace,
		Metadata:          metadata,
	})
	testcheck.RequireNoError(t, err)
	after, err := f.cluster.Client.Head(t.Context(), *f.bucket, "a b")
	testcheck.RequireNoError(t, err)
	checkEqual(t, "content version after a copy onto itself", after.Version, before.Version)

	other := f.withNewBucket(t)
	_, err = f.s3.CopyObject(
		t.Context(),
		&s3.CopyObjectInput{
			Bucket:            other.bucket,
			Key:               new("copy"),
			CopySource:        source,
			CopySourceIfMatch: new(`"other"`),
		},
	)
	checkErrorCode(t, err, "PreconditionFailed")
	other.checkAbsent(t, "copy")
	_, err = f.s3.CopyObject(
		t.Context(), &s3.CopyObjectInput{Bucket: other.bucket, Key: new("copy"), CopySource: source},
	)
	testcheck.RequireNoError(t, err)
	checkEqual(t, "copied metadata", other.checkContent(t, "copy", s3.GetObjectInput{}, content).Metadata, metadata)
}

func testMultipartUploadsCombineChecksums(t *testing.T, f *fixture) {
	first, source := newContent(5<<20), newContent(1000)
	second := source[10:20]
	whole := slices.Concat(first, second)
	f.put(t, "source", source)
	firstDigest, secondDigest := md5.Sum(first), md5.Sum(second)
	partCRCs := binary.BigEndian.AppendUint32(
		binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(first)), crc32.ChecksumIEEE(second),
	)

	for checksumType, expectedChecksum := range map[types.ChecksumType]string{
		types.ChecksumTypeFullObject: computeCRC32(whole),
		types.ChecksumTypeComposite:  computeCRC32(partCRCs) + "-2",
	} {
		key := string(checksumType)
		upload, err := f.s3.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{
			Bucket: f.bucket, Key: &key, ChecksumAlgorithm: types.ChecksumAlgorithmCrc32, ChecksumType: checksumType,
		})
		testcheck.RequireNoError(t, err)
		uploaded, err := f.s3.UploadPart(t.Context(), &s3.UploadPartInput{
			Bucket:     f.bucket,
			Key:        &key,
			UploadId:   upload.UploadId,
			PartNumber: new(int32(1)),
			Body:       bytes.NewReader(first),
		})
		testcheck.RequireNoError(t, err)
		copied, err := f.s3.UploadPartCopy(t.Context(), &s3.UploadPartCopyInput{
			Bucket: f.bucket, Key: &key, UploadId: upload.UploadId, PartNumber: new(int32(7)),
			CopySource: new(*f.bucket + "/source"), CopySourceRange: new("bytes=10-19"),
		})
		testcheck.RequireNoError(t, err)
		completion := &s3.CompleteMultipartUploadInput{
			Bucket: f.bucket, Key: &key, UploadId: upload.UploadId, ChecksumCRC32: new(computeCRC32(first)),
			MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{
				{PartNumber: new(int32(1)), ETag: uploaded.ETag, ChecksumCRC32: uploaded.ChecksumCRC32},
				{
					PartNumber:    new(int32(7)),
					ETag:          copied.CopyPartResult.ETag,
					ChecksumCRC32: copied.CopyPartResult.ChecksumCRC32,
				},
			}},
		}
		_, err = f.s3.CompleteMultipartUpload(t.Context(), completion)
		checkErrorCode(t, err, "BadDigest")
		f.checkAbsent(t, key)

		completion.ChecksumCRC32 = &expectedChecksum
		for range 2 {
			_, err = f.s3.CompleteMultipartUpload(t.Context(), completion)
			testcheck.RequireNoError(t, err)
		}
		output := f.checkContent(t, key, s3.GetObjectInput{}, whole)
		checkEqual(t, "checksum", aws.ToString(output.ChecksumCRC32), expectedChecksum)
		checkEqual(
			t,
			"ETag",
			aws.ToString(output.ETag),
			fmt.Sprintf(`"%x-2"`, md5.Sum(append(firstDigest[:], secondDigest[:]...))),
		)
		f.checkContent(t, key, s3.GetObjectInput{PartNumber: new(int32(2))}, second)
	}
}

func testPresignedV2Requests(t *testing.T, f *fixture) {
	sendPresigned := func(signer *fixture, method, content string) (int, string) {
		path, expires := "/"+*f.bucket+"/a%20b", time.Now().Add(time.Hour).Unix()
		digest := hmac.New(sha1.New, []byte(signer.key.SecretKey))
		digest.Write(fmt.Appendf(nil, "%s\n\n\n%d\n%s", method, expires, path))
		target := fmt.Sprintf(
			"%s%s?AWSAccessKeyId=%s&Expires=%d&Signature=%s",
			f.URL,
			path,
			signer.key.AccessKey,
			expires,
			url.QueryEscape(base64.StdEncoding.EncodeToString(digest.Sum(nil))),
		)
		request, err := http.NewRequestWithContext(t.Context(), method, target, strings.NewReader(content))
		testcheck.RequireNoError(t, err)
		return f.send(t, request)
	}
	status, _ := sendPresigned(f, http.MethodPut, "content")
	checkEqual(t, "PUT status", status, http.StatusOK)

	readOnly := f.withNewKey(t, devcluster.AccountName, admin.KeyScope{ReadOnly: true})
	status, _ = sendPresigned(readOnly, http.MethodPut, "other")
	checkEqual(t, "PUT status with a read-only key", status, http.StatusForbidden)
	status, _ = sendPresigned(
		f.withKey(client.Credentials{AccessKey: f.key.AccessKey, SecretKey: "wrong"}), http.MethodDelete, "",
	)
	checkEqual(t, "DELETE status with a wrong secret", status, http.StatusForbidden)
	_, body := sendPresigned(readOnly, http.MethodGet, "")
	checkEqual(t, "GET body", body, "content")
	f.checkContent(t, "a b", s3.GetObjectInput{}, []byte("content"))
}

func testPresignedAndVirtualHostedRequests(t *testing.T, f *fixture) {
	scheme, _, _ := strings.Cut(f.URL, ":")
	presigner := s3.NewPresignClient(f.NewS3Client(f.key, func(options *s3.Options) {
		options.BaseEndpoint, options.UsePathStyle = new(scheme+"://"+gatewaytest.Domain), false
	}))
	put, err := presigner.PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: new("a/b c")})
	testcheck.RequireNoError(t, err)
	get, err := presigner.PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: new("a/b c")})
	testcheck.RequireNoError(t, err)
	if !strings.HasPrefix(get.URL, scheme+"://"+*f.bucket+".") {
		t.Fatalf("URL %s is not virtual-hosted", get.URL)
	}
	sendUnsigned := func(method, target string, body io.Reader) (int, string) {
		request, err := http.NewRequestWithContext(t.Context(), method, target, body)
		testcheck.RequireNoError(t, err)
		return f.send(t, request)
	}
	status, _ := sendUnsigned(http.MethodPut, put.URL, strings.NewReader("content"))
	checkEqual(t, "PUT status", status, http.StatusOK)
	f.checkContent(t, "a/b c", s3.GetObjectInput{}, []byte("content"))
	_, body := sendUnsigned(http.MethodGet, get.URL, nil)
	checkEqual(t, "GET body", body, "content")

	withoutSignature, _, _ := strings.Cut(get.URL, "?")
	for _, target := range []string{withoutSignature, put.URL} {
		status, _ = sendUnsigned(http.MethodGet, target, nil)
		checkEqual(t, "status without a valid signature", status, http.StatusForbidden)
	}
}
