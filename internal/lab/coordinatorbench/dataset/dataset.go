// Package dataset defines the accounts, nodes and objects of the coordinator benchmark
// as functions of their index. Every coordinator generates identical replicas from it,
// and a client verifies any answer without stored state.
package dataset

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// RegionCount regions hold the nodes. Region 0 has lostRegionPercent of them.
	RegionCount       = 7
	lostRegionPercent = 15
	// minNodeCount gives each region more nodes than the region cap.
	minNodeCount = 140
	maxNodeCount = 1_000_000
)

// Shape is the size of a dataset.
type Shape struct {
	// NodeCount nodes hold the loaded pieces. They must join region by region, because
	// the records name them by alias.
	NodeCount int `toml:"node_count"`
	// SegmentCount is also the number of objects, which have one segment each.
	SegmentCount int `toml:"segment_count"`
	// AccountCount is also the number of buckets and of access keys.
	AccountCount int `toml:"account_count"`
	// The number of filled slots is uniform from MinHealth to ids.TotalPieces.
	MinHealth int `toml:"min_health"`
}

// Validate returns an error that names the first field outside its range.
func (shape Shape) Validate() error {
	for _, field := range []struct {
		name                    string
		value, minimum, maximum int
	}{
		{"node count", shape.NodeCount, minNodeCount, maxNodeCount},
		{"segment count", shape.SegmentCount, 1, math.MaxUint32},
		{"account count", shape.AccountCount, 1, 1_000_000},
		{"minimum health", shape.MinHealth, ids.MinimumCommitPieces, ids.TotalPieces},
	} {
		if field.value < field.minimum || field.value > field.maximum {
			return fmt.Errorf("%s is %d, expected %d to %d", field.name, field.value, field.minimum, field.maximum)
		}
	}
	return nil
}

// GetRegionStart returns the index of the first node of region, or NodeCount for RegionCount.
func (shape Shape) GetRegionStart(region int) int {
	if region == 0 {
		return 0
	}
	lostCount := shape.NodeCount * lostRegionPercent / 100
	return lostCount + (shape.NodeCount-lostCount)*(region-1)/(RegionCount-1)
}

// GetRegion returns the region of the node with nodeIndex. Nodes from NodeCount on
// hold no loaded piece, and are spread evenly.
func (shape Shape) GetRegion(nodeIndex int) int {
	if nodeIndex >= shape.NodeCount {
		return nodeIndex % RegionCount
	}
	region := 0
	for nodeIndex >= shape.GetRegionStart(region+1) {
		region++
	}
	return region
}

// Dataset is the content of one cluster.
type Dataset struct {
	Shape
	ShardCount int
	MasterKey  [32]byte
	// StartTime is the cluster's initial time. Every loaded segment precedes it.
	StartTime clustertime.Time
}

func (data Dataset) deriveSecret(label string, index int) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "%x %s %d", data.MasterKey, label, index))
}

// GetNodeKey returns the identity of the node with nodeIndex.
func (data Dataset) GetNodeKey(nodeIndex int) ed25519.PrivateKey {
	seed := data.deriveSecret("node", nodeIndex)
	return ed25519.NewKeyFromSeed(seed[:])
}

// GetJoinSecret returns the secret of the join token of region.
func (data Dataset) GetJoinSecret(region int) []byte {
	secret := data.deriveSecret("join token", region)
	return secret[:]
}

// GetAccessKey returns the ID of the access key of the account that owns bucket.
func GetAccessKey(bucket ids.BucketID) string { return fmt.Sprintf("BENCH%015d", bucket) }

// keyPrefix starts the key of every loaded object.
const keyPrefix = "archive/"

// GetSiblingPrefix returns the prefix that the key of the object with objectIndex shares with at most 9 others
// of its bucket, and the number of those keys, its own included.
func (data Dataset) GetSiblingPrefix(objectIndex int) (bucket ids.BucketID, prefix string, objectCount int) {
	bucket, key := data.GetObjectName(objectIndex)
	bucketObjectCount := (data.SegmentCount + data.AccountCount - int(bucket)) / data.AccountCount
	firstNumber := objectIndex / data.AccountCount / 10 * 10
	return bucket, key[:len(key)-len("0.tar")], min(bucketObjectCount-firstNumber, 10)
}

// GetObjectName returns the bucket and the key of the object with objectIndex. The
// bucket's account has the same ID. Within a bucket, keys sort by objectIndex.
func (data Dataset) GetObjectName(objectIndex int) (bucket ids.BucketID, key string) {
	name := []byte(keyPrefix + "0000000000.tar")
	for position, rest := len(keyPrefix+"0000000000")-1, objectIndex/data.AccountCount; rest > 0; position, rest = position-1, rest/10 {
		name[position] += byte(rest % 10)
	}
	return ids.BucketID(1 + objectIndex%data.AccountCount), string(name)
}

// LocateObject returns the shard of the object with objectIndex.
func (data Dataset) LocateObject(objectIndex int) ids.ShardID {
	bucket, key := data.GetObjectName(objectIndex)
	return ids.LocateShard(bucket, key, data.ShardCount)
}

// getSegmentID spaces the objects 1 ms apart, so IDs sort by objectIndex.
func (data Dataset) getSegmentID(shard ids.ShardID, objectIndex int) (id ids.SegmentID) {
	milliseconds := data.StartTime.Milliseconds() - int64(data.SegmentCount-objectIndex)
	binary.BigEndian.PutUint64(id[:], uint64(shard)<<48|uint64(milliseconds))
	binary.BigEndian.PutUint64(id[8:], uint64(objectIndex+1)*0x9e3779b97f4a7c15)
	return id
}
