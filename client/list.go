package client

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"

	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/rpc/admission"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// MaxListLimit is the largest, and the default, number of entries in a page.
const MaxListLimit = objectlimit.MaxListEntries

// ListOptions selects a page of keys.
type ListOptions struct {
	Prefix string
	// Delimiter groups the keys that contain it after Prefix into common prefixes.
	Delimiter string
	// StartAfter excludes keys and common prefixes up to and including it.
	StartAfter string
	// Limit counts objects plus common prefixes. 0 means MaxListLimit.
	Limit int
}

// ObjectPage is a page of a listing. Both lists are in ascending byte order.
type ObjectPage struct {
	Objects        []Object
	CommonPrefixes []string
	IsTruncated    bool
	// NextStartAfter is the last key or common prefix of a truncated page.
	NextStartAfter string
}

// UploadPage is a page of unfinished uploads, ordered by key and creation time.
type UploadPage struct {
	Uploads        []Upload
	CommonPrefixes []string
	IsTruncated    bool
	// These continue a truncated page.
	NextStartAfter         string
	NextStartAfterUploadID string
}

// List returns one page of objects. It reflects every write that was
// acknowledged before the call.
func (client *Client) List(ctx context.Context, bucket string, options ListOptions) (ObjectPage, error) {
	ctx = admission.WithOperation(ctx)
	if err := options.validate(); err != nil {
		return ObjectPage{}, wrapError("list", bucket, "", err)
	}
	merged, err := client.listObjects(ctx, bucket, options, listPosition{key: options.StartAfter}, false)
	if err != nil {
		return ObjectPage{}, wrapError("list", bucket, "", err)
	}
	objects, commonPrefixes, next := merged.split()
	return ObjectPage{
		Objects:        convertAll(objects, convertObject),
		CommonPrefixes: commonPrefixes,
		IsTruncated:    merged.isTruncated,
		NextStartAfter: next.key,
	}, nil
}

// ListPages iterates over all pages of List. It stops after an error.
func (client *Client) ListPages(ctx context.Context, bucket string, options ListOptions) iter.Seq2[ObjectPage, error] {
	ctx = admission.WithOperation(ctx)
	return func(yield func(ObjectPage, error) bool) {
		for options := options; ; {
			page, err := client.List(ctx, bucket, options)
			if !yield(page, err) || !page.IsTruncated {
				return
			}
			options.StartAfter = page.NextStartAfter
		}
	}
}

// ListUploads returns one page of unfinished multipart uploads. If
// startAfterUploadID is set, the later uploads of key options.StartAfter are
// included.
func (client *Client) ListUploads(
	ctx context.Context, bucket string, options ListOptions, startAfterUploadID string,
) (UploadPage, error) {
	ctx = admission.WithOperation(ctx)
	uploadID, err := decodeIdentifier("upload ID", startAfterUploadID, ErrInvalidArgument)
	if err = errors.Join(err, options.validate()); err != nil {
		return UploadPage{}, wrapError("list uploads in", bucket, "", err)
	}
	start := listPosition{key: options.StartAfter, uploadID: string(uploadID)}
	merged, err := listBucket(ctx, client, bucket, start, options.getLimit(), listMethod[metadatapb.Upload]{
		order: func(upload *metadatapb.Upload) listPosition {
			return listPosition{key: upload.GetKey(), uploadID: string(upload.GetUploadId())}
		},
		sendCall: func(ctx context.Context, stub metadatapb.MetadataClient, call listCall) (listPage[metadatapb.Upload], bool, error) {
			response, err := stub.ListUploads(ctx, &metadatapb.ListUploadsRequest{
				BucketId: call.bucketID, Shard: call.scope.GetShards()[0], Scope: call.scope, Limit: uint32(call.limit),
				Prefix: options.Prefix, Delimiter: options.Delimiter,
				StartAfter: call.after.key, StartAfterUploadId: []byte(call.after.uploadID),
			})
			page := newListPage(
				response.GetUploads(), response.GetCommonPrefixes(), response.GetIsTruncated(), (*metadatapb.Upload).GetKey,
			)
			return page, response.GetCoversScope(), err
		},
	})
	if err != nil {
		return UploadPage{}, wrapError("list uploads in", bucket, "", err)
	}
	uploads, commonPrefixes, next := merged.split()
	return UploadPage{
		Uploads: convertAll(uploads, convertUpload), CommonPrefixes: commonPrefixes, IsTruncated: merged.isTruncated,
		NextStartAfter: next.key, NextStartAfterUploadID: hex.EncodeToString([]byte(next.uploadID)),
	}, nil
}

func (options ListOptions) validate() error {
	if options.Limit < 0 {
		return fmt.Errorf("limit is %d, expected at least 0: %w", options.Limit, ErrInvalidArgument)
	}
	return validateText(options.Prefix, options.Delimiter, options.StartAfter)
}

func (options ListOptions) getLimit() int {
	if options.Limit == 0 {
		return MaxListLimit
	}
	return min(options.Limit, MaxListLimit)
}

func (client *Client) listObjects(
	ctx context.Context, bucket string, options ListOptions, start listPosition, includesVersions bool,
) (listPage[metadatapb.Object], error) {
	method := listMethod[metadatapb.Object]{
		order: func(object *metadatapb.Object) listPosition { return listPosition{key: object.GetKey()} },
		sendCall: func(ctx context.Context, stub metadatapb.MetadataClient, call listCall) (listPage[metadatapb.Object], bool, error) {
			response, err := stub.ListObjects(ctx, &metadatapb.ListObjectsRequest{
				BucketId: call.bucketID, Shard: call.scope.GetShards()[0], Scope: call.scope, Limit: uint32(call.limit),
				Prefix: options.Prefix, Delimiter: options.Delimiter, IncludesVersions: includesVersions,
				StartAfter: call.after.key, StartAfterVersionId: call.after.versionID,
			})
			page := newListPage(
				response.GetObjects(), response.GetCommonPrefixes(), response.GetIsTruncated(), (*metadatapb.Object).GetKey,
			)
			return page, response.GetCoversScope(), err
		},
	}
	if includesVersions {
		method.order = getVersionPosition
	}
	return listBucket(ctx, client, bucket, start, options.getLimit(), method)
}
