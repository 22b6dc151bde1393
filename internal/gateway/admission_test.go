package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/metrics"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/rpc/overload"
)

func TestRequestsWithLargeMemoryKeepTheirPermits(t *testing.T) {
	settings := Config{Client: client.Options{MemoryLimit: 512 << 20}, MaxActiveRequests: minPermitCount}
	for operation, expectedLimit := range map[string]int{
		metrics.ActionGetBucketLifecycleConfiguration: 32,
		metrics.ActionListAllMyBuckets:                32,
		metrics.ActionDeleteObjects:                   64,
	} {
		synctest.Test(t, func(t *testing.T) {
			filter := newRequestFilter(t.Context(), nil, nil, nil, settings)
			filter.getShardCount = func(context.Context) (int, error) { return 128, nil }
			stalled := &request{filter: filter, ctx: t.Context(), route: route{operation: operation}, http: &fasthttp.RequestCtx{}}
			stalled.http.Request.Header.SetContentLength(55 * minDeleteEntrySize)
			gate, permitCount := stalled.selectGate()
			for admittedCount := range expectedLimit {
				described := overload.Request{PermitCount: permitCount, IsRefusable: true}
				if _, err := gate.AdmitRequest(fairshare.WithAccount(t.Context(), 1), described); err != nil {
					if admittedCount == 0 {
						t.Errorf("the first request of %s returned %v, expected its admission", operation, err)
					}
					return
				}
				time.Sleep(time.Second)
			}
			t.Errorf("%d stalled requests of %s were admitted, expected fewer", expectedLimit, operation)
		})
	}
}
