package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/versionid"
	"github.com/nimbara/nimbara/internal/rpc/admission"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// CreateUpload starts a multipart upload and returns its ID. checksum has the
// algorithm and type that the parts will use, or is zero.
func (client *Client) CreateUpload(
	ctx context.Context, bucket, key string, attributes Attributes, checksum Checksum,
) (uploadID string, err error) {
	return client.CreateLockedUpload(ctx, bucket, key, attributes, checksum, Lock{})
}

// CreateLockedUpload is CreateUpload for an object that gets lock, as with PutOptions.Lock, when it is completed.
func (client *Client) CreateLockedUpload(
	ctx context.Context, bucket, key string, attributes Attributes, checksum Checksum, lock Lock,
) (uploadID string, err error) {
	ctx = admission.WithOperation(ctx)
	message, err := newAttributes(attributes, lock)
	if err != nil {
		return "", wrapError("create upload of", bucket, key, err)
	}
	response, err := withTicket(
		ctx,
		client,
		bucket,
		key,
		func(write pendingWrite) (*metadatapb.CreateUploadResponse, error) {
			return commitWrite(ctx, client, write, metadatapb.MetadataClient.CreateUpload,
				func(applyDeadline int64) *metadatapb.CreateUploadRequest {
					return &metadatapb.CreateUploadRequest{
						BucketId: write.bucketID, Key: key, Ticket: write.ticket, ApplyDeadline: applyDeadline,
						Attributes: message, Checksum: checksum.toProto(),
					}
				})
		},
	)
	return hex.EncodeToString(response.GetUploadId()), wrapError("create upload of", bucket, key, err)
}

// PartOptions configures PutPart.
type PartOptions struct {
	// ETag should be the hexadecimal MD5 of the part.
	ETag     string
	Checksum Checksum
	// Finalize is like PutOptions.Finalize.
	Finalize func(options *PartOptions) error
}

// PutPart stores a part, replacing an earlier one with the same number. body and
// size are as in Put.
func (client *Client) PutPart(
	ctx context.Context, bucket, key, uploadID string, partNumber int, body io.Reader, size int64, options PartOptions,
) (Part, error) {
	decodedID, err := decodeUploadID(uploadID)
	if err = errors.Join(err, validatePartNumber(partNumber, 1)); err != nil {
		return Part{}, wrapError("put part of", bucket, key, err)
	}
	var response *metadatapb.CommitPartResponse
	_, err = client.uploadContent(ctx, uploadRequest{
		bucket: bucket, key: key, body: body, size: size, maxSize: objectlimit.MaxPartSize,
		finalize: func() error {
			if options.Finalize == nil {
				return nil
			}
			return options.Finalize(&options)
		},
		commit: func(ctx context.Context, write pendingWrite, content *metadatapb.Content) (_ uint32, err error) {
			response, err = commitWrite(ctx, client, write, metadatapb.MetadataClient.CommitPart,
				func(applyDeadline int64) *metadatapb.CommitPartRequest {
					return &metadatapb.CommitPartRequest{
						BucketId: write.bucketID, Key: key, UploadId: decodedID, PartNumber: uint32(partNumber),
						Content: content, Etag: options.ETag, Checksum: options.Checksum.toProto(),
						ApplyDeadline: applyDeadline,
					}
				})
			return response.GetPieceCount(), err
		},
	})
	return convertPart(response.GetPart()), wrapError("put part of", bucket, key, err)
}

// PartPage is a page of parts in ascending order.
type PartPage struct {
	// Upload is zero in the listing of a completed object.
	Upload Upload
	// Object is the version that has the parts in such a listing. Pages with different versions do not combine.
	Object      Object
	Parts       []Part
	IsTruncated bool
}

// ListParts returns up to limit parts with a number above startAfterNumber. A
// limit of 0 means MaxListLimit.
func (client *Client) ListParts(
	ctx context.Context, bucket, key, uploadID string, startAfterNumber, limit int,
) (PartPage, error) {
	decodedID, err := decodeUploadID(uploadID)
	if err != nil {
		return PartPage{}, wrapError("list parts of", bucket, key, err)
	}
	return client.listParts(ctx, bucket, key, decodedID, "", startAfterNumber, limit)
}

// ListObjectParts is ListParts for the parts of the current object.
func (client *Client) ListObjectParts(
	ctx context.Context, bucket, key string, startAfterNumber, limit int,
) (PartPage, error) {
	return client.ListVersionParts(ctx, bucket, key, "", startAfterNumber, limit)
}

// ListVersionParts is ListObjectParts for the version with versionID, or the current one if that is empty.
func (client *Client) ListVersionParts(
	ctx context.Context, bucket, key, versionID string, startAfterNumber, limit int,
) (PartPage, error) {
	return client.listParts(ctx, bucket, key, nil, versionID, startAfterNumber, limit)
}

func (client *Client) listParts(
	ctx context.Context, bucket, key string, uploadID []byte, versionID string, startAfterNumber, limit int,
) (PartPage, error) {
	ctx = admission.WithOperation(ctx)
	options := ListOptions{Limit: limit}
	if err := errors.Join(options.validate(), versionid.Validate(versionID)); err != nil {
		return PartPage{}, wrapError("list parts of", bucket, key, err)
	}
	response, err := withKey(ctx, client, bucket, key, func(target location) (*metadatapb.ListPartsResponse, error) {
		return callShard(ctx, client, target.shard, metadatapb.MetadataClient.ListParts, &metadatapb.ListPartsRequest{
			BucketId:         target.bucketID,
			Key:              key,
			UploadId:         uploadID,
			VersionId:        versionID,
			StartAfterNumber: uint32(min(max(startAfterNumber, 0), objectlimit.MaxPartCount)),
			Limit:            uint32(options.getLimit()),
		})
	})
	page := PartPage{
		Upload:      convertUpload(response.GetUpload()),
		Object:      convertObject(response.GetObject()),
		Parts:       convertAll(response.GetParts(), convertPart),
		IsTruncated: response.GetIsTruncated(),
	}
	if err := cmp.Or(err, checkVersion(page.Object, versionID)); err != nil {
		return PartPage{}, wrapError("list parts of", bucket, key, err)
	}
	return page, nil
}

// CompletedPart selects a part for CompleteUpload.
type CompletedPart struct {
	Number int
	ETag   string
	// ChecksumValue must equal the part's Checksum.Value unless it is empty.
	ChecksumValue string
}

// CompleteOptions configures CompleteUpload.
type CompleteOptions struct {
	// Checksum is that of the whole object.
	Checksum   Checksum
	Conditions Conditions
	// ExpectedSize must equal the total size of the parts unless it is nil.
	ExpectedSize *int64
}

// CompleteUpload atomically makes parts, in ascending order, the object's content.
func (client *Client) CompleteUpload(
	ctx context.Context, bucket, key, uploadID string, parts []CompletedPart, options CompleteOptions,
) (Object, error) {
	ctx = admission.WithOperation(ctx)
	request, err := newCompleteRequest(key, uploadID, parts, options)
	if err != nil {
		return Object{}, wrapError("complete upload of", bucket, key, err)
	}
	response, err := withTicket(
		ctx,
		client,
		bucket,
		key,
		func(write pendingWrite) (*metadatapb.CompleteUploadResponse, error) {
			return commitWrite(ctx, client, write, metadatapb.MetadataClient.CompleteUpload,
				func(applyDeadline int64) *metadatapb.CompleteUploadRequest {
					request.BucketId = write.bucketID
					request.Ticket = write.ticket
					request.ApplyDeadline = applyDeadline
					return request
				})
		},
	)
	if err != nil {
		return Object{}, wrapError("complete upload of", bucket, key, err)
	}
	return convertObject(response.GetObject()), nil
}

func newCompleteRequest(
	key, uploadID string, parts []CompletedPart, options CompleteOptions,
) (request *metadatapb.CompleteUploadRequest, err error) {
	request = &metadatapb.CompleteUploadRequest{Key: key, Checksum: options.Checksum.toProto()}
	if request.UploadId, err = decodeUploadID(uploadID); err != nil {
		return nil, err
	}
	if request.Conditions, err = options.Conditions.toProto(); err != nil {
		return nil, err
	}
	if options.ExpectedSize != nil {
		request.ExpectedSize = new(uint64(*options.ExpectedSize))
	}
	for _, part := range parts {
		err := errors.Join(validatePartNumber(part.Number, 1), validateText(part.ETag, part.ChecksumValue))
		if err != nil {
			return nil, err
		}
		request.Parts = append(
			request.Parts,
			&metadatapb.CompletedPart{Number: uint32(part.Number), Etag: part.ETag, ChecksumValue: part.ChecksumValue},
		)
	}
	return request, nil
}

// AbortUpload discards a multipart upload and its parts.
func (client *Client) AbortUpload(ctx context.Context, bucket, key, uploadID string) error {
	ctx = admission.WithOperation(ctx)
	decodedID, err := decodeUploadID(uploadID)
	if err == nil {
		_, err = withTicket(
			ctx,
			client,
			bucket,
			key,
			func(write pendingWrite) (*metadatapb.AbortUploadResponse, error) {
				return commitWrite(ctx, client, write, metadatapb.MetadataClient.AbortUpload,
					func(applyDeadline int64) *metadatapb.AbortUploadRequest {
						return &metadatapb.AbortUploadRequest{
							BucketId: write.bucketID, Key: key, Ticket: write.ticket, ApplyDeadline: applyDeadline,
							UploadId: decodedID,
						}
					})
			},
		)
	}
	return wrapError("abort upload of", bucket, key, err)
}

func decodeUploadID(uploadID string) ([]byte, error) {
	if uploadID == "" {
		return nil, fmt.Errorf("upload ID is empty: %w", ErrUploadNotFound)
	}
	return decodeIdentifier("upload ID", uploadID, ErrUploadNotFound)
}

func validatePartNumber(partNumber, minimum int) error {
	if partNumber < minimum || partNumber > objectlimit.MaxPartCount {
		return fmt.Errorf("part number is %d, expected 1 to %d: %w",
			partNumber, objectlimit.MaxPartCount, ErrInvalidArgument)
	}
	return nil
}
