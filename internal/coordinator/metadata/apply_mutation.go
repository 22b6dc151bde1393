package metadata

import (
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

var operationOneof = (*shardpb.Mutation)(nil).ProtoReflect().Descriptor().Oneofs().ByName("operation")

// applyMutation runs mutation at most once. Its result is stored as a timer that
// becomes due exactly when the deadline check starts to reject the mutation, so at
// every time a repetition is either answered from that row or rejected.
func (apply *applier) applyMutation(mutation *shardpb.Mutation) (*shardpb.Result, error) {
	field := mutation.ProtoReflect().WhichOneof(operationOneof)
	if field == nil {
		return nil, reject(shardpb.Rejection_REJECTION_MALFORMED, "unknown operation")
	}
	if err := checkIDSize("mutation ID", mutation.GetId()); err != nil {
		return nil, err
	}
	deadline := clustertime.Time(mutation.GetDeadline())
	if apply.now > deadline {
		return nil, reject(
			shardpb.Rejection_REJECTION_TICKET_EXPIRED, "the deadline passed %s ago", apply.now.Sub(deadline),
		)
	}
	resultKey := makeTimerKey(deadline, timerResult, mutation.GetId())
	mutationID := ids.SegmentID(mutation.GetId())
	result, err := apply.readStoredResult(mutationID, resultKey)
	switch {
	case err != nil:
		return nil, err
	case result != nil && result.GetOperation() != uint32(field.Number()):
		return nil, reject(
			shardpb.Rejection_REJECTION_TICKET_REUSED,
			"the ticket was used for an operation other than %s",
			field.Name(),
		)
	case result != nil:
		return result, nil
	}
	// This rejection is not stored, so that the caller can renew the apply deadline.
	if applyDeadline := clustertime.Time(mutation.GetApplyDeadline()); applyDeadline != 0 && apply.now > applyDeadline {
		delay := apply.now.Sub(applyDeadline)
		return nil, reject(shardpb.Rejection_REJECTION_APPLY_DEADLINE_EXCEEDED, "the entry is %s late", delay)
	}
	// Neither is this one, because its proposer does not return it to the caller.
	if err := apply.checkSeal(mutation); err != nil && mutation.GetIsRepeatedAfterSeal() {
		return nil, err
	}
	// Other rejections are stored: otherwise a delayed duplicate could take effect
	// after the caller has been told that the write failed.
	if result, err = convertRejection(apply.runOperation(mutation)); err != nil {
		return nil, err
	}
	if result.GetRejection() == shardpb.Rejection_REJECTION_PRECHECK_REQUIRED {
		return result, nil // ProposeContent does not return it to the caller.
	}
	if mutation.GetHidesObject() && result.GetObject() != nil {
		result.Object = &metadatapb.Object{VersionId: result.GetObject().GetVersionId()}
	}
	result.Operation = uint32(field.Number())
	apply.storedResults.addMutation(mutationID)
	return result, writeRow(apply.store, resultKey, result)
}

// readStoredResult returns nil for a mutation that has not been applied.
func (apply *applier) readStoredResult(mutationID ids.SegmentID, resultKey []byte) (*shardpb.Result, error) {
	if !apply.storedResults.mayContainMutation(mutationID) {
		return nil, nil
	}
	return readRow[shardpb.Result](apply.store, resultKey)
}

func (apply *applier) runOperation(mutation *shardpb.Mutation) (*shardpb.Result, error) {
	apply.healthCheckedAt = clustertime.Time(mutation.GetHealthCheckedAt())
	apply.healthFailure = mutation.GetHealthFailure()
	if err := apply.checkSeal(mutation); err != nil {
		return nil, err
	}
	switch operation := mutation.GetOperation().(type) {
	case *shardpb.Mutation_CommitSegment:
		return apply.commitSegment(mutation, operation.CommitSegment)
	case *shardpb.Mutation_CommitObject:
		return apply.commitObject(mutation, operation.CommitObject)
	case *shardpb.Mutation_DeleteObjects:
		return apply.deleteObjects(mutation, operation.DeleteObjects)
	case *shardpb.Mutation_UpdateObject:
		return apply.updateObject(mutation, operation.UpdateObject)
	case *shardpb.Mutation_CreateUpload:
		return &shardpb.Result{}, apply.createUpload(mutation, operation.CreateUpload)
	case *shardpb.Mutation_CommitPart:
		return apply.commitPart(mutation, operation.CommitPart)
	case *shardpb.Mutation_CompleteUpload:
		return apply.completeUpload(mutation, operation.CompleteUpload)
	case *shardpb.Mutation_AbortUpload:
		return &shardpb.Result{}, apply.abortUpload(mutation, operation.AbortUpload)
	case *shardpb.Mutation_LockObject:
		return apply.lockObject(mutation, operation.LockObject)
	case *shardpb.Mutation_ExpireVersions:
		return apply.expireVersions(mutation, operation.ExpireVersions)
	default:
		return nil, reject(shardpb.Rejection_REJECTION_MALFORMED, "unknown operation")
	}
}

func (apply *applier) checkSeal(mutation *shardpb.Mutation) error {
	if apply.sealedBuckets[getBucket(mutation)] {
		return reject(shardpb.Rejection_REJECTION_BUCKET_SEALED, "bucket ID %d", mutation.GetBucketId())
	}
	return nil
}

func getBucket(mutation *shardpb.Mutation) ids.BucketID { return ids.BucketID(mutation.GetBucketId()) }
