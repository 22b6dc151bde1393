package client

import (
	"context"
	"io"
	"time"

	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// UnknownSize is the size of a body whose length is not known in advance.
const UnknownSize = -1

// PutOptions configures Put.
type PutOptions struct {
	// ETag has no quotes. If it is empty, the coordinator assigns an opaque one.
	ETag       string
	Checksum   Checksum
	Attributes Attributes
	Conditions Conditions
	// Lock needs a bucket with object lock. Without a retention, the version gets the bucket's default.
	Lock Lock
	// StartedAt is the time at which the source was opened, for Object.UploadDate. The default is that of the call.
	StartedAt time.Time
	// Finalize, if set, is called once on the calling goroutine, after the body
	// has returned io.EOF and before the commit. It may change the fields above.
	// Its error aborts the upload and is returned wrapped.
	Finalize func(options *PutOptions) error

	// source is set by RequireUnchangedSource.
	source *Object
}

// RequireUnchangedSource keeps a copy onto its own key from undoing a concurrent write. source is the result of
// the Get with versionID. If that is empty, a change gives ErrPreconditionFailed or ErrObjectNotFound, and otherwise
// ErrObjectChanged, from feature version 5.
func (options *PutOptions) RequireUnchangedSource(source Object, versionID string) {
	if versionID != "" {
		options.source = &source
		return
	}
	options.Conditions.IfVersion = source.Version
	options.Conditions.IfUpdateCount = &source.UpdateCount
}

// PutResult describes an acknowledged upload.
type PutResult struct {
	Object
	// PieceCount is the number of confirmed pieces at acknowledgement, in the
	// segment that has the fewest. It is 0 for an empty object.
	PieceCount int
}

// Put reads body to io.EOF and atomically stores it as the object. size is the
// exact length of body, or UnknownSize.
//
// If it returns nil, every segment is durably committed with at least 35 pieces.
// A read error, which is returned wrapped, and ErrBodySize commit nothing. body
// is read only on the calling goroutine.
func (client *Client) Put(
	ctx context.Context, bucket, key string, body io.Reader, size int64, options PutOptions,
) (PutResult, error) {
	if options.StartedAt.IsZero() {
		options.StartedAt = time.Now()
	}
	var conditions *metadatapb.Conditions
	var attributes *metadatapb.Attributes
	var source *metadatapb.SourceVersion
	var response *metadatapb.CommitObjectResponse
	pieceCount, err := client.uploadContent(ctx, uploadRequest{
		bucket: bucket, key: key, body: body, size: size, maxSize: objectlimit.MaxObjectSize,
		finalize: func() (err error) {
			if options.Finalize != nil {
				if err := options.Finalize(&options); err != nil {
					return err
				}
			}
			if conditions, err = options.Conditions.toProto(); err != nil {
				return err
			}
			if source, err = options.source.toSourceVersion(); err != nil {
				return err
			}
			attributes, err = newAttributes(options.Attributes, options.Lock)
			return err
		},
		commit: func(ctx context.Context, write pendingWrite, content *metadatapb.Content) (_ uint32, err error) {
			response, err = commitWrite(ctx, client, write, metadatapb.MetadataClient.CommitObject,
				func(applyDeadline int64) *metadatapb.CommitObjectRequest {
					now := time.Now() // The start is relative to it, because the wall clock may have jumped since.
					return &metadatapb.CommitObjectRequest{
						BucketId: write.bucketID, Key: key, Content: content, ApplyDeadline: applyDeadline,
						Etag: options.ETag, Checksum: options.Checksum.toProto(),
						Attributes: attributes, Conditions: conditions, Source: source,
						StartedUnixNanos: now.Add(options.StartedAt.Sub(now)).UnixNano(), SentUnixNanos: now.UnixNano(),
					}
				})
			return response.GetPieceCount(), err
		},
	})
	if err != nil {
		return PutResult{}, wrapError("put", bucket, key, err)
	}
	return PutResult{Object: convertObject(response.GetObject()), PieceCount: pieceCount}, nil
}
