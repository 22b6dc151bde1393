package repair_test

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestEmergencyLimitAppliesOnlyWhileASegmentIsUrgent(t *testing.T) {
	const ordinaryLimit, emergencyLimit, interval = 100_000, 1_000_000, 10 * time.Second
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.publishView(nil, map[string]string{"repair.bandwidth_limit": "100kB", "repair.emergency_bandwidth_limit": "1MB"})
		// The urgent segments need 16 s of the emergency limit.
		cluster.addSegments(200, smallSize, 36)
		cluster.addSegments(200, smallSize, 50)
		cluster.startWorker()
		checkRate := func(limit float64) {
			t.Helper()
			before, err := cluster.getTotals()
			testcheck.RequireNoError(t, err)
			time.Sleep(interval)
			after, err := cluster.getTotals()
			testcheck.RequireNoError(t, err)
			rate := float64(after.bytesRead+after.bytesWritten-before.bytesRead-before.bytesWritten) / interval.Seconds()
			if rate > limit || rate < 0.7*limit {
				t.Errorf("the rate is %.0f bytes a second, expected 70%% to 100%% of %.0f", rate, limit)
			}
		}
		time.Sleep(2 * time.Second)
		checkRate(emergencyLimit)
		time.Sleep(15 * time.Second)
		cluster.checkLowestHealth(41)
		checkRate(ordinaryLimit)
	})
}
