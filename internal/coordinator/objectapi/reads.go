package objectapi

import (
	"context"
	"errors"
	"fmt"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// mayReadRetained admits only gateways, which read a destroyed version only to finish a response. They cannot report
// its loss except by closing the connection, after which some S3 tools append the rest of the new version.
func mayReadRetained(ctx context.Context) bool { return peerauth.GetPeer(ctx).Role == pki.RoleGateway }

// getRequestGroup is getLedGroup, except for a read that was sent to a follower.
func (server *Server) getRequestGroup(ctx context.Context, shard uint32) (replication.Group, error) {
	if replication.AllowsFollowerReads(ctx) {
		return replication.GetShardGroup(server.config.Groups, shard)
	}
	return server.getLedGroup(shard)
}

// resolveOffset converts an offset within size bytes, negative from their end, to
// one from their start.
func resolveOffset(offset int64, size uint64) uint64 {
	if offset < 0 {
		return uint64(max(0, int64(size)+offset))
	}
	return uint64(offset)
}

// GetObject implements metadatapb.MetadataServer.
func (server *Server) GetObject(
	ctx context.Context, request *metadatapb.GetObjectRequest,
) (*metadatapb.GetObjectResponse, error) {
	scope, err := server.authorizeKey(ctx, request, controlapi.AccessRead)
	if err != nil {
		return nil, err
	}
	var object metadata.Object
	response, err := readGroup(ctx, scope.group, func(store kv.Reader) (_ *metadatapb.GetObjectResponse, err error) {
		if object, err = server.readVersionOrRetained(ctx, store, scope.bucket, request); err != nil {
			return nil, err
		}
		return server.describeObject(ctx, object, request)
	})
	if err == nil && object.IsRetained && request.GetRenewsRetention() && scope.group.GetFeatureVersion() >= feature.Version5 {
		_, err = metadata.Propose(ctx, scope.group, &shardpb.Command{Command: &shardpb.Command_RenewRetention{
			RenewRetention: &shardpb.RenewRetention{BucketId: uint64(scope.bucket), Version: request.GetVersion()},
		}})
	}
	return response, err
}

// readVersionOrRetained also reads retained content in a sealed shard, because the bucket's deletion may yet be refused.
func (server *Server) readVersionOrRetained(
	ctx context.Context, store kv.Reader, bucket ids.BucketID, request *metadatapb.GetObjectRequest,
) (metadata.Object, error) {
	object, err := server.readVersion(store, request, readOptions{
		expectedVersion: request.GetVersion(), acceptsDeleteMarker: request.GetAcceptsDeleteMarker(),
	})
	isDestroyed := errors.Is(err, objecterror.ErrObjectChanged) || errors.Is(err, objecterror.ErrBucketSealed)
	if !isDestroyed || !mayReadRetained(ctx) {
		return object, err
	}
	retained, retainedError := metadata.ReadRetainedObject(store, bucket, request.GetVersion())
	if errors.Is(retainedError, objecterror.ErrObjectChanged) {
		return object, err // ErrBucketSealed makes the caller resolve the bucket's name again.
	}
	return retained, retainedError
}

func (server *Server) describeObject(
	ctx context.Context, object metadata.Object, request *metadatapb.GetObjectRequest,
) (_ *metadatapb.GetObjectResponse, err error) {
	response := &metadatapb.GetObjectResponse{Object: object.Info}
	size := object.Info.GetSize()
	if request.GetPartNumber() != 0 {
		if response.Part, err = object.ReadPart(request.GetPartNumber()); err != nil {
			return nil, err
		}
		size = response.GetPart().GetSize()
	}
	offset := resolveOffset(request.GetOffset(), size)
	if offset >= size {
		return response, nil
	}
	var view record.View
	if view, response.SegmentOffset, err = object.FindSegment(response.GetPart().GetOffset() + offset); err != nil {
		return nil, err
	}
	response.Segment, err = server.describeSegment(ctx, view)
	if err != nil {
		return nil, err
	}
	response.Segment.IsRetained = object.IsRetained
	return response, nil
}

// HeadObject implements metadatapb.MetadataServer.
func (server *Server) HeadObject(
	ctx context.Context, request *metadatapb.HeadObjectRequest,
) (*metadatapb.HeadObjectResponse, error) {
	scope, err := server.authorizeKey(ctx, request, controlapi.AccessRead)
	if err != nil {
		return nil, err
	}
	return readGroup(ctx, scope.group, func(store kv.Reader) (*metadatapb.HeadObjectResponse, error) {
		object, err := server.readVersion(store, request, readOptions{acceptsDeleteMarker: request.GetAcceptsDeleteMarker()})
		response := &metadatapb.HeadObjectResponse{Object: object.Info}
		if err == nil && request.GetPartNumber() != 0 {
			response.Part, err = object.ReadPart(request.GetPartNumber())
		}
		return response, err
	})
}

// segmentRequest is a request that names a segment by its ID.
type segmentRequest interface {
	GetBucketId() uint64
	GetSegmentId() []byte
}

func (server *Server) authorizeSegment(ctx context.Context, request segmentRequest) (scope, ids.SegmentID, error) {
	id, err := ids.SegmentIDFromBytes(request.GetSegmentId())
	if err != nil {
		return scope{}, id, newArgumentError("%v", err)
	}
	scope, err := server.authorizeShard(ctx, request.GetBucketId(), uint32(id.Shard()), controlapi.AccessRead)
	return scope, id, err
}

// readBucketSegment reports a segment of another bucket as not found.
func readBucketSegment(
	ctx context.Context, scope scope, id ids.SegmentID, read func(kv.Reader, ids.SegmentID) (record.View, error),
) (record.View, error) {
	view, err := readGroup(ctx, scope.group, func(store kv.Reader) (record.View, error) {
		return read(store, id)
	})
	if err == nil && view.GetBucket() != scope.bucket {
		return record.View{}, fmt.Errorf("segment %s: %w", id, objecterror.ErrSegmentNotFound)
	}
	return view, err
}

// GetSegment implements metadatapb.MetadataServer.
func (server *Server) GetSegment(
	ctx context.Context, request *metadatapb.GetSegmentRequest,
) (*metadatapb.GetSegmentResponse, error) {
	scope, id, err := server.authorizeSegment(ctx, request)
	if err != nil {
		return nil, err
	}
	view, err := readBucketSegment(ctx, scope, id, metadata.ReadSegmentView)
	isRetained := errors.Is(err, objecterror.ErrSegmentNotFound) && mayReadRetained(ctx)
	if isRetained {
		view, err = readBucketSegment(ctx, scope, id, metadata.ReadRetainedSegment)
	}
	if err != nil {
		return nil, err
	}
	described, err := server.describeSegment(ctx, view)
	if err != nil {
		return nil, err
	}
	if err := checkSegmentAccess(scope.identity, request, described.GetSegmentKey()); err != nil {
		return nil, err
	}
	described.IsRetained = isRetained
	return &metadatapb.GetSegmentResponse{Segment: described}, nil
}
