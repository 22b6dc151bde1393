package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/nimbara/nimbara/internal/model/versionid"
	"github.com/nimbara/nimbara/internal/rpc/admission"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// Versioning states what a bucket does with the previous version of a key.
type Versioning string

const (
	// Unversioned destroys it. It is the state of a new bucket, and no bucket returns to it.
	Unversioned Versioning = ""
	// VersioningEnabled keeps it. A deletion without a version ID adds a delete marker.
	VersioningEnabled Versioning = "Enabled"
	// VersioningSuspended keeps it unless its ID is NullVersionID, which new versions and delete markers get.
	VersioningSuspended Versioning = "Suspended"
)

// NullVersionID names the version that was written while versioning was not enabled. A key has at most one.
const NullVersionID = versionid.Null

func convertVersioning(state metadatapb.Versioning) Versioning {
	switch state {
	case metadatapb.Versioning_VERSIONING_ENABLED:
		return VersioningEnabled
	case metadatapb.Versioning_VERSIONING_SUSPENDED:
		return VersioningSuspended
	default:
		return Unversioned
	}
}

// SetVersioning enables or suspends versioning. Every write that starts after it has returned nil follows the new
// state. After ErrUnavailable, the state may take effect later; GetBucket reports VersioningEnabled only once it has.
func (client *Client) SetVersioning(ctx context.Context, bucket string, versioning Versioning) error {
	state := metadatapb.Versioning_VERSIONING_ENABLED
	if versioning == VersioningSuspended {
		state = metadatapb.Versioning_VERSIONING_SUSPENDED
	} else if versioning != VersioningEnabled {
		return fmt.Errorf("versioning is %.64q, expected %q or %q: %w",
			versioning, VersioningEnabled, VersioningSuspended, ErrInvalidArgument)
	}
	return client.configureBucket(ctx, "set versioning of", bucket, newVersioningChange(state))
}

func newVersioningChange(state metadatapb.Versioning) *metadatapb.BucketChange {
	return &metadatapb.BucketChange{Part: &metadatapb.BucketChange_Versioning{Versioning: state}}
}

// DeleteMarkerError is the result of reading a delete marker. It matches ErrVersionIsDeleteMarker if the call
// named a version ID, and otherwise ErrObjectNotFound.
type DeleteMarkerError struct {
	Marker Object
	cause  error
}

func (err *DeleteMarkerError) Error() string {
	return fmt.Sprintf("delete marker %s: %v", err.Marker.VersionID, err.cause)
}

func (err *DeleteMarkerError) Unwrap() error { return err.cause }

// checkVersion returns an error unless object is a readable answer to a request for versionID.
func checkVersion(object Object, versionID string) error {
	switch {
	case versionID != "" && versionID != cmp.Or(object.VersionID, NullVersionID):
		return ErrVersionNotFound // A coordinator of feature version 3 ignores the ID.
	case object.IsDeleteMarker && versionID != "":
		return &DeleteMarkerError{Marker: object, cause: ErrVersionIsDeleteMarker}
	case object.IsDeleteMarker:
		return &DeleteMarkerError{Marker: object, cause: ErrObjectNotFound}
	default:
		return nil
	}
}

// VersionPage is a page of versions and delete markers, ordered by key and then from the newest to the oldest.
type VersionPage struct {
	Versions       []Object
	CommonPrefixes []string
	IsTruncated    bool
	// These continue a truncated page, also after its versions have been deleted.
	NextStartAfter          string
	NextStartAfterVersionID string
}

// ListVersions is List for all versions and delete markers. If startAfterVersionID is set, the older
// versions of key options.StartAfter are included.
func (client *Client) ListVersions(
	ctx context.Context, bucket string, options ListOptions, startAfterVersionID string,
) (VersionPage, error) {
	ctx = admission.WithOperation(ctx)
	if err := errors.Join(versionid.Validate(startAfterVersionID), options.validate()); err != nil {
		return VersionPage{}, wrapError("list versions in", bucket, "", err)
	}
	start := listPosition{key: options.StartAfter, versionID: startAfterVersionID}
	merged, err := client.listObjects(ctx, bucket, options, start, true)
	if err != nil {
		return VersionPage{}, wrapError("list versions in", bucket, "", err)
	}
	versions, commonPrefixes, next := merged.split()
	for _, version := range versions {
		version.VersionId = cmp.Or(version.GetVersionId(), NullVersionID)
	}
	return VersionPage{
		Versions: convertAll(versions, convertObject), CommonPrefixes: commonPrefixes, IsTruncated: merged.isTruncated,
		NextStartAfter: next.key, NextStartAfterVersionID: next.versionID,
	}, nil
}

// getVersionPosition gives a null version among others an ID of its own, because "null" loses its
// position once that version is deleted or replaced.
func getVersionPosition(object *metadatapb.Object) listPosition {
	id := cmp.Or(object.GetVersionId(), NullVersionID)
	if id == NullVersionID && (object.GetSequence() != 0 || object.GetIsNoncurrent()) {
		id = versionid.Format(object.GetSequence(), 0)
	}
	return listPosition{key: object.GetKey(), versionID: id}
}

// ListVersionPages iterates over all pages of ListVersions. It stops after an error.
func (client *Client) ListVersionPages(
	ctx context.Context, bucket string, options ListOptions,
) iter.Seq2[VersionPage, error] {
	ctx = admission.WithOperation(ctx)
	return func(yield func(VersionPage, error) bool) {
		for options, versionID := options, ""; ; {
			page, err := client.ListVersions(ctx, bucket, options, versionID)
			if !yield(page, err) || !page.IsTruncated {
				return
			}
			options.StartAfter = page.NextStartAfter
			versionID = page.NextStartAfterVersionID
		}
	}
}
