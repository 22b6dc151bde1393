package gateway

import (
	"slices"
	"time"

	"github.com/versity/versitygw/metrics"

	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/rpc/admission"
	"github.com/nimbara/nimbara/internal/rpc/overload"
)

const (
	// permitsPerCore small requests keep a core busy at a latency of 200 ms to the nodes.
	permitsPerCore = 64
	minPermitCount = 256
	// admissionTimeout exceeds the election of a shard's leader.
	admissionTimeout = 2 * time.Second
)

func newGate(permitCount int) *overload.Gate {
	return overload.NewGate(overload.Limits{PermitCount: permitCount, Timeout: admissionTimeout})
}

// bucketListings merge the pages of all shards.
var bucketListings = []string{
	metrics.ActionListObjects, metrics.ActionListObjectsV2, metrics.ActionListObjectVersions,
	metrics.ActionListMultipartUploads,
}

// admitAccount runs after authentication and before an operation. It charges the request
// to its account's share of the connections and the permits.
func (request *request) admitAccount() (err error) {
	// This context is separate from the request's, whose first grant is to be that of memory.
	accountID := uint64(request.account.UserID)
	admissionContext := fairshare.WithAccount(request.ctx, accountID)
	request.ctx = admission.WithOperation(fairshare.WithAccount(request.ctx, accountID))

	getClientConnection(request.http).owner = connectionOwner{accountID: accountID}
	connection := request.filter.busyConnections.TryAcquire(admissionContext, 1)
	if connection == nil {
		overloadCounter.Inc()
		request.http.SetConnectionClose()
		return errSlowDown
	}
	request.addCleanup(connection.Release)
	gate := request.filter.gate
	if slices.Contains(bucketListings, request.route.operation) {
		gate = request.filter.responseMemory.listings
	}
	if request.releasePermit, err = gate.AcquirePermit(admissionContext, true); err != nil {
		overloadCounter.Inc()
		return errSlowDown
	}
	return nil
}
