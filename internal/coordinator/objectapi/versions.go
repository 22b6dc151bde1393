package objectapi

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/versionid"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// versionRequest names a version of a key, or with an empty version ID the latest one.
type versionRequest interface {
	keyRequest
	GetVersionId() string
}

// readOptions modifies readVersion.
type readOptions struct {
	// expectedVersion, if set, is the required Object.version. Any other, or none, gives ErrObjectChanged.
	expectedVersion []byte
	// acceptsDeleteMarker returns a delete marker instead of ErrObjectNotFound or ErrVersionIsDeleteMarker.
	acceptsDeleteMarker bool
}

func (server *Server) readVersion(store kv.Reader, request versionRequest, options readOptions,
) (metadata.Object, error) {
	bucket := ids.BucketID(request.GetBucketId())
	if err := versionid.Validate(request.GetVersionId()); err != nil {
		return metadata.Object{}, err
	}
	object, err := metadata.ReadVersion(store, bucket, request.GetKey(), request.GetVersionId())
	isAbsent := errors.Is(err, objecterror.ErrObjectNotFound) || errors.Is(err, objecterror.ErrVersionNotFound)
	isRefusedMarker := object.Info.GetIsDeleteMarker() && !options.acceptsDeleteMarker
	switch {
	case err != nil && !isAbsent:
		return metadata.Object{}, err
	case len(options.expectedVersion) > 0 && !bytes.Equal(options.expectedVersion, object.Info.GetVersion()):
		return metadata.Object{}, fmt.Errorf("key %q: %w", request.GetKey(), objecterror.ErrObjectChanged)
	case isAbsent:
		return metadata.Object{}, err
	case isRefusedMarker && request.GetVersionId() != "":
		return metadata.Object{}, fmt.Errorf("key %q: %w", request.GetKey(), objecterror.ErrVersionIsDeleteMarker)
	case isRefusedMarker:
		return metadata.Object{}, fmt.Errorf("key %q: %w", request.GetKey(), objecterror.ErrObjectNotFound)
	}
	if server.isVersioned(bucket) {
		object.Info.VersionId = cmp.Or(object.Info.GetVersionId(), versionid.Null)
	}
	if object.IsCurrent {
		server.describeExpiration(bucket, object.Info, object.Info.GetAttributes())
	}
	return object, nil
}

// isVersioned may lag, so it decides nothing about the versions that a write keeps.
func (server *Server) isVersioned(bucket ids.BucketID) bool {
	versioning := server.config.Catalog.GetBucket(bucket).GetConfiguration().GetVersioning()
	return versioning != metadatapb.Versioning_VERSIONING_UNVERSIONED
}

// getDeletionAccess bounds the rows of delete markers, which need no object.
func (server *Server) getDeletionAccess(request *metadatapb.DeleteObjectsRequest) controlapi.Access {
	lacksVersionID := func(object *metadatapb.ObjectToDelete) bool { return object.GetVersionId() == "" }
	if server.isVersioned(ids.BucketID(request.GetBucketId())) && slices.ContainsFunc(request.GetObjects(), lacksVersionID) {
		return controlapi.AccessDeleteMarker
	}
	return controlapi.AccessWrite
}

// convertVersionID returns id for a command. Below feature version 4, every current version is the null version.
func convertVersionID(id string, scope scope) string {
	if id == versionid.Null && scope.group.GetFeatureVersion() < feature.Version4 {
		return ""
	}
	return id
}
