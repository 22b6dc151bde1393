package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/versity/versitygw/metrics"

	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/rpc/admission"
	"github.com/nimbara/nimbara/internal/rpc/overload"
)

const (
	// permitsPerCore small requests keep a core busy at a latency of 200 ms to the nodes.
	permitsPerCore = 64
	minPermitCount = 256
	// admissionTimeout exceeds the election of a shard's leader.
	admissionTimeout = 2 * time.Second
	// memoryPerConfiguration of the runtime's limit permits one request of bucketConfigurations. That of
	// 1,000 lifecycle rules needs about a third of it.
	memoryPerConfiguration = 14 << 20
	// memoryPerShardDeletion of the runtime's limit permits the calls of a DeleteObjects request to one shard,
	// whose stacks and buffers need about an eighth of it.
	memoryPerShardDeletion = 128 << 10
	// minDeleteEntrySize is that of an entry with a key of one byte.
	minDeleteEntrySize = len("<Object><Key>k</Key></Object>")
)

func newGate(permitCount int) *overload.Gate {
	return overload.NewGate(overload.Limits{PermitCount: permitCount, Timeout: admissionTimeout})
}

// newMemoryGate returns a gate whose permits each stand for permitSize of runtimeLimit.
func newMemoryGate(runtimeLimit, permitSize int64) *overload.Gate {
	return overload.NewGate(overload.Limits{
		PermitCount: int(runtimeLimit / permitSize), Timeout: admissionTimeout, KeepsPermits: true,
	})
}

// bucketConfigurations decode all buckets of an account, all properties of a bucket, or a large change of those.
var bucketConfigurations = []string{
	metrics.ActionListAllMyBuckets, metrics.ActionGetBucketTagging, metrics.ActionGetBucketLifecycleConfiguration,
	metrics.ActionGetBucketCors, metrics.ActionGetBucketEncryption, metrics.ActionGetPublicAccessBlock,
	metrics.ActionGetBucketOwnershipControls, metrics.ActionPutBucketLifecycleConfiguration,
}

// bucketListings merge the pages of all shards.
var bucketListings = []string{
	metrics.ActionListObjects, metrics.ActionListObjectsV2, metrics.ActionListObjectVersions,
	metrics.ActionListMultipartUploads,
}

// admitAccount runs after authentication and before an operation. It charges the request
// to its account's share of the connections and the permits, unless it has a keyCallSlot.
func (request *request) admitAccount() (err error) {
	// This context is separate from the request's, whose first grant is to be that of memory.
	accountID := uint64(request.account.UserID)
	admissionContext := fairshare.WithAccount(request.ctx, accountID)
	request.ctx = admission.WithOperation(fairshare.WithAccount(request.ctx, accountID))

	if !request.preventEviction(connectionOwner{accountID: accountID}) {
		overloadCounter.Inc()
		return errSlowDown
	}
	if request.tryReserveKeyCall() {
		return nil
	}
	connection := request.filter.busyConnections.TryAcquire(admissionContext, 1)
	if connection == nil {
		overloadCounter.Inc()
		return errSlowDown
	}
	request.addCleanup(connection.Release)
	gate, permitCount := request.selectGate()
	described := overload.Request{PermitCount: permitCount, IsRefusable: true, Rank: 1}
	if request.releasePermit, err = gate.AdmitRequest(admissionContext, described); err == nil {
		err = request.shareProcessors(fairshare.WithAccount(request.ctx, accountID))
	}
	if err != nil {
		overloadCounter.Inc()
		return errSlowDown
	}
	return nil
}

// preventEviction reports whether the request's connection keeps its slot until the cleanups.
func (request *request) preventEviction(owner connectionOwner) (hasSlot bool) {
	connection := getClientConnection(request.http)
	connection.owner = owner
	idle := request.filter.idleConnections
	request.addCleanup(func() { idle.addConnection(connection, owner) })
	return idle.removeConnection(connection)
}

// selectGate returns a gate whose permits stand for memory, unless the request needs little outside the client's budgets.
func (request *request) selectGate() (gate *overload.Gate, permitCount int) {
	filter := request.filter
	switch operation := request.route.operation; {
	case slices.Contains(bucketListings, operation):
		return filter.responseMemory.listings, 1
	case slices.Contains(bucketConfigurations, operation):
		return filter.configurationGate, 1
	case operation == metrics.ActionDeleteObjects:
		return filter.deletionGate, request.estimateDeletionShards()
	default:
		return filter.gate, 1
	}
}

// estimateDeletionShards returns an upper bound of the shards that a DeleteObjects request calls.
func (request *request) estimateDeletionShards() int {
	entryCount := objectlimit.MaxDeleteKeys
	if bodySize := request.http.Request.Header.ContentLength(); bodySize >= 0 {
		entryCount = min(entryCount, max(1, bodySize/minDeleteEntrySize))
	}
	ctx, cancel := context.WithTimeout(request.ctx, admissionTimeout)
	defer cancel()
	shardCount, err := request.filter.getShardCount(ctx)
	if err != nil {
		return entryCount
	}
	return min(entryCount, shardCount)
}
