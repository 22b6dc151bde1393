package metadata

import (
	"cmp"
	"context"
	"fmt"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

var rejectionErrors = map[shardpb.Rejection]error{
	shardpb.Rejection_REJECTION_MALFORMED:           rpcerror.ErrInvalidArgument,
	shardpb.Rejection_REJECTION_TICKET_EXPIRED:      objecterror.ErrTicketExpired,
	shardpb.Rejection_REJECTION_TICKET_REUSED:       objecterror.ErrInvalidTicket,
	shardpb.Rejection_REJECTION_BUCKET_SEALED:       objecterror.ErrBucketSealed,
	shardpb.Rejection_REJECTION_BUCKET_NOT_EMPTY:    objecterror.ErrBucketHasObjects,
	shardpb.Rejection_REJECTION_STALE_ATTEMPT:       objecterror.ErrStaleSealAttempt,
	shardpb.Rejection_REJECTION_OBJECT_NOT_FOUND:    objecterror.ErrObjectNotFound,
	shardpb.Rejection_REJECTION_PRECONDITION_FAILED: objecterror.ErrPreconditionFailed,
	shardpb.Rejection_REJECTION_TOO_FEW_PIECES:      objecterror.ErrTooFewPieces,
	shardpb.Rejection_REJECTION_INVALID_STREAM:      objecterror.ErrInvalidStream,
	shardpb.Rejection_REJECTION_UPLOAD_NOT_FOUND:    objecterror.ErrUploadNotFound,
	shardpb.Rejection_REJECTION_INVALID_PART:        objecterror.ErrInvalidPart,
	shardpb.Rejection_REJECTION_PART_TOO_SMALL:      objecterror.ErrPartTooSmall,
	shardpb.Rejection_REJECTION_OBJECT_TOO_LARGE:    objecterror.ErrObjectTooLarge,
	shardpb.Rejection_REJECTION_SIZE_MISMATCH:       objecterror.ErrSizeMismatch,

	shardpb.Rejection_REJECTION_APPLY_DEADLINE_EXCEEDED:  objecterror.ErrApplyDeadlineExceeded,
	shardpb.Rejection_REJECTION_VERSION_NOT_FOUND:        objecterror.ErrVersionNotFound,
	shardpb.Rejection_REJECTION_VERSION_IMMUTABLE:        objecterror.ErrVersionImmutable,
	shardpb.Rejection_REJECTION_VERSION_IS_DELETE_MARKER: objecterror.ErrVersionIsDeleteMarker,
	shardpb.Rejection_REJECTION_OBJECT_LOCKED:            objecterror.ErrObjectLocked,
	shardpb.Rejection_REJECTION_OBJECT_LOCK_DISABLED:     objecterror.ErrObjectLockDisabled,
	shardpb.Rejection_REJECTION_DESTRUCTION_FORBIDDEN:    rpcerror.ErrPermissionDenied,
	shardpb.Rejection_REJECTION_SOURCE_CHANGED:           objecterror.ErrObjectChanged,
	shardpb.Rejection_REJECTION_PRECHECK_REQUIRED:        errPrecheckRequired,
}

// Propose replicates command in a shard's group. It returns a rejection as the
// corresponding error of package objecterror, and the group's errors unchanged.
// A command that the group's feature version lacks is refused with feature.ErrUnsupported.
func Propose(ctx context.Context, group replication.Group, command *shardpb.Command) (*shardpb.Result, error) {
	encoded, err := feature.EncodeCommand(command, group.GetFeatureVersion())
	if err != nil {
		return nil, cmp.Or(group.CheckLeader(), err) // The feature version of a follower may lag.
	}
	applied, err := group.Propose(ctx, encoded)
	if err != nil {
		return nil, err
	}
	result, isShardResult := applied.(*shardpb.Result)
	if !isShardResult {
		return nil, fmt.Errorf("group returned a result of type %T, expected that of a shard", applied)
	}
	return unpackResult(result)
}

// SetWallTime gives mutation the present times of group's wall clocks.
func SetWallTime(mutation *shardpb.Mutation, group replication.Group) {
	mutation.WallUnixNanos = group.GetWallTime().UnixNano()
	mutation.ConfirmedUnixNanos = nil
	confirmedUnixNanos := group.GetConfirmedWallTime().UnixNano()
	if confirmedUnixNanos < mutation.WallUnixNanos && group.GetFeatureVersion() >= feature.Version5 {
		mutation.ConfirmedUnixNanos = &confirmedUnixNanos
	}
}

// ReadStoredResult returns the result of the mutation with a ticket's id and deadline, or nil if there is none.
func ReadStoredResult(store kv.Reader, id ids.SegmentID, deadline clustertime.Time) (*shardpb.Result, error) {
	return readRow[shardpb.Result](store, makeTimerKey(deadline, timerResult, id[:]))
}

// RepeatResult returns what Propose would return for mutation, whose ticket has the result stored.
func RepeatResult(mutation *shardpb.Mutation, stored *shardpb.Result) (*shardpb.Result, error) {
	if field := mutation.ProtoReflect().WhichOneof(operationOneof); stored.GetOperation() != uint32(field.Number()) {
		return nil, fmt.Errorf("the ticket was not used for %s: %w", field.Name(), objecterror.ErrInvalidTicket)
	}
	return unpackResult(stored)
}

func unpackResult(result *shardpb.Result) (*shardpb.Result, error) {
	if result.GetRejection() == shardpb.Rejection_REJECTION_NONE {
		return result, nil
	}
	if sentinel, isKnown := rejectionErrors[result.GetRejection()]; isKnown {
		return nil, fmt.Errorf("%s: %w", result.GetDetail(), sentinel)
	}
	return nil, fmt.Errorf("%s: unknown rejection %d", result.GetDetail(), result.GetRejection())
}
