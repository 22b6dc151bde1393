package control

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// maxPropertiesSize bounds the memory that the properties of one account's buckets use on every coordinator.
const maxPropertiesSize = 2 << 20

func (change *Change) configureBucket(command *controlpb.ConfigureBucket) error {
	bucket := change.state.buckets.get(command.BucketId)
	switch {
	case bucket == nil:
		return fmt.Errorf("bucket ID %d: %w", command.BucketId, controlerror.ErrBucketNotFound)
	case IsDeadlineExceeded(command.ApplyDeadline, change.Time):
		return fmt.Errorf("configure bucket %q: %w", bucket.Name, objecterror.ErrApplyDeadlineExceeded)
	}
	bucket = proto.CloneOf(bucket)
	if err := change.applyBucketChange(bucket, command.Change); err != nil {
		return fmt.Errorf("configure bucket %q: %w", bucket.Name, err)
	}
	change.state.buckets.put(change.Store, bucket)
	return nil
}

// applyBucketChange modifies bucket, which is not yet stored. Its proposer has validated requested.
func (change *Change) applyBucketChange(bucket *controlpb.Bucket, requested *metadatapb.BucketChange) error {
	const enabled = metadatapb.Versioning_VERSIONING_ENABLED
	switch part := requested.GetPart().(type) {
	case *metadatapb.BucketChange_Versioning:
		if part.Versioning != enabled && bucket.GetConfiguration().GetObjectLock() != nil {
			return controlerror.ErrInvalidBucketState
		}
		change.reviseConfiguration(bucket).Versioning = part.Versioning
		// The bucket is reported as enabled only while every shard keeps its versions: from the
		// confirmation of an enabling to the start of a suspension.
		if part.Versioning != enabled {
			bucket.ReportedVersioning = part.Versioning
		}
		return nil
	case *metadatapb.BucketChange_ObjectLock:
		if bucket.GetConfiguration().GetVersioning() != enabled {
			return controlerror.ErrInvalidBucketState
		}
		change.reviseConfiguration(bucket).ObjectLock = part.ObjectLock
		return nil
	case *metadatapb.BucketChange_Lifecycle:
		change.reviseConfiguration(bucket) // The shards then ignore the expiries of the earlier rules.
	}
	previousSize := proto.Size(bucket.Properties)
	bucket.Properties = cmp.Or(bucket.Properties, &metadatapb.BucketProperties{})
	setProperty(bucket.Properties, requested)
	return change.checkPropertiesSize(bucket, previousSize)
}

// reviseConfiguration starts the publication of the configuration of bucket, which the caller then modifies.
func (change *Change) reviseConfiguration(bucket *controlpb.Bucket) *metadatapb.BucketConfiguration {
	bucket.Configuration = cmp.Or(bucket.Configuration, &metadatapb.BucketConfiguration{})
	// After a restore or an override, the control time exceeds the revisions of the lost entries too.
	bucket.Configuration.Revision = max(bucket.Configuration.Revision+1, uint64(change.Time))
	bucket.IsConfigurationPending = true
	return bucket.Configuration
}

func setProperty(properties *metadatapb.BucketProperties, requested *metadatapb.BucketChange) {
	switch part := requested.GetPart().(type) {
	case *metadatapb.BucketChange_Lifecycle:
		properties.Lifecycle = part.Lifecycle
	case *metadatapb.BucketChange_Tags:
		properties.Tags = part.Tags
	case *metadatapb.BucketChange_Cors:
		properties.Cors = part.Cors
	case *metadatapb.BucketChange_PublicAccessBlock:
		properties.PublicAccessBlock = part.PublicAccessBlock
	case *metadatapb.BucketChange_ObjectOwnership:
		properties.ObjectOwnership = part.ObjectOwnership
	case *metadatapb.BucketChange_IsBucketKeyEnabled:
		properties.IsBucketKeyEnabled = part.IsBucketKeyEnabled
	}
}

// checkPropertiesSize takes a changed bucket whose stored properties have previousSize.
func (change *Change) checkPropertiesSize(bucket *controlpb.Bucket, previousSize int) error {
	totalSize := proto.Size(bucket.Properties) - previousSize
	for _, stored := range change.state.ListBuckets(ids.AccountID(bucket.AccountId)) {
		totalSize += proto.Size(stored.Properties)
	}
	if totalSize > maxPropertiesSize {
		return newInvalidArgument("the rules and tags of the account's buckets have %d bytes, expected at most %d",
			totalSize, maxPropertiesSize)
	}
	return nil
}

// confirmBucketConfiguration has no effect if the bucket has been deleted or configured again.
func (change *Change) confirmBucketConfiguration(command *controlpb.ConfirmBucketConfiguration) {
	bucket := change.state.buckets.get(command.BucketId)
	if bucket == nil || bucket.GetConfiguration().GetRevision() != command.Revision {
		return
	}
	bucket = proto.CloneOf(bucket)
	bucket.IsConfigurationPending = false
	bucket.ReportedVersioning = bucket.GetConfiguration().GetVersioning()
	bucket.ReportedObjectLock = bucket.GetConfiguration().GetObjectLock()
	change.state.buckets.put(change.Store, bucket)
}

// ListBucketsWithPendingConfiguration returns the buckets whose configuration a shard may lack.
func (state *State) ListBucketsWithPendingConfiguration() []*controlpb.Bucket {
	return state.buckets.listMatching((*controlpb.Bucket).GetIsConfigurationPending)
}

func hasLifecycleRules(bucket *controlpb.Bucket) bool {
	return len(bucket.GetProperties().GetLifecycle().GetRules()) > 0
}

// ListBucketsWithLifecycle returns the buckets that have lifecycle rules, unless their account is being deleted.
func (state *State) ListBucketsWithLifecycle() []*controlpb.Bucket {
	buckets := state.buckets.listMatching(hasLifecycleRules)
	return slices.DeleteFunc(buckets, func(bucket *controlpb.Bucket) bool {
		return !IsAccountActive(state.GetAccount(ids.AccountID(bucket.AccountId)))
	})
}

// ListLockableBuckets returns the IDs of the buckets of account in which object lock is enabled.
func (state *State) ListLockableBuckets(account ids.AccountID) (bucketIDs []uint64) {
	for _, bucket := range state.ListBuckets(account) {
		if bucket.GetConfiguration().GetObjectLock() != nil {
			bucketIDs = append(bucketIDs, bucket.Id)
		}
	}
	return bucketIDs
}
