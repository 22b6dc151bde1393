package router

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestRouteIsLearnedWithLatencyAbovePollTimeout(t *testing.T) {
	t.Parallel()
	cluster, router := startFakeCluster(t)
	cluster.pollDelay.Store(int64(pollTimeout + 100*time.Millisecond))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := CallAny(ctx, router, func(context.Context, grpc.ClientConnInterface) (bool, error) { return true, nil })
	testcheck.RequireNoError(t, err)
}
