package objectapi

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/hex"
	"fmt"

	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// CreateUpload implements metadatapb.MetadataServer.
func (server *Server) CreateUpload(
	ctx context.Context, request *metadatapb.CreateUploadRequest,
) (*metadatapb.CreateUploadResponse, error) {
	scope, issued, err := server.authorizeMutation(ctx, request, controlapi.AccessAddition)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(validateAttributes(request.GetAttributes()), validateChecksum(request.GetChecksum())); err != nil {
		return nil, err
	}
	operation := &shardpb.Mutation_CreateUpload{CreateUpload: &shardpb.CreateUpload{
		Attributes:       request.GetAttributes(),
		Checksum:         request.GetChecksum(),
		IdleTimeoutNanos: int64(settings.UploadMultipartTimeout.Get(server.getView().Settings)),
	}}
	_, err = proposeBeforeDeadline(ctx, scope, issued, request, &shardpb.Mutation{Operation: operation})
	if err != nil {
		return nil, err
	}
	return &metadatapb.CreateUploadResponse{UploadId: issued.ID[:]}, nil
}

// CommitPart implements metadatapb.MetadataServer.
func (server *Server) CommitPart(
	ctx context.Context, request *metadatapb.CommitPartRequest,
) (*metadatapb.CommitPartResponse, error) {
	scope, err := server.authorizeContent(ctx, request)
	if err != nil {
		return nil, err
	}
	if number := request.GetPartNumber(); number == 0 || number > objectlimit.MaxPartCount {
		return nil, newArgumentError("part_number is %d, expected 1 to %d", number, objectlimit.MaxPartCount)
	}
	err = cmp.Or(
		validateUploadID(request.GetUploadId()),
		validateDigests("etag", request.GetEtag()),
		validateChecksum(request.GetChecksum()),
	)
	if err != nil {
		return nil, err
	}
	issued, content, err := server.verifyContent(ctx, request.GetContent(), objectlimit.MaxPartSize, scope)
	if err != nil {
		return nil, err
	}
	operation := &shardpb.Mutation_CommitPart{CommitPart: &shardpb.CommitPart{
		UploadId:         request.GetUploadId(),
		PartNumber:       request.GetPartNumber(),
		Content:          content,
		Etag:             cmp.Or(request.GetEtag(), issued.ID.String()),
		Checksum:         request.GetChecksum(),
		IdleTimeoutNanos: int64(settings.UploadMultipartTimeout.Get(server.getView().Settings)),
	}}
	result, err := server.proposeContent(ctx, scope, issued, request, &shardpb.Mutation{Operation: operation})
	if err != nil {
		return nil, err
	}
	return &metadatapb.CommitPartResponse{Part: result.GetPart(), PieceCount: result.GetPieceCount()}, nil
}

func validateCompletedParts(parts []*metadatapb.CompletedPart) error {
	if len(parts) == 0 || len(parts) > objectlimit.MaxPartCount {
		return newArgumentError("request lists %d parts, expected 1 to %d", len(parts), objectlimit.MaxPartCount)
	}
	for index, part := range parts {
		if part.GetNumber() == 0 || max(len(part.GetEtag()), len(part.GetChecksumValue())) > objectlimit.MaxDigestSize {
			return fmt.Errorf("part %d has an invalid number, ETag or checksum: %w",
				part.GetNumber(), objecterror.ErrInvalidPart)
		}
		if index > 0 && part.GetNumber() <= parts[index-1].GetNumber() {
			return fmt.Errorf("part %d follows part %d: %w",
				part.GetNumber(), parts[index-1].GetNumber(), objecterror.ErrInvalidPartOrder)
		}
		if err := rejectUnknownFields(part); err != nil {
			return err
		}
	}
	return nil
}

// computeMultipartETag returns the ETag that S3 gives a multipart object.
func computeMultipartETag(parts []*metadatapb.CompletedPart) string {
	digest := md5.New()
	for _, part := range parts {
		binaryETag, err := hex.DecodeString(part.GetEtag())
		if err != nil {
			binaryETag = []byte(part.GetEtag())
		}
		digest.Write(binaryETag)
	}
	return fmt.Sprintf("%x-%d", digest.Sum(nil), len(parts))
}

// CompleteUpload implements metadatapb.MetadataServer.
func (server *Server) CompleteUpload(
	ctx context.Context, request *metadatapb.CompleteUploadRequest,
) (*metadatapb.CompleteUploadResponse, error) {
	scope, issued, err := server.authorizeMutation(ctx, request, controlapi.AccessWrite)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(validateUploadID(request.GetUploadId()), validateCompletedParts(request.GetParts()),
		validateChecksum(request.GetChecksum()), validateConditions(request.GetConditions())); err != nil {
		return nil, err
	}
	operation := &shardpb.Mutation_CompleteUpload{CompleteUpload: &shardpb.CompleteUpload{
		UploadId:     request.GetUploadId(),
		Parts:        request.GetParts(),
		Etag:         computeMultipartETag(request.GetParts()),
		Checksum:     request.GetChecksum(),
		Conditions:   request.GetConditions(),
		ExpectedSize: request.ExpectedSize,
	}}
	result, err := server.proposeContent(ctx, scope, issued, request, &shardpb.Mutation{Operation: operation})
	if err != nil {
		return nil, err
	}
	server.describeResultExpiration(ctx, scope, result.GetObject())
	return &metadatapb.CompleteUploadResponse{Object: result.GetObject()}, nil
}

// AbortUpload implements metadatapb.MetadataServer.
func (server *Server) AbortUpload(
	ctx context.Context, request *metadatapb.AbortUploadRequest,
) (*metadatapb.AbortUploadResponse, error) {
	scope, issued, err := server.authorizeMutation(ctx, request, controlapi.AccessWrite)
	if err != nil {
		return nil, err
	}
	if err := validateUploadID(request.GetUploadId()); err != nil {
		return nil, err
	}
	operation := &shardpb.Mutation_AbortUpload{AbortUpload: &shardpb.AbortUpload{UploadId: request.GetUploadId()}}
	_, err = proposeBeforeDeadline(ctx, scope, issued, request, &shardpb.Mutation{Operation: operation})
	return &metadatapb.AbortUploadResponse{}, err
}

// ListParts implements metadatapb.MetadataServer.
func (server *Server) ListParts(
	ctx context.Context, request *metadatapb.ListPartsRequest,
) (*metadatapb.ListPartsResponse, error) {
	uploadID := request.GetUploadId()
	access := controlapi.AccessUploadParts
	if len(uploadID) == 0 {
		access = controlapi.AccessRead
	}
	scope, err := server.authorizeKey(ctx, request, access)
	if err != nil {
		return nil, err
	}
	startAfter := request.GetStartAfterNumber()
	limit := clampListLimit(request.GetLimit())
	return readGroup(ctx, scope.group, func(store kv.Reader) (*metadatapb.ListPartsResponse, error) {
		if len(uploadID) == 0 {
			object, err := server.readVersion(store, request, readOptions{})
			if err != nil {
				return nil, err
			}
			return object.ListParts(startAfter, limit)
		}
		if err := validateUploadID(uploadID); err != nil {
			return nil, err
		}
		return metadata.ListUploadParts(store, scope.bucket, request.GetKey(), uploadID, startAfter, limit)
	})
}
