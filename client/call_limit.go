package client

import (
	"context"

	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

// newCallLimit bounds the calls in progress, and divides them between groups, which can stall independently.
//
// A group may not take more permits than would remain free. So n stalled groups leave about 1/(n+1) of the
// limit to the others if they stall together, and 1/2^n if one after another, whatever the cause of the stall is
// and before it is detected. A group without permits may always start one call.
func newCallLimit(permitCount int64) *fairshare.Semaphore {
	limit := fairshare.NewSemaphore(permitCount)
	limit.ShareRule = func(heldSize, size, freeSize int64) bool { return heldSize == 0 || heldSize+size <= freeSize }
	return limit
}

// acquireCallPermit returns only the error of ctx. A group without room may be stalled, so a wait is
// reported to the outage observer of ctx.
func acquireCallPermit(ctx context.Context, limit *fairshare.Semaphore, group ids.GroupID) (*fairshare.Grant, error) {
	ctx = fairshare.WithClass(ctx, uint64(group)+1)
	if permit := limit.TryAcquire(ctx, 1); permit != nil {
		return permit, nil
	}
	router.ReportOutage(ctx)
	return limit.Acquire(ctx, 1)
}
