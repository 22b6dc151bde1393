// Package objecterror defines the errors of the metadata services. Clients and
// coordinators both import it, so errors.Is works across gRPC.
package objecterror

import (
	"google.golang.org/grpc/codes"

	"github.com/nimbara/nimbara/internal/model/rpcerror"
)

var (
	// ErrObjectNotFound is returned when the key has no object.
	ErrObjectNotFound = rpcerror.Define(codes.NotFound, "OBJECT_NOT_FOUND", "object not found")
	// ErrObjectChanged is returned when the version being read was overwritten or deleted.
	ErrObjectChanged = rpcerror.Define(codes.Aborted, "OBJECT_CHANGED", "object was overwritten or deleted")
	// ErrVersionNotFound is returned when the key has no version with the requested ID.
	ErrVersionNotFound = rpcerror.Define(codes.NotFound, "VERSION_NOT_FOUND", "version not found")
	// ErrVersionIsDeleteMarker is returned when a call other than a deletion names the ID of a delete marker.
	ErrVersionIsDeleteMarker = rpcerror.Define(
		codes.FailedPrecondition, "VERSION_IS_DELETE_MARKER", "version is a delete marker",
	)
	// ErrVersionImmutable is returned for an update of the metadata or the checksum that versioning must keep.
	ErrVersionImmutable = rpcerror.Define(
		codes.FailedPrecondition, "VERSION_IMMUTABLE", "only the tags of this version can change",
	)
	// ErrObjectLocked is returned for a write that would destroy a locked version or weaken its retention.
	ErrObjectLocked = rpcerror.Define(
		codes.FailedPrecondition, "OBJECT_LOCKED", "version is protected by a retention or a legal hold",
	)
	// ErrObjectLockDisabled is returned for a lock in a bucket without object lock.
	ErrObjectLockDisabled = rpcerror.Define(
		codes.FailedPrecondition, "OBJECT_LOCK_DISABLED", "object lock is not enabled for the bucket",
	)
	// ErrSegmentNotFound is returned for a segment that was deleted or never committed.
	ErrSegmentNotFound = rpcerror.Define(codes.NotFound, "SEGMENT_NOT_FOUND", "segment not found")
	// ErrPreconditionFailed is returned when the Conditions of a write do not hold.
	ErrPreconditionFailed = rpcerror.Define(codes.FailedPrecondition, "PRECONDITION_FAILED", "precondition failed")

	// ErrBucketSealed is returned for a bucket ID that is deleted or being deleted.
	// The request had no effect; the caller resolves the bucket's name again.
	ErrBucketSealed = rpcerror.Define(codes.NotFound, "BUCKET_SEALED", "bucket is deleted or being deleted")
	// ErrBucketHasObjects is returned when a shard refuses to seal a bucket.
	ErrBucketHasObjects = rpcerror.Define(codes.FailedPrecondition, "BUCKET_HAS_OBJECTS", "bucket is not empty")
	// ErrStaleSealAttempt is returned for a seal whose attempt has already ended.
	ErrStaleSealAttempt = rpcerror.Define(codes.Aborted, "STALE_SEAL_ATTEMPT", "bucket deletion attempt has ended")

	// ErrInvalidTicket is returned for a ticket that is forged, was issued for another
	// account, bucket or key, or was already used for another kind of write.
	ErrInvalidTicket = rpcerror.Define(codes.PermissionDenied, "INVALID_TICKET", "invalid ticket")
	// ErrTicketExpired is returned after a ticket's deadline. An earlier attempt with
	// the ticket may have taken effect; no later one will.
	ErrTicketExpired = rpcerror.Define(codes.Aborted, "TICKET_EXPIRED", "ticket expired, outcome unknown")
	// ErrApplyDeadlineExceeded is returned after a write's apply deadline. An earlier attempt
	// may have taken effect. The ticket stays valid.
	ErrApplyDeadlineExceeded = rpcerror.Define(codes.Aborted, "APPLY_DEADLINE_EXCEEDED", "apply deadline exceeded")

	// ErrTooFewNodes is returned when placement cannot find ids.MinimumCommitPieces nodes.
	ErrTooFewNodes = rpcerror.Define(codes.FailedPrecondition, "TOO_FEW_NODES", "too few storage nodes are available")
	// ErrTooFewPieces is returned when a commit or a completion finds a segment with
	// fewer than ids.MinimumCommitPieces usable pieces.
	ErrTooFewPieces = rpcerror.Define(codes.FailedPrecondition, "TOO_FEW_PIECES", "too few pieces are confirmed stored")
	// ErrInvalidStream is returned for a stream that is closed or expired, or whose
	// segments overlap or leave a gap.
	ErrInvalidStream = rpcerror.Define(codes.FailedPrecondition, "INVALID_STREAM", "invalid segment stream")

	// ErrUploadNotFound is returned for a multipart upload that is not in progress.
	ErrUploadNotFound = rpcerror.Define(codes.NotFound, "UPLOAD_NOT_FOUND", "multipart upload not found")
	// ErrInvalidPart is returned when a listed part is missing or has another ETag or checksum.
	ErrInvalidPart = rpcerror.Define(codes.InvalidArgument, "INVALID_PART", "invalid part")
	// ErrInvalidPartOrder is returned when listed part numbers do not ascend.
	ErrInvalidPartOrder = rpcerror.Define(
		codes.InvalidArgument, "INVALID_PART_ORDER", "parts are not in ascending order",
	)
	// ErrPartTooSmall is returned when a part other than the last is below objectlimit.MinPartSize.
	ErrPartTooSmall = rpcerror.Define(codes.InvalidArgument, "PART_TOO_SMALL", "part is too small")
	// ErrPartNumberOutOfRange is returned when a read names a part that the object lacks.
	ErrPartNumberOutOfRange = rpcerror.Define(
		codes.OutOfRange, "PART_NUMBER_OUT_OF_RANGE", "part number is out of range",
	)
	// ErrSizeMismatch is returned when the parts do not add up to the expected size.
	ErrSizeMismatch = rpcerror.Define(
		codes.InvalidArgument, "OBJECT_SIZE_MISMATCH", "object size differs from the expected size",
	)

	// ErrObjectTooLarge is returned above a size or segment count limit of objectlimit.
	ErrObjectTooLarge = rpcerror.Define(codes.InvalidArgument, "OBJECT_TOO_LARGE", "object is too large")
	// ErrKeyTooLong is returned above objectlimit.MaxKeySize.
	ErrKeyTooLong = rpcerror.Define(codes.InvalidArgument, "KEY_TOO_LONG", "object key is too long")
	// ErrMetadataTooLarge is returned when user metadata or content headers exceed their limit.
	ErrMetadataTooLarge = rpcerror.Define(codes.InvalidArgument, "METADATA_TOO_LARGE", "object metadata is too large")
	// ErrInvalidTags is returned for too many tags, or a tag that is empty or too long.
	ErrInvalidTags = rpcerror.Define(codes.InvalidArgument, "INVALID_TAGS", "invalid object tags")
)
