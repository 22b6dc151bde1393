package control

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// setBucketVersioning starts the publication of a configuration. The bucket is reported as enabled only while
// every shard keeps its versions: from the confirmation of an enabling to the start of a suspension.
func (change *Change) setBucketVersioning(command *controlpb.SetBucketVersioning) error {
	bucket := change.state.buckets.get(command.BucketId)
	switch {
	case command.Versioning == metadatapb.Versioning_VERSIONING_UNVERSIONED:
		return newInvalidArgument("versioning is %s, expected enabled or suspended", command.Versioning)
	case bucket == nil:
		return fmt.Errorf("bucket ID %d: %w", command.BucketId, controlerror.ErrBucketNotFound)
	case IsDeadlineExceeded(command.ApplyDeadline, change.Time):
		return fmt.Errorf("configure bucket %q: %w", bucket.Name, objecterror.ErrApplyDeadlineExceeded)
	}
	bucket = proto.CloneOf(bucket)
	// After a restore or an override, the control time exceeds the revisions of the lost entries too.
	revision := max(bucket.GetConfiguration().GetRevision()+1, uint64(change.Time))
	bucket.Configuration = &metadatapb.BucketConfiguration{Revision: revision, Versioning: command.Versioning}
	bucket.IsConfigurationPending = true
	if command.Versioning == metadatapb.Versioning_VERSIONING_SUSPENDED {
		bucket.ReportedVersioning = command.Versioning
	}
	change.state.buckets.put(change.Store, bucket)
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
	change.state.buckets.put(change.Store, bucket)
}

// ListBucketsWithPendingConfiguration returns the buckets whose configuration a shard may lack.
func (state *State) ListBucketsWithPendingConfiguration() []*controlpb.Bucket {
	return state.buckets.listMatching((*controlpb.Bucket).GetIsConfigurationPending)
}
