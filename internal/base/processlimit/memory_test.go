package processlimit

import (
	"context"
	"runtime"
	"runtime/debug"
	"testing"
)

func TestLimitRisesOnlyAsFarAsConnectionsNeed(t *testing.T) {
	const baseLimit = 900 << 20
	for _, test := range []struct {
		liveSize        int64
		connectionCount int
		expected        int64
	}{
		{300 << 20, 15_000, baseLimit},
		{800 << 20, 0, baseLimit},
		{800 << 20, 15_000, 1280 << 20},
		{4 << 30, 1024, baseLimit + 64<<20},
	} {
		if actual := computeLimit(baseLimit, test.liveSize, test.connectionCount); actual != test.expected {
			t.Errorf("limit for %d live bytes and %d connections is %d, expected %d",
				test.liveSize, test.connectionCount, actual, test.expected)
		}
	}
}

func TestLimitFollowsTheLiveHeapUnlessTheEnvironmentSetsIt(t *testing.T) {
	const liveSize = 64 << 20
	initialLimit := debug.SetMemoryLimit(-1)
	defer debug.SetMemoryLimit(initialLimit)
	live := make([]byte, liveSize)
	defer runtime.KeepAlive(live)
	runtime.GC()
	applyOnce := func(variable string) int64 {
		t.Setenv("GOMEMLIMIT", variable)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		AdjustMemoryLimit(ctx, 1<<20, func() int { cancel(); return 15_000 })
		return debug.SetMemoryLimit(-1)
	}
	if limit := applyOnce("1GiB"); limit != initialLimit {
		t.Errorf("limit is %d with GOMEMLIMIT, expected the unchanged %d", limit, initialLimit)
	}
	if limit := applyOnce(""); limit < liveSize*8/5 || limit > 5*liveSize/2 {
		t.Errorf("limit is %d, expected 60%% above the live %d bytes", limit, liveSize)
	}
}
