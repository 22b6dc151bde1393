package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/nimbara/nimbara/internal/model/versionid"
	"github.com/nimbara/nimbara/internal/rpc/admission"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// Head describes the current version of an object.
func (client *Client) Head(ctx context.Context, bucket, key string) (Object, error) {
	object, _, err := client.HeadPart(ctx, bucket, key, 0)
	return object, err
}

// HeadPart is Head that also describes one part, unless partNumber is 0. Part 1
// of an object without parts is the whole object.
func (client *Client) HeadPart(ctx context.Context, bucket, key string, partNumber int) (Object, Part, error) {
	return client.HeadVersion(ctx, bucket, key, "", partNumber)
}

// HeadVersion is HeadPart for the version with versionID, or the current one if that is empty.
func (client *Client) HeadVersion(
	ctx context.Context, bucket, key, versionID string, partNumber int,
) (Object, Part, error) {
	ctx = admission.WithOperation(ctx)
	response, err := withKey(ctx, client, bucket, key, func(target location) (*metadatapb.HeadObjectResponse, error) {
		if err := errors.Join(validatePartNumber(partNumber, 0), versionid.Validate(versionID)); err != nil {
			return nil, err
		}
		return callShard(ctx, client, target.shard, metadatapb.MetadataClient.HeadObject, &metadatapb.HeadObjectRequest{
			BucketId: target.bucketID, Key: key, PartNumber: uint32(partNumber),
			VersionId: versionID, AcceptsDeleteMarker: true,
		})
	})
	object := convertObject(response.GetObject())
	if err := cmp.Or(err, checkVersion(object, versionID)); err != nil {
		return Object{}, Part{}, wrapError("head", bucket, key, err)
	}
	return object, convertPart(response.GetPart()), nil
}

// UpdateOptions selects what Update changes.
type UpdateOptions struct {
	// VersionID, if set, selects that version instead of the current one.
	VersionID  string
	Attributes Attributes
	// ReplaceMetadata replaces the content headers, the user metadata and the
	// modification time.
	ReplaceMetadata bool
	// ReplaceTags replaces the tags with those of Attributes.
	ReplaceTags bool
	// Checksum replaces the object's checksum unless it is zero, and from feature version 3 also the modification time.
	Checksum   Checksum
	Conditions Conditions
	// IfDate, unless it is zero, must be in the same second as Object.UploadDate, or without one Object.ModifiedAt.
	// Otherwise Update fails with ErrPreconditionFailed. A cluster below feature version 3 ignores it.
	IfDate time.Time
}

// Update changes the attributes of an object without rewriting its content. It creates no version,
// so it changes only the tags of one that an overwrite would keep, and otherwise fails with ErrVersionImmutable.
// For a key that may not read, the result has only Key and VersionID.
func (client *Client) Update(ctx context.Context, bucket, key string, options UpdateOptions) (Object, error) {
	ctx = admission.WithOperation(ctx)
	conditions, err := options.Conditions.toProto()
	if err = errors.Join(err, options.Attributes.validate(), versionid.Validate(options.VersionID)); err != nil {
		return Object{}, wrapError("update", bucket, key, err)
	}
	var ifDateUnixSeconds int64
	if !options.IfDate.IsZero() {
		ifDateUnixSeconds = options.IfDate.Unix()
	}
	response, err := withTicket(
		ctx,
		client,
		bucket,
		key,
		func(write pendingWrite) (*metadatapb.UpdateObjectResponse, error) {
			if err := write.checkVersionID(options.VersionID); err != nil {
				return nil, err
			}
			return commitWrite(ctx, client, write, metadatapb.MetadataClient.UpdateObject,
				func(applyDeadline int64) *metadatapb.UpdateObjectRequest {
					return &metadatapb.UpdateObjectRequest{
						BucketId:          write.bucketID,
						Key:               key,
						Ticket:            write.ticket,
						ApplyDeadline:     applyDeadline,
						Attributes:        options.Attributes.toProto(),
						Checksum:          options.Checksum.toProto(),
						ReplaceMetadata:   options.ReplaceMetadata,
						ReplaceTags:       options.ReplaceTags,
						Conditions:        conditions,
						IfDateUnixSeconds: ifDateUnixSeconds,
						VersionId:         options.VersionID,
					}
				})
		},
	)
	if err != nil {
		return Object{}, wrapError("update", bucket, key, err)
	}
	return convertObject(response.GetObject()), nil
}
