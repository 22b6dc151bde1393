package e2e

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func requireErrorIs(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func TestClientAPI(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.NewShape(42), nil)
	for name, test := range map[string]func(*testing.T, *client.Client, string){
		"conditions": testClientConditions, "multipart": testClientMultipart, "listing": testClientListing,
	} {
		t.Run(name, func(t *testing.T) {
			_, err := cluster.Client.CreateBucket(t.Context(), name)
			testcheck.RequireNoError(t, err)
			test(t, cluster.Client, name)
		})
	}
	t.Run("recreated bucket", func(t *testing.T) {
		other, err := cluster.NewClient()
		testcheck.RequireNoError(t, err)
		defer other.Close()
		for range 2 {
			_, err = other.CreateBucket(t.Context(), "recreated")
			testcheck.RequireNoError(t, err)
			_, err = cluster.Client.Put(
				t.Context(), "recreated", "key", strings.NewReader("content"), client.UnknownSize, client.PutOptions{},
			)
			testcheck.RequireNoError(t, err)
			testcheck.RequireNoError(t, other.Delete(t.Context(), "recreated", "key", client.Conditions{}))
			testcheck.RequireNoError(t, other.DeleteBucket(t.Context(), "recreated"))
		}
		_, err = cluster.Client.Head(t.Context(), "recreated", "key")
		requireErrorIs(t, err, client.ErrBucketNotFound)
	})
}

func testClientConditions(t *testing.T, api *client.Client, bucket string) {
	ctx, createOnly := t.Context(), client.PutOptions{ETag: "first", Conditions: client.Conditions{IfNoneMatch: "*"}}
	first, err := api.Put(ctx, bucket, "key", strings.NewReader("1"), 1, createOnly)
	testcheck.RequireNoError(t, err)
	_, err = api.Put(ctx, bucket, "key", strings.NewReader("2"), 1, createOnly)
	requireErrorIs(t, err, client.ErrPreconditionFailed)
	requireErrorIs(t, api.Delete(ctx, bucket, "key", client.Conditions{IfMatch: "other"}), client.ErrPreconditionFailed)

	_, err = api.Update(ctx, bucket, "key", client.UpdateOptions{
		ReplaceTags: true,
		Attributes:  client.Attributes{Tags: map[string]string{"class": "cold"}},
		Conditions:  client.Conditions{IfVersion: first.Version},
	})
	testcheck.RequireNoError(t, err)
	object, err := api.Head(ctx, bucket, "key")
	if err != nil || object.ETag != "first" || object.Attributes.Tags["class"] != "cold" {
		t.Fatalf("Head returned %+v and %v, expected the first version with its new tag", object, err)
	}
	_, err = api.WithCredentials(client.Credentials{AccessKey: "unknown", SecretKey: "unknown"}).Head(
		ctx, bucket, "key",
	)
	requireErrorIs(t, err, client.ErrUnauthenticated)

	testcheck.RequireNoError(t, api.Delete(ctx, bucket, "key", client.Conditions{IfMatch: "first"}))
	requireErrorIs(t, api.Delete(ctx, bucket, "key", client.Conditions{}), client.ErrObjectNotFound)
}

func testClientMultipart(t *testing.T, api *client.Client, bucket string) {
	ctx, content := t.Context(), make([]byte, 5<<20+1000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	var uploadIDs []string
	for range 3 {
		uploadID, err := api.CreateUpload(ctx, bucket, "key", client.Attributes{}, client.Checksum{})
		testcheck.RequireNoError(t, err)
		uploadIDs = append(uploadIDs, uploadID)
	}
	var listedIDs []string
	for page := (client.UploadPage{IsTruncated: true}); page.IsTruncated; {
		var err error
		page, err = api.ListUploads(
			ctx, bucket, client.ListOptions{StartAfter: page.NextStartAfter, Limit: 1}, page.NextStartAfterUploadID,
		)
		testcheck.RequireNoError(t, err)
		listedIDs = append(listedIDs, page.Uploads[0].UploadID)
	}
	if !slices.Equal(listedIDs, slices.Sorted(slices.Values(uploadIDs))) {
		t.Fatalf("ListUploads returned %v, expected %v", listedIDs, uploadIDs)
	}

	var parts []client.CompletedPart
	for data := range slices.Chunk(content, 5<<20) {
		part, err := api.PutPart(
			ctx,
			bucket,
			"key",
			uploadIDs[0],
			len(parts)+1,
			bytes.NewReader(data),
			int64(len(data)),
			client.PartOptions{ETag: fmt.Sprintf("%x", md5.Sum(data))},
		)
		testcheck.RequireNoError(t, err)
		parts = append(parts, client.CompletedPart{Number: part.Number, ETag: part.ETag})
	}
	if page, err := api.ListParts(ctx, bucket, "key", uploadIDs[0], 1, 0); err != nil || len(page.Parts) != 1 ||
		page.Parts[0].Size != 1000 {
		t.Fatalf("ListParts returned %+v and %v, expected the second part", page, err)
	}
	_, err := api.CompleteUpload(ctx, bucket, "key", uploadIDs[0], parts, client.CompleteOptions{})
	testcheck.RequireNoError(t, err)
	for partNumber, expected := range [][]byte{content, content[:5<<20], content[5<<20:]} {
		reader, err := api.Get(ctx, bucket, "key", client.GetOptions{PartNumber: partNumber})
		testcheck.RequireNoError(t, err)
		actual, err := io.ReadAll(reader)
		if err = errors.Join(err, reader.Close()); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("part number %d returned %d bytes and %v, expected %d matching bytes",
				partNumber, len(actual), err, len(expected))
		}
	}
	testcheck.RequireNoError(t, api.AbortUpload(ctx, bucket, "key", uploadIDs[1]))
	_, err = api.ListParts(ctx, bucket, "key", uploadIDs[1], 0, 0)
	requireErrorIs(t, err, client.ErrUploadNotFound)
}

func testClientListing(t *testing.T, api *client.Client, bucket string) {
	var deletions []client.Deletion
	var expected []string
	for index := range 10 {
		expected = append(expected, fmt.Sprint(index), fmt.Sprint(index, "/"))
		for _, suffix := range []string{"", "/a", "/b", "/c/d"} {
			key := fmt.Sprint(index) + suffix
			_, err := api.Put(t.Context(), bucket, key, strings.NewReader(""), 0, client.PutOptions{})
			testcheck.RequireNoError(t, err)
			deletions = append(deletions, client.Deletion{Key: key})
		}
	}
	var actual []string
	for page, err := range api.ListPages(t.Context(), bucket, client.ListOptions{Delimiter: "/", Limit: 3}) {
		testcheck.RequireNoError(t, err)
		names := page.CommonPrefixes
		for _, object := range page.Objects {
			names = append(names, object.Key)
		}
		actual = append(actual, slices.Sorted(slices.Values(names))...)
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("pages contain %v, expected %v", actual, expected)
	}
	results, err := api.DeleteMany(
		t.Context(), bucket, append(deletions, client.Deletion{Key: "absent"}, client.Deletion{}),
	)
	testcheck.RequireNoError(t, errors.Join(err, errors.Join(results[:len(deletions)]...)))
	requireErrorIs(t, results[len(deletions)], client.ErrObjectNotFound)
	requireErrorIs(t, results[len(deletions)+1], client.ErrInvalidArgument)
	testcheck.RequireNoError(t, api.DeleteBucket(t.Context(), bucket))
}
