package metadata

import (
	"github.com/nimbara/nimbara/internal/model/bucketconfig"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// mergeConfiguration stores bucketconfig.Merge of proposed, which may be nil, unless the shard has the same or a later revision.
// It returns the configuration that is then in force, or nil for a bucket that was never configured.
func (apply *applier) mergeConfiguration(
	bucket ids.BucketID, proposed *metadatapb.BucketConfiguration,
) (*metadatapb.BucketConfiguration, error) {
	stored, err := apply.readConfiguration(bucket)
	if err != nil || proposed.GetRevision() <= stored.GetRevision() {
		return stored, err
	}
	if apply.featureVersion >= feature.Version5 {
		proposed = bucketconfig.Merge(stored, proposed)
	}
	apply.configuredBuckets.addBucket(bucket)
	return proposed, writeRow(apply.store, makeConfigurationKey(bucket), proposed)
}

func (apply *applier) readConfiguration(bucket ids.BucketID) (*metadatapb.BucketConfiguration, error) {
	if !apply.configuredBuckets.mayContainBucket(bucket) {
		return nil, nil
	}
	return readRow[metadatapb.BucketConfiguration](apply.store, makeConfigurationKey(bucket))
}

// ScanConfigurations calls visit with each configuration in store.
func ScanConfigurations(store kv.Reader, visit func(ids.BucketID, *metadatapb.BucketConfiguration)) error {
	return kv.ScanPrefix(store, []byte{tableConfiguration}, func(key, value []byte) error {
		configuration, err := decodeRow[metadatapb.BucketConfiguration](key, value)
		if err == nil {
			visit(decodeBucketID(key[1:]), configuration)
		}
		return err
	})
}

// bucketFilterWords gives a bit to each of 65,536 consecutive bucket IDs.
const bucketFilterWords = 1024

// bucketFilter spares each write to a bucket without a configuration a lookup on every replica.
// It has no false negatives, so replicas with different filters apply an entry identically.
type bucketFilter [bucketFilterWords]uint64

func (filter *bucketFilter) addBucket(bucket ids.BucketID) {
	filter[bucket/64%bucketFilterWords] |= 1 << (bucket % 64)
}

func (filter *bucketFilter) mayContainBucket(bucket ids.BucketID) bool {
	return filter[bucket/64%bucketFilterWords]&(1<<(bucket%64)) != 0
}

// loadConfigurations replaces the content of filter with the buckets that have a configuration in store.
func (filter *bucketFilter) loadConfigurations(store kv.Reader) error {
	clear(filter[:])
	return kv.ScanPrefix(store, []byte{tableConfiguration}, func(key, _ []byte) error {
		bucket, _ := parseName(key)
		filter.addBucket(bucket)
		return nil
	})
}
