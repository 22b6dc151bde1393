package objectapi

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/lifecycle"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/versionid"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// proposeMutation completes mutation, which has only its operation, and replicates it.
func proposeMutation(
	ctx context.Context, scope scope, issued ticket, mutation *shardpb.Mutation,
) (result *shardpb.Result, err error) {
	mutation.Id = issued.ID[:]
	mutation.Deadline = int64(issued.Deadline)
	mutation.BucketId = uint64(scope.bucket)
	metadata.SetWallTime(mutation, scope.group)
	if mutation.GetDeleteObjects() == nil {
		mutation.Key = scope.keys[0]
	}
	if scope.group.GetFeatureVersion() >= feature.Version4 {
		mutation.BucketConfiguration = scope.configuration
	}
	if scope.authorizer != nil && scope.storedResult == nil {
		if err := restrictMutation(scope.identity, mutation, scope.group.GetFeatureVersion()); err != nil {
			return nil, rpcerror.WithRefusalScope(err, rpcerror.WriteRefused) // The scope of a key never changes.
		}
	}
	if scope.storedResult != nil {
		result, err = metadata.RepeatResult(mutation, scope.storedResult)
	} else {
		result, err = proposeUntilUnsealed(ctx, scope, mutation)
	}
	mayRead := scope.storedResult == nil && scope.identity.Key.HasPermission(permissionRead)
	switch {
	case errors.Is(err, rpcerror.ErrPermissionDenied): // It follows from the key's scope, or is stored.
		return nil, rpcerror.WithRefusalScope(err, rpcerror.WriteRefused)
	case errors.Is(err, objecterror.ErrPreconditionFailed) && !mayRead: // Its detail describes the object.
		return nil, objecterror.ErrPreconditionFailed
	case result.GetObject() != nil:
		result.Object.Key = mutation.GetKey()
	}
	return result, err
}

// ticketRequest is a write on one key with a ticket from BeginMutation.
type ticketRequest interface {
	keyRequest
	GetTicket() []byte
}

func (server *Server) authorizeMutation(
	ctx context.Context, request ticketRequest, access controlapi.Access,
) (scope, ticket, error) {
	keys := []string{request.GetKey()}
	scope, err := server.authorizeCommit(ctx, request.GetBucketId(), keys, request.GetTicket(), access)
	if err != nil {
		return scope, ticket{}, err
	}
	issued, err := server.tickets.verifyTicket(request.GetTicket(), mutationTicket, scope)
	return scope, issued, err
}

// CommitObject implements metadatapb.MetadataServer.
func (server *Server) CommitObject(
	ctx context.Context, request *metadatapb.CommitObjectRequest,
) (*metadatapb.CommitObjectResponse, error) {
	scope, err := server.authorizeContent(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(validateDigests("etag", request.GetEtag()), validateChecksum(request.GetChecksum()),
		validateAttributes(request.GetAttributes()), validateConditions(request.GetConditions()),
		validateSource(request.GetSource())); err != nil {
		return nil, err
	}
	issued, content, err := server.verifyContent(ctx, request.GetContent(), objectlimit.MaxObjectSize, scope)
	if err != nil {
		return nil, err
	}
	etag := request.GetEtag()
	if etag == "" {
		// The suffix tells S3 clients that the ETag is not the MD5 of the content.
		etag = issued.ID.String() + "-1"
	}
	operation := &shardpb.Mutation_CommitObject{CommitObject: &shardpb.CommitObject{
		Content:    content,
		Etag:       etag,
		Checksum:   request.GetChecksum(),
		Attributes: request.GetAttributes(),
		Conditions: request.GetConditions(),

		StartedUnixNanos: server.getUploadStart(request, scope),
	}}
	if scope.group.GetFeatureVersion() >= feature.Version5 {
		operation.CommitObject.Source = request.GetSource()
	}
	result, err := server.proposeContent(ctx, scope, issued, request, &shardpb.Mutation{Operation: operation})
	if err != nil {
		return nil, err
	}
	server.describeExpiration(scope.bucket, result.GetObject(), request.GetAttributes())
	return &metadatapb.CommitObjectResponse{Object: result.GetObject(), PieceCount: result.GetPieceCount()}, nil
}

// correctUploadStart converts the start of an upload from the caller's clock to the one that shows now.
func correctUploadStart(request *metadatapb.CommitObjectRequest, now time.Time) (unixNanos int64) {
	// maxRequestDelay is twice the timeout of a client's call. A smaller offset may be that of a delayed request.
	const maxRequestDelay = 30 * time.Second
	offset := now.Sub(time.Unix(0, request.GetSentUnixNanos()))
	if request.GetSentUnixNanos() == 0 || request.GetStartedUnixNanos() == 0 || offset.Abs() <= maxRequestDelay {
		return request.GetStartedUnixNanos()
	}
	return request.GetStartedUnixNanos() + int64(offset)
}

// getUploadStart returns 0 for an upload that began in the current second. S3's dates are in seconds,
// so its commit needs neither a second date nor the lookup of a tombstone.
func (server *Server) getUploadStart(request *metadatapb.CommitObjectRequest, scope scope) (unixNanos int64) {
	now := scope.group.GetWallTime()
	startedUnixNanos := correctUploadStart(request, now)
	isEarlier := startedUnixNanos != 0 && time.Unix(0, startedUnixNanos).Unix() < now.Unix()
	if !isEarlier {
		return 0
	}
	// Tombstones do not cover the objects of an earlier bucket with the same name. creationMargin is the
	// resolution of dates plus the error of ToWallTime.
	const creationMargin = 2 * time.Second
	catalog := server.config.Catalog
	createdUnixNanos := catalog.ToWallTime(catalog.GetBucket(scope.bucket).GetCreatedAt())
	return max(startedUnixNanos, createdUnixNanos+int64(creationMargin))
}

// DeleteObjects implements metadatapb.MetadataServer.
func (server *Server) DeleteObjects(
	ctx context.Context, request *metadatapb.DeleteObjectsRequest,
) (*metadatapb.DeleteObjectsResponse, error) {
	keys := make([]string, len(request.GetObjects()))
	for index, object := range request.GetObjects() {
		keys[index] = object.GetKey()
	}
	access := server.getDeletionAccess(request)
	scope, err := server.authorizeCommit(ctx, request.GetBucketId(), keys, request.GetTicket(), access)
	if err != nil {
		return nil, err
	}
	issued, err := server.tickets.verifyTicket(request.GetTicket(), mutationTicket, scope)
	if err != nil {
		return nil, err
	}
	command := &shardpb.DeleteObjects{}
	for _, object := range request.GetObjects() {
		if err := cmp.Or(validateConditions(object.GetConditions()), versionid.Validate(object.GetVersionId())); err != nil {
			return nil, err
		}
		command.Targets = append(command.Targets, &shardpb.DeleteObjects_Target{
			Key: object.GetKey(), Conditions: object.GetConditions(), VersionId: convertVersionID(object.GetVersionId(), scope),
			BypassesGovernance: object.GetBypassesGovernance(),
		})
	}
	operation := &shardpb.Mutation_DeleteObjects{DeleteObjects: command}
	result, err := proposeBeforeDeadline(ctx, scope, issued, request, &shardpb.Mutation{Operation: operation})
	if err != nil {
		return nil, err
	}
	if server.deletionLog.AdmitLine(ctx, scope.identity, request.GetBucketId()) {
		controlapi.LogCustomerChange(ctx, server.config.Logger, scope.identity, "DeleteObjects", nil,
			"bucket", server.config.Catalog.GetBucket(scope.bucket).GetName(), "first_key", keys[0], "key_count", len(keys))
	}
	response := &metadatapb.DeleteObjectsResponse{DeleteMarkerIds: result.GetDeleteMarkerIds()}
	for _, outcome := range result.GetOutcomes() {
		response.Outcomes = append(response.Outcomes, metadatapb.DeleteOutcome(outcome))
	}
	return response, nil
}

// UpdateObject implements metadatapb.MetadataServer.
func (server *Server) UpdateObject(
	ctx context.Context, request *metadatapb.UpdateObjectRequest,
) (*metadatapb.UpdateObjectResponse, error) {
	access := controlapi.AccessWrite
	if proto.Size(request.GetAttributes()) > 0 {
		access = controlapi.AccessAddition
	}
	scope, issued, err := server.authorizeMutation(ctx, request, access)
	if err != nil {
		return nil, err
	}
	err = cmp.Or(
		validateAttributes(request.GetAttributes()),
		validateChecksum(request.GetChecksum()),
		validateConditions(request.GetConditions()),
		versionid.Validate(request.GetVersionId()),
	)
	if err != nil {
		return nil, err
	}
	// A tag can make a lifecycle rule destroy the version.
	if request.GetReplaceTags() && scope.storedResult == nil && lifecycle.DependsOnTags(server.getLifecycleRules(scope.bucket)) {
		err := cmp.Or(
			scope.identity.CheckPermission(permissionDelete), scope.identity.CheckPermission(permissionDeleteVersions),
		)
		if err != nil {
			return nil, err
		}
	}
	operation := &shardpb.Mutation_UpdateObject{UpdateObject: &shardpb.UpdateObject{
		Attributes:        request.GetAttributes(),
		ReplaceMetadata:   request.GetReplaceMetadata(),
		ReplaceTags:       request.GetReplaceTags(),
		Conditions:        request.GetConditions(),
		Checksum:          request.GetChecksum(),
		VersionId:         convertVersionID(request.GetVersionId(), scope),
		IfDateUnixSeconds: request.GetIfDateUnixSeconds(),
	}}
	result, err := proposeBeforeDeadline(ctx, scope, issued, request, &shardpb.Mutation{Operation: operation})
	if err != nil {
		return nil, err
	}
	changesAge := request.GetReplaceMetadata() || request.GetChecksum() != nil
	if isHidden := result.GetObject().GetEtag() == ""; changesAge && !isHidden {
		server.describeResultExpiration(ctx, scope, result.GetObject())
	}
	return &metadatapb.UpdateObjectResponse{Object: result.GetObject()}, nil
}
