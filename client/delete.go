package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/versionid"
	"github.com/nimbara/nimbara/internal/rpc/admission"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// maxDeletionBatches in their first second leave most of a gateway's call stream to other requests.
const maxDeletionBatches = 16 * maxConcurrentShardCalls

// Deletion names an object to delete.
type Deletion struct {
	Key string
	// VersionID, if set, permanently deletes that version or delete marker, and Conditions apply to it.
	// Otherwise a versioned bucket gets a delete marker, also for an absent key.
	VersionID  string
	Conditions Conditions
	// IfSize and IfDate, unless nil, are further conditions. IfDate is compared to the second with
	// Object.UploadDate or, if that is zero, with Object.ModifiedAt.
	IfSize *uint64
	IfDate *time.Time
	// BypassGovernance is as in RetentionOptions.
	BypassGovernance bool
}

func (deletion Deletion) convertConditions() (*metadatapb.Conditions, error) {
	conditions, err := deletion.Conditions.toProto()
	if err != nil {
		return nil, err
	}
	conditions.IfSize = deletion.IfSize
	if deletion.IfDate != nil {
		conditions.IfDateUnixSeconds = new(deletion.IfDate.Unix())
	}
	return conditions, nil
}

// DeletionResult is the result of one Deletion.
type DeletionResult struct {
	// Err is ErrObjectNotFound if there was nothing to delete, and ErrObjectLocked for a locked version.
	Err error
	// DeleteMarkerID is the version ID of the delete marker that was added or deleted, if any.
	DeleteMarkerID string
}

// Delete is DeleteObject for the current version.
func (client *Client) Delete(ctx context.Context, bucket, key string, conditions Conditions) error {
	return client.DeleteObject(ctx, bucket, Deletion{Key: key, Conditions: conditions}).Err
}

// DeleteObject is DeleteObjects for one deletion.
func (client *Client) DeleteObject(ctx context.Context, bucket string, deletion Deletion) DeletionResult {
	results, err := client.DeleteObjects(ctx, bucket, []Deletion{deletion})
	if err != nil {
		return DeletionResult{Err: err}
	}
	return results[0]
}

// DeleteMany is DeleteObjects that returns only the error of each deletion.
func (client *Client) DeleteMany(ctx context.Context, bucket string, deletions []Deletion) ([]error, error) {
	results, err := client.DeleteObjects(ctx, bucket, deletions)
	if err != nil {
		return nil, err
	}
	return convertAll(results, func(result DeletionResult) error { return result.Err }), nil
}

// DeleteObjects performs any number of deletions, each atomically by itself. It returns
// the result of each, or an error if the bucket cannot be resolved.
func (client *Client) DeleteObjects(ctx context.Context, bucket string, deletions []Deletion,
) ([]DeletionResult, error) {
	ctx = admission.WithOperation(ctx)
	results := make([]DeletionResult, len(deletions))
	objects := make([]*metadatapb.ObjectToDelete, len(deletions))
	var pendingIndexes []int
	for index, deletion := range deletions {
		conditions, err := deletion.convertConditions()
		results[index].Err = errors.Join(err, validateKey(deletion.Key), versionid.Validate(deletion.VersionID))
		if results[index].Err == nil {
			objects[index] = &metadatapb.ObjectToDelete{
				Key: deletion.Key, VersionId: deletion.VersionID, Conditions: conditions,
				BypassesGovernance: deletion.BypassGovernance,
			}
			pendingIndexes = append(pendingIndexes, index)
		}
	}
	validCount := len(pendingIndexes)
	if validCount > 1 {
		ctx = admission.WithAdmittedOperation(ctx)
	}
	acquirePermits := func(resolved resolvedBucket) (func(), error) {
		if validCount == 1 {
			return client.acquireKeyPermit(ctx, resolved.locate(deletions[pendingIndexes[0]].Key).shard.Group())
		}
		return func() {}, nil // Its batches wait for sharedState.deletionBatches.
	}
	_, err := withCallPermits(ctx, client, bucket, acquirePermits, func(resolved resolvedBucket) (struct{}, error) {
		client.deleteByShard(ctx, resolved, objects, pendingIndexes, results)
		// Only refused deletions are repeated, so that none is applied twice.
		pendingIndexes = slices.DeleteFunc(pendingIndexes, func(index int) bool {
			return !mayBeOutdatedID(results[index].Err)
		})
		if len(pendingIndexes) > 0 {
			return struct{}{}, results[pendingIndexes[0]].Err
		}
		return struct{}{}, nil
	})
	if err != nil && len(pendingIndexes) == validCount {
		return nil, wrapError("delete from", bucket, "", err)
	}
	for _, index := range pendingIndexes {
		results[index].Err = err
	}
	for index, deletion := range deletions {
		results[index].Err = wrapError("delete", bucket, deletion.Key, results[index].Err)
	}
	return results, nil
}

// deleteByShard deletes the objects at indexes and stores their results.
func (client *Client) deleteByShard(
	ctx context.Context, bucket resolvedBucket, objects []*metadatapb.ObjectToDelete, indexes []int,
	results []DeletionResult,
) {
	indexesByShard := make(map[ids.ShardID][]int)
	for _, index := range indexes {
		shard := bucket.locate(objects[index].GetKey()).shard
		indexesByShard[shard] = append(indexesByShard[shard], index)
	}
	client = client.withShardCount(len(indexesByShard))
	sizeLimit := client.shared.newBatchSizeLimit(ctx, len(indexes))
	defer sizeLimit.removeLimit()
	var tasks sync.WaitGroup
	startBatches := func(shardIndexes []int) {
		shardLimit := sizeLimit.newShardLimit()
		for batch := range slices.Chunk(shardIndexes, objectlimit.MaxDeleteKeys) {
			batchObjects := convertAll(batch, func(index int) *metadatapb.ObjectToDelete { return objects[index] })
			permit := shardLimit.admitBatch(ctx, batchObjects)
			tasks.Go(func() {
				batchResults, err := client.deleteWholeBatch(ctx, bucket, batchObjects, permit)
				permit.finishBatch(err)
				for batchIndex, index := range batch {
					results[index].Err = err
					if batchIndex < len(batchResults) {
						results[index] = batchResults[batchIndex]
					}
				}
			})
		}
	}
	for _, shardIndexes := range indexesByShard {
		tasks.Go(func() { startBatches(shardIndexes) })
	}
	tasks.Wait()
}

// beginBatch begins the deletion of keys, and holds the shared part of permit when it succeeds. In an outage it
// cancels the call, which has no effect, and waits for the shard with a call for one key and without that part.
// So it delays no other shard, and neither its retries nor its return exceed the limit for the uplink.
func (client *Client) beginBatch(
	ctx context.Context, target location, keys []string, permit *batchPermit,
) (pendingWrite, error) {
	for restartCount := 0; ; restartCount++ {
		if err := permit.acquireShared(ctx); err != nil {
			return pendingWrite{}, err
		}
		if len(keys) == 1 || restartCount == maxOutageRestarts {
			return client.beginWrite(router.WithOutageObserver(ctx, permit.returnShared), target, keys...)
		}
		beginContext, cancel := context.WithCancel(ctx)
		write, err := client.beginWrite(router.WithOutageObserver(beginContext, cancel), target, keys...)
		isInterrupted := err != nil && beginContext.Err() != nil && ctx.Err() == nil
		cancel()
		if !isInterrupted {
			return write, err
		}
		permit.returnShared()
		// Any other error may concern only the first key.
		if _, err := client.beginWrite(ctx, target, keys[0]); errors.Is(err, ErrUnavailable) {
			return pendingWrite{}, err
		}
	}
}

// deleteWholeBatch repeats deleteBatch for the objects that the shard has deferred. Its results are those of the
// first objects, and its error concerns the others.
func (client *Client) deleteWholeBatch(
	ctx context.Context, bucket resolvedBucket, objects []*metadatapb.ObjectToDelete, permit *batchPermit,
) (results []DeletionResult, err error) {
	for len(results) < len(objects) {
		permit.returnShared()
		response, err := client.deleteBatch(ctx, bucket, objects[len(results):], permit)
		if err != nil {
			return results, err
		}
		for index, outcome := range response.GetOutcomes() {
			if index > 0 && outcome == metadatapb.DeleteOutcome_DELETE_OUTCOME_DEFERRED {
				break
			}
			results = append(results, convertDeletionResult(response, index))
		}
	}
	return results, nil
}

// deleteBatch deletes objects of one shard.
func (client *Client) deleteBatch(
	ctx context.Context, bucket resolvedBucket, objects []*metadatapb.ObjectToDelete, permit *batchPermit,
) (*metadatapb.DeleteObjectsResponse, error) {
	keys := convertAll(objects, (*metadatapb.ObjectToDelete).GetKey)
	write, err := client.beginBatch(ctx, bucket.locate(keys[0]), keys, permit)
	if err != nil {
		return nil, err
	}
	for _, object := range objects {
		if err := cmp.Or(write.checkVersionID(object.GetVersionId()), write.checkConditions(object.Conditions)); err != nil {
			return nil, err
		}
	}
	ctx = router.WithOutageObserver(ctx, permit.returnShared)
	response, err := commitWrite(ctx, client, write, metadatapb.MetadataClient.DeleteObjects,
		func(applyDeadline int64) *metadatapb.DeleteObjectsRequest {
			return &metadatapb.DeleteObjectsRequest{
				BucketId: bucket.id, Objects: objects, Ticket: write.ticket, ApplyDeadline: applyDeadline,
			}
		})
	if err == nil && len(response.GetOutcomes()) != len(objects) {
		err = fmt.Errorf("coordinator returned %d outcomes for %d keys", len(response.GetOutcomes()), len(objects))
	}
	return response, err
}

func convertDeletionResult(response *metadatapb.DeleteObjectsResponse, index int) DeletionResult {
	result := DeletionResult{Err: convertDeleteOutcome(response.GetOutcomes()[index])}
	if markerIDs := response.GetDeleteMarkerIds(); index < len(markerIDs) {
		result.DeleteMarkerID = markerIDs[index]
	}
	return result
}

func convertDeleteOutcome(outcome metadatapb.DeleteOutcome) error {
	switch outcome {
	case metadatapb.DeleteOutcome_DELETE_OUTCOME_DELETED:
		return nil
	case metadatapb.DeleteOutcome_DELETE_OUTCOME_NOT_FOUND:
		return ErrObjectNotFound
	case metadatapb.DeleteOutcome_DELETE_OUTCOME_PRECONDITION_FAILED:
		return ErrPreconditionFailed
	case metadatapb.DeleteOutcome_DELETE_OUTCOME_LOCKED:
		return ErrObjectLocked
	case metadatapb.DeleteOutcome_DELETE_OUTCOME_DENIED:
		return fmt.Errorf("the access key lacks the permission or the prefix: %w", ErrPermissionDenied)
	default:
		return fmt.Errorf("coordinator returned the unknown outcome %d", outcome)
	}
}
