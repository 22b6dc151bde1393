package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/rpc/router"
)

func TestTimedOutCallIsRepeatedOnlyWhileTheDownlinkIsCongested(t *testing.T) {
	cluster := startFakeCluster(t, 0)
	cluster.options.MetadataTimeout = 10 * time.Millisecond
	waitForTimeout := func(ctx context.Context, _ grpc.ClientConnInterface) (struct{}, error) {
		<-ctx.Done()
		return struct{}{}, ctx.Err()
	}
	for congestedCount, expectedCount := range map[int64]int64{0: 1, 2: 3, 100: maxCongestedAttempts} {
		client := cluster.newClient(t)
		var attemptCount int64
		client.shared.getCongestedReadCount = func() int64 { return min(attemptCount, congestedCount) }
		_, err := callWithinRateLimit(t.Context(), client, func(ctx context.Context) (struct{}, error) {
			attemptCount++
			return router.CallAny(ctx, client.shared.router, waitForTimeout)
		})
		if !errors.Is(err, ErrUnavailable) || attemptCount != expectedCount {
			t.Errorf("with %d congested attempts, the call returned %v after %d attempts, expected %v after %d",
				congestedCount, err, attemptCount, ErrUnavailable, expectedCount)
		}
	}
}
