package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/rpc/admission"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// maxDeletionBatches in their first second leave most of a gateway's call stream to other requests.
const maxDeletionBatches = 16 * maxConcurrentShardCalls

// Head describes the current version of an object.
func (client *Client) Head(ctx context.Context, bucket, key string) (Object, error) {
	object, _, err := client.HeadPart(ctx, bucket, key, 0)
	return object, err
}

// HeadPart is Head that also describes one part, unless partNumber is 0. Part 1
// of an object without parts is the whole object.
func (client *Client) HeadPart(ctx context.Context, bucket, key string, partNumber int) (Object, Part, error) {
	ctx = admission.WithOperation(ctx)
	response, err := withKey(ctx, client, bucket, key, func(target location) (*metadatapb.HeadObjectResponse, error) {
		if err := validatePartNumber(partNumber, 0); err != nil {
			return nil, err
		}
		return callShard(ctx, client, target.shard, metadatapb.MetadataClient.HeadObject,
			&metadatapb.HeadObjectRequest{BucketId: target.bucketID, Key: key, PartNumber: uint32(partNumber)})
	})
	if err != nil {
		return Object{}, Part{}, wrapError("head", bucket, key, err)
	}
	return convertObject(response.GetObject()), convertPart(response.GetPart()), nil
}

// UpdateOptions selects what Update changes.
type UpdateOptions struct {
	Attributes Attributes
	// ReplaceMetadata replaces the content headers, the user metadata and the
	// modification time.
	ReplaceMetadata bool
	// ReplaceTags replaces the tags with those of Attributes.
	ReplaceTags bool
	// Checksum replaces the object's checksum unless it is zero, and from feature version 3 also the modification time.
	Checksum   Checksum
	Conditions Conditions
	// IfDate, unless it is zero, must be in the same second as Object.UploadDate, or without one Object.ModifiedAt.
	// Otherwise Update fails with ErrPreconditionFailed. A cluster below feature version 3 ignores it.
	IfDate time.Time
}

// Update changes the attributes of an object without rewriting its content.
func (client *Client) Update(ctx context.Context, bucket, key string, options UpdateOptions) (Object, error) {
	ctx = admission.WithOperation(ctx)
	conditions, err := options.Conditions.toProto()
	if err = errors.Join(err, options.Attributes.validate()); err != nil {
		return Object{}, wrapError("update", bucket, key, err)
	}
	var ifDateUnixSeconds int64
	if !options.IfDate.IsZero() {
		ifDateUnixSeconds = options.IfDate.Unix()
	}
	response, err := withTicket(
		ctx,
		client,
		bucket,
		key,
		func(write pendingWrite) (*metadatapb.UpdateObjectResponse, error) {
			return commitWrite(ctx, client, write, metadatapb.MetadataClient.UpdateObject,
				func(applyDeadline int64) *metadatapb.UpdateObjectRequest {
					return &metadatapb.UpdateObjectRequest{
						BucketId:          write.bucketID,
						Key:               key,
						Ticket:            write.ticket,
						ApplyDeadline:     applyDeadline,
						Attributes:        options.Attributes.toProto(),
						Checksum:          options.Checksum.toProto(),
						ReplaceMetadata:   options.ReplaceMetadata,
						ReplaceTags:       options.ReplaceTags,
						Conditions:        conditions,
						IfDateUnixSeconds: ifDateUnixSeconds,
					}
				})
		},
	)
	if err != nil {
		return Object{}, wrapError("update", bucket, key, err)
	}
	return convertObject(response.GetObject()), nil
}

// Deletion names an object to delete.
type Deletion struct {
	Key        string
	Conditions Conditions
}

// Delete deletes an object. It returns ErrObjectNotFound if there is none.
func (client *Client) Delete(ctx context.Context, bucket, key string, conditions Conditions) error {
	results, err := client.DeleteMany(ctx, bucket, []Deletion{{Key: key, Conditions: conditions}})
	if err != nil {
		return err
	}
	return results[0]
}

// DeleteMany deletes any number of objects, each atomically by itself. It returns
// the result of Delete for each, or an error if the bucket cannot be resolved.
func (client *Client) DeleteMany(ctx context.Context, bucket string, deletions []Deletion) ([]error, error) {
	ctx = admission.WithOperation(ctx)
	results := make([]error, len(deletions))
	objects := make([]*metadatapb.ObjectToDelete, len(deletions))
	var pendingIndexes []int
	for index, deletion := range deletions {
		conditions, err := deletion.Conditions.toProto()
		results[index] = errors.Join(err, validateKey(deletion.Key))
		if results[index] == nil {
			objects[index] = &metadatapb.ObjectToDelete{Key: deletion.Key, Conditions: conditions}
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
		callCount := min(validCount, resolved.shardCount, maxConcurrentShardCalls)
		return acquireCallPermits(ctx, client, client.shared.listingCalls, client.getBulkClass(true), callCount)
	}
	_, err := withCallPermits(ctx, client, bucket, acquirePermits, func(resolved resolvedBucket) (struct{}, error) {
		client.deleteByShard(ctx, resolved, objects, pendingIndexes, results)
		// Only refused deletions are repeated, so that none is applied twice.
		pendingIndexes = slices.DeleteFunc(pendingIndexes, func(index int) bool {
			return !mayBeOutdatedID(results[index])
		})
		if len(pendingIndexes) > 0 {
			return struct{}{}, results[pendingIndexes[0]]
		}
		return struct{}{}, nil
	})
	if err != nil && len(pendingIndexes) == validCount {
		return nil, wrapError("delete from", bucket, "", err)
	}
	for _, index := range pendingIndexes {
		results[index] = err
	}
	for index, deletion := range deletions {
		results[index] = wrapError("delete", bucket, deletion.Key, results[index])
	}
	return results, nil
}

// deleteByShard deletes the objects at indexes and stores their results.
func (client *Client) deleteByShard(
	ctx context.Context, bucket resolvedBucket, objects []*metadatapb.ObjectToDelete, indexes []int, results []error,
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
				outcomes, err := client.deleteBatch(ctx, bucket, batchObjects, permit)
				permit.finishBatch(err)
				for batchIndex, index := range batch {
					results[index] = err
					if err == nil {
						results[index] = convertDeleteOutcome(outcomes[batchIndex])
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

// deleteBatch deletes objects of one shard.
func (client *Client) deleteBatch(
	ctx context.Context, bucket resolvedBucket, objects []*metadatapb.ObjectToDelete, permit *batchPermit,
) ([]metadatapb.DeleteOutcome, error) {
	keys := convertAll(objects, (*metadatapb.ObjectToDelete).GetKey)
	write, err := client.beginBatch(ctx, bucket.locate(keys[0]), keys, permit)
	if err != nil {
		return nil, err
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
	return response.GetOutcomes(), err
}

func convertDeleteOutcome(outcome metadatapb.DeleteOutcome) error {
	switch outcome {
	case metadatapb.DeleteOutcome_DELETE_OUTCOME_DELETED:
		return nil
	case metadatapb.DeleteOutcome_DELETE_OUTCOME_NOT_FOUND:
		return ErrObjectNotFound
	case metadatapb.DeleteOutcome_DELETE_OUTCOME_PRECONDITION_FAILED:
		return ErrPreconditionFailed
	default:
		return fmt.Errorf("coordinator returned the unknown outcome %d", outcome)
	}
}
