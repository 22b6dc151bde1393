package gateway

import (
	"cmp"
	"errors"
	"io"

	"github.com/versity/versitygw/s3err"

	"github.com/nimbara/nimbara/client"
)

// checkUpdate is checkCopy for a copy onto itself, to which no quota applies.
func (request *request) checkUpdate(source *copySource, conditions client.Conditions) error {
	object, err := request.checkSource(source)
	if err == nil && !meetsWriteConditions(object, conditions) {
		return client.ErrPreconditionFailed
	}
	return err
}

// isCopyOntoItself reports whether the copy may be an update. A copy from a named version restores
// it, except that "null" in an unversioned bucket names the object itself.
func (request *request) isCopyOntoItself(source copySource, destination objectName) (bool, error) {
	if source.objectName != destination || source.versionID != client.NullVersionID {
		return source.objectName == destination && source.versionID == "", nil
	}
	bucket, err := request.getClient().GetBucket(request.ctx, source.bucket)
	return bucket.Versioning == client.Unversioned, err
}

// needsNewVersion takes the error of updateInPlace. Versioning can begin after isCopyOntoItself, and a delete marker
// then hides the null version from an update.
func needsNewVersion(source copySource, updateError error) bool {
	return errors.Is(updateError, client.ErrVersionImmutable) ||
		(source.versionID == client.NullVersionID && errors.Is(updateError, client.ErrObjectNotFound))
}

// checkCurrentSource returns client.ErrVersionImmutable if current has replaced the version that source names.
func checkCurrentSource(source copySource, current client.Object) error {
	if source.versionID != "" && source.versionID != cmp.Or(current.VersionID, client.NullVersionID) {
		return client.ErrVersionImmutable
	}
	return source.checkConditions(current)
}

// updateInPlace stores no piece.
func (cluster *clusterBackend) updateInPlace(
	request *request, source copySource, changes client.UpdateOptions,
) (client.Object, error) {
	return repeatAfterChange(func() (client.Object, error) {
		return cluster.updateCurrentVersion(request, source, changes)
	})
}

// updateCurrentVersion reads the content only for a new checksum.
func (cluster *clusterBackend) updateCurrentVersion(
	request *request, source copySource, changes client.UpdateOptions,
) (object client.Object, err error) {
	switch {
	case !changes.ReplaceMetadata && changes.Attributes.ContentHeaders[redirectHeader] != "":
		err = newNotImplementedError("A copy onto itself with %s and without the directive REPLACE", redirectHeader)
	case changes.Checksum.Algorithm != "":
		err = cluster.readSource(request, source, func(reader *client.Reader) error {
			body, err := newDigestReader(reader, changes.Checksum, "")
			if err == nil {
				_, err = io.Copy(io.Discard, body)
				_, changes.Checksum = body.getDigests()
				object = reader.Object
			}
			return err
		})
	case !changes.ReplaceMetadata:
		err = s3err.GetAPIError(s3err.ErrInvalidCopyDest)
	case source.conditions != readConditions{}:
		if object, err = request.getClient().Head(request.ctx, source.bucket, source.key); err == nil {
			err = checkCurrentSource(source, object)
		}
	default: // As the source of a copy, the object needs the permission to read.
		_, err = request.getClient().Head(request.ctx, source.bucket, source.key)
	}
	if err != nil {
		return client.Object{}, err
	}
	changes.Conditions.IfVersion = object.Version
	if source.conditions.ifUnmodifiedSince != nil || source.conditions.ifModifiedSince != nil {
		changes.IfDate = getLastModified(object) // Another update changes the date and keeps the version.
	}
	updated, err := request.getClient().Update(request.ctx, source.bucket, source.key, changes)
	return updated, explainChangedSource(err, object, changes.Conditions)
}
