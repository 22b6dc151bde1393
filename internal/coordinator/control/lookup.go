package control

import (
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// GetNode returns the node with alias.
func (state *State) GetNode(alias ids.NodeAlias) *controlpb.NodeRecord {
	return state.nodes.get(uint32(alias))
}

// FindNode returns the node with id.
func (state *State) FindNode(id ids.NodeID) *controlpb.NodeRecord {
	return state.nodes.find(string(id[:]))
}

// ListNodes returns every node that ever joined, in alias order.
func (state *State) ListNodes() []*controlpb.NodeRecord { return state.nodes.listAll() }

// GetRegionName returns the name of region, or "".
func (state *State) GetRegionName(region fleet.RegionID) string {
	return state.regions.get(uint32(region)).GetName()
}

// ListRegions returns every region that ever had a node, in ID order.
func (state *State) ListRegions() []*controlpb.Region { return state.regions.listAll() }

// ListRegionRules returns the CIDR map.
func (state *State) ListRegionRules() []*controlpb.RegionRule { return state.regionRules.listAll() }

// GetJoinToken returns the token with digest, see DigestJoinSecret.
func (state *State) GetJoinToken(digest string) *controlpb.JoinToken {
	return state.joinTokens.get(digest)
}

// ListJoinTokens returns the tokens that have not been revoked.
func (state *State) ListJoinTokens() []*controlpb.JoinToken { return state.joinTokens.listAll() }

// GetAccount returns the account with id.
func (state *State) GetAccount(id ids.AccountID) *controlpb.Account {
	return state.accounts.get(uint64(id))
}

// FindAccount returns the account with name, unless it is deleted.
func (state *State) FindAccount(name string) *controlpb.Account { return state.accounts.find(name) }

// ListAccounts returns every account in ID order, including deleted ones.
func (state *State) ListAccounts() []*controlpb.Account { return state.accounts.listAll() }

// GetKey returns the access key with id, which may be revoked or expired.
func (state *State) GetKey(id string) *controlpb.AccessKey { return state.keys.get(id) }

// ListKeys returns the keys of account, including revoked and expired ones.
func (state *State) ListKeys(account ids.AccountID) []*controlpb.AccessKey {
	return state.keys.listOwned(uint64(account))
}

// GetBucket returns the bucket with id.
func (state *State) GetBucket(id ids.BucketID) *controlpb.Bucket {
	return state.buckets.get(uint64(id))
}

// FindBucket returns the bucket with name.
func (state *State) FindBucket(name string) *controlpb.Bucket { return state.buckets.find(name) }

// ListBuckets returns the buckets of account in ID order.
func (state *State) ListBuckets(account ids.AccountID) []*controlpb.Bucket {
	return state.buckets.listOwned(uint64(account))
}

// HasBuckets reports whether any account has a bucket.
func (state *State) HasBuckets() bool { return !state.buckets.isEmpty() }

// ListBucketsInDeletion returns the buckets whose deletion has neither completed nor been undone.
func (state *State) ListBucketsInDeletion() []*controlpb.Bucket {
	return state.buckets.listSubset(state.bucketsInDeletion)
}

func isInDeletion(bucket *controlpb.Bucket) bool {
	return bucket.Phase != controlpb.BucketPhase_BUCKET_PHASE_ACTIVE
}
