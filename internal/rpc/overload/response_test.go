package overload

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func reserveLargeResponse(t *testing.T, memory *ResponseMemory) any {
	response, err := memory.ReserveResponse(t.Context(), wrapperspb.Bytes(make([]byte, 2*smallResponseSize)))
	testcheck.RequireNoError(t, err)
	return response
}

func TestResponseHoldsItsMemoryUntilGRPCFreesItsBuffer(t *testing.T) {
	memory := NewResponseMemory(1 << 20)
	codec := NewServerCodec()
	buffers, err := codec.Marshal(reserveLargeResponse(t, memory))
	testcheck.RequireNoError(t, err)
	var decoded wrapperspb.BytesValue
	testcheck.RequireNoError(t, codec.Unmarshal(buffers, &decoded))
	if heldSize := memory.bytes.GetHeldSize(); heldSize != int64(buffers.Len()) || len(decoded.Value) != 2*smallResponseSize {
		t.Errorf("%d bytes are held for a value of %d, expected %d for %d",
			heldSize, len(decoded.Value), buffers.Len(), 2*smallResponseSize)
	}
	buffers.Free()
	if heldSize := memory.bytes.GetHeldSize(); heldSize != 0 {
		t.Errorf("%d bytes are held after the release, expected 0", heldSize)
	}
}

func TestDroppedResponseReturnsItsMemory(t *testing.T) {
	memory := NewResponseMemory(1 << 20)
	reserveLargeResponse(t, memory)
	testcheck.WaitUntil(t, "the release of the memory", func() bool {
		runtime.GC()
		return memory.bytes.GetHeldSize() == 0
	})
}

func TestLongRunningRequestsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const permitCount, requestCost = 4096, 1024
		gate := NewGate(Limits{PermitCount: permitCount})
		ctx, cancel := context.WithCancel(t.Context())
		var admittedCount atomic.Int64
		var requests sync.WaitGroup
		for range 100 {
			requests.Go(func() {
				if release, err := gate.AdmitRequest(fairshare.WithAdmittedAccount(ctx, 1), Request{PermitCount: requestCost}); err == nil {
					admittedCount.Add(1)
					<-ctx.Done()
					release()
				}
			})
		}
		time.Sleep(100 * permitLease)
		if count, limit := admittedCount.Load(), int64(permitCount+longRunningPermitCount)/requestCost; count > limit {
			t.Errorf("%d requests are in progress, expected at most %d", count, limit)
		}
		release, err := gate.AcquirePermit(fairshare.WithAccount(ctx, 2), true)
		testcheck.RequireNoError(t, err)
		release()
		cancel()
		requests.Wait()
		if heldSize := gate.permits.GetHeldSize() + gate.longRunningPermits.GetHeldSize(); heldSize != 0 {
			t.Errorf("%d permits are held after the last request, expected 0", heldSize)
		}
	})
}
