package control

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/bucketconfig"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

const (
	// maxPropertiesSize bounds the memory that the properties of one account's buckets use on every coordinator.
	maxPropertiesSize = 2 << 20
	// firstCountedRevision exceeds the revisions before feature.Version5, which are control times.
	firstCountedRevision = 1 << 63
	// revisionsPerCommand exceeds the revisions of one bucket in one command.
	revisionsPerCommand = 16
)

func (change *Change) configureBucket(command *controlpb.ConfigureBucket) error {
	bucket := change.state.buckets.get(command.BucketId)
	switch {
	case bucket == nil:
		return fmt.Errorf("bucket ID %d: %w", command.BucketId, controlerror.ErrBucketNotFound)
	case IsDeadlineExceeded(command.ApplyDeadline, change.Time):
		return fmt.Errorf("configure bucket %q: %w", bucket.Name, objecterror.ErrApplyDeadlineExceeded)
	case command.ExpectedRevision != nil && command.GetExpectedRevision() != bucket.GetConfiguration().GetRevision():
		return fmt.Errorf("the configuration of bucket %q has revision %d, expected %d: %w", bucket.Name,
			bucket.GetConfiguration().GetRevision(), command.GetExpectedRevision(), objecterror.ErrPreconditionFailed)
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
		change.lowerReports(bucket)
		return nil
	case *metadatapb.BucketChange_ObjectLock:
		if bucket.GetConfiguration().GetVersioning() != enabled {
			return controlerror.ErrInvalidBucketState
		}
		previousLock := bucket.Configuration.ObjectLock
		change.reviseConfiguration(bucket).ObjectLock = part.ObjectLock
		change.lowerReports(bucket)
		change.recordLockChange(bucket, previousLock)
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
	// Revisions grow across all buckets. After a loss of entries the applied index exceeds theirs, but the time may not.
	minRevision := firstCountedRevision + revisionsPerCommand*change.state.counters.AppliedIndex
	if change.FeatureVersion < feature.Version5 {
		minRevision = uint64(change.Time)
	}
	bucket.Configuration.Revision = max(bucket.Configuration.Revision+1, minRevision)
	bucket.IsConfigurationPending = true
	return bucket.Configuration
}

// lowerReports follows a revision. The reports promise only what holds in every shard, so a protection is
// reported from the confirmation of its addition to the start of its removal.
func (change *Change) lowerReports(bucket *controlpb.Bucket) {
	if versioning := bucket.Configuration.Versioning; versioning != metadatapb.Versioning_VERSIONING_ENABLED {
		bucket.ReportedVersioning = versioning
	}
	if change.FeatureVersion >= feature.Version5 && !proto.Equal(bucket.ReportedObjectLock, bucket.Configuration.ObjectLock) {
		bucket.ReportedObjectLock = bucketconfig.GetCommonLock(bucket.ReportedObjectLock, bucket.Configuration.ObjectLock)
	}
}

// recordLockChange follows a revision that may have replaced previousLock.
func (change *Change) recordLockChange(bucket *controlpb.Bucket, previousLock *metadatapb.ObjectLock) {
	if change.FeatureVersion >= feature.Version5 && !proto.Equal(previousLock, bucket.Configuration.ObjectLock) {
		bucket.PendingLockRevision = bucket.Configuration.Revision
	}
}

// reviseAllConfigurations follows a loss of entries, whose configurations the shards may have. Each write carries
// the control group's, which replaces those once its revision is higher.
func (change *Change) reviseAllConfigurations() {
	if change.FeatureVersion < feature.Version5 {
		return
	}
	for _, bucket := range change.state.buckets.listAll() {
		if bucket.Configuration != nil && bucket.Phase == controlpb.BucketPhase_BUCKET_PHASE_ACTIVE {
			bucket = proto.CloneOf(bucket)
			change.reviseConfiguration(bucket)
			change.state.buckets.put(change.Store, bucket)
		}
	}
}

// adoptBucketConfiguration has no effect if the bucket has been deleted, or its configuration covers the shard's.
func (change *Change) adoptBucketConfiguration(command *controlpb.AdoptBucketConfiguration) {
	bucket := change.state.buckets.get(command.BucketId)
	if bucket == nil || bucketconfig.IsCovered(bucket.Configuration, command.Configuration) {
		return
	}
	bucket = proto.CloneOf(bucket)
	previousLock := bucket.GetConfiguration().GetObjectLock()
	bucket.Configuration = bucketconfig.Merge(bucket.Configuration, command.Configuration)
	change.reviseConfiguration(bucket)
	change.lowerReports(bucket)
	change.recordLockChange(bucket, previousLock)
	change.state.buckets.put(change.Store, bucket)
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
	totalSize := change.state.buckets.getOwnedSize(bucket.AccountId) + proto.Size(bucket.Properties) - previousSize
	if totalSize > maxPropertiesSize {
		return newInvalidArgument("the rules and tags of the account's buckets have %d bytes, expected at most %d",
			totalSize, maxPropertiesSize)
	}
	return nil
}

// confirmBucketConfiguration has no effect if the bucket has been deleted or configured again. A partial confirmation
// concerns only the object lock, which implies that versioning is enabled.
func (change *Change) confirmBucketConfiguration(command *controlpb.ConfirmBucketConfiguration) {
	bucket := change.state.buckets.get(command.BucketId)
	expectedRevision := bucket.GetConfiguration().GetRevision()
	if command.IsPartial {
		expectedRevision = bucket.GetPendingLockRevision()
	}
	if bucket == nil || command.Revision != expectedRevision {
		return
	}
	bucket = proto.CloneOf(bucket)
	bucket.IsConfigurationPending = command.IsPartial
	bucket.PendingLockRevision = 0
	bucket.ReportedVersioning = bucket.GetConfiguration().GetVersioning()
	bucket.ReportedObjectLock = bucket.GetConfiguration().GetObjectLock()
	change.state.buckets.put(change.Store, bucket)
}

// ListBucketsWithPendingConfiguration returns the buckets whose configuration a shard may lack.
func (state *State) ListBucketsWithPendingConfiguration() []*controlpb.Bucket {
	return state.buckets.listSubset(state.bucketsWithPendingConfiguration)
}

// ListBucketsWithPendingLock returns the buckets whose PendingLockRevision exceeds revision.
func (state *State) ListBucketsWithPendingLock(revision uint64) []*controlpb.Bucket {
	buckets := state.buckets.listSubset(state.bucketsWithPendingLock)
	return slices.DeleteFunc(buckets, func(bucket *controlpb.Bucket) bool { return bucket.PendingLockRevision <= revision })
}

func hasLifecycleRules(bucket *controlpb.Bucket) bool {
	return len(bucket.GetProperties().GetLifecycle().GetRules()) > 0
}

// ListBucketsWithLifecycle returns the buckets that have lifecycle rules, unless their account is being deleted.
func (state *State) ListBucketsWithLifecycle() []*controlpb.Bucket {
	buckets := state.buckets.listSubset(state.bucketsWithLifecycle)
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
