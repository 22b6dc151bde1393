package gateway

import (
	"context"
	"runtime"

	"github.com/nimbara/nimbara/internal/base/fairshare"
)

// Go's scheduler runs each goroutine for up to 10 ms, whatever its account. Hundreds of requests that hash or decode
// would so delay each step of every other request by seconds. They wait for their account's share of the processors
// instead, which keeps the run queue short.
const (
	// unitsPerProcessor uploads may be runnable for each processor, or one request that decodes its document.
	unitsPerProcessor = 8
	// bodyQuantum takes about a millisecond to receive and hash.
	bodyQuantum = 256 << 10
	// maxUnmeteredDocumentSize takes about as long to decode as a signature to verify.
	maxUnmeteredDocumentSize = 2 << 10
)

func newProcessorShares() *fairshare.Semaphore {
	return fairshare.NewSemaphore(int64(unitsPerProcessor * max(2, runtime.GOMAXPROCS(0))))
}

// waitsForProcessors reports whether the account of ctx has more runnable work than its share.
func (filter *requestFilter) waitsForProcessors(ctx context.Context) bool {
	requestCount, _ := filter.processorShares.CountWaiters(ctx)
	return requestCount > 0
}

// shareProcessors meters the work on the request's body. ctx has the account of the request.
func (request *request) shareProcessors(ctx context.Context) (err error) {
	shares := request.filter.processorShares
	switch {
	case !request.body.isComplete():
		request.body.onQuantum = func() { yieldProcessor(ctx, shares) }
	case request.body.readCount > maxUnmeteredDocumentSize && request.form == nil:
		request.decodingGrant, err = shares.Acquire(ctx, unitsPerProcessor)
		// A released grant starts its successor ahead of the goroutines that the network has woken, and would starve them.
		runtime.Gosched()
	}
	return err
}

// yieldProcessor holds a unit while its caller is in the run queue, and never while that waits for the network.
func yieldProcessor(ctx context.Context, shares *fairshare.Semaphore) {
	if grant, err := shares.Acquire(ctx, 1); err == nil { // The upload notices the end of ctx itself.
		runtime.Gosched()
		grant.Release()
	}
}

// finishDecoding precedes the request's first call to the cluster. It is idempotent.
func (request *request) finishDecoding() {
	if request.decodingGrant != nil {
		request.decodingGrant.Release()
		request.decodingGrant = nil
	}
}
