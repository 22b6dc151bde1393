package metadata

import (
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// mergeConfiguration stores proposed, which may be nil, unless the shard has the same or a later revision.
// It returns the configuration that is then in force, or nil for a bucket that was never configured.
func (apply *applier) mergeConfiguration(
	bucket ids.BucketID, proposed *metadatapb.BucketConfiguration,
) (*metadatapb.BucketConfiguration, error) {
	rowKey := makeConfigurationKey(bucket)
	stored, err := readRow[metadatapb.BucketConfiguration](apply.store, rowKey)
	if err != nil || proposed.GetRevision() <= stored.GetRevision() {
		return stored, err
	}
	return proposed, writeRow(apply.store, rowKey, proposed)
}
