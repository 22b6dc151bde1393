package router

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
)

func TestOverloadIsRetriedWithinTheBudget(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		cluster, router := startFakeCluster(t)
		cluster.setState("a", "")
		var attemptCount atomic.Int64
		callWithRefusals := func(refusalCount int) error {
			_, err := Call(
				t.Context(),
				router,
				ids.ControlGroup,
				func(context.Context, grpc.ClientConnInterface) (struct{}, error) {
					attemptCount.Add(1)
					if refusalCount--; refusalCount >= 0 {
						return struct{}{}, rpcerror.ToStatus(ErrOverloaded)
					}
					return struct{}{}, nil
				},
			)
			return err
		}
		testcheck.RequireNoError(t, callWithRefusals(2))

		const callCount = 16
		var calls sync.WaitGroup
		for range callCount {
			calls.Go(func() {
				err := callWithRefusals(2 * maxOverloadRetries)
				if !errors.Is(err, ErrOverloaded) || !errors.Is(err, rpcerror.ErrResourceExhausted) {
					t.Errorf("Call returned %v, expected both %v and %v", err, ErrOverloaded, rpcerror.ErrResourceExhausted)
				}
			})
		}
		calls.Wait()
		if limit := int64(maxOverloadRetries + 2*callCount + 1); attemptCount.Load() > limit {
			t.Errorf("the calls made %d attempts, expected at most %d", attemptCount.Load(), limit)
		}

		for range (callCount + 1) * successesPerRetry {
			testcheck.RequireNoError(t, callWithRefusals(0))
		}
		testcheck.RequireNoError(t, callWithRefusals(1))
	})
}
