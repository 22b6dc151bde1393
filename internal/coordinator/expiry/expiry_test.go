package expiry

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestStepsYieldToRepairWithoutStopping(t *testing.T) {
	const stepDuration = 10 * time.Millisecond
	for repairDuration, expected := range map[time.Duration]time.Duration{
		0: 90 * time.Millisecond, 200 * time.Millisecond: 270 * time.Millisecond, time.Hour: 900 * time.Millisecond,
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			service := &Service{HasInjuredSegments: func() bool { return time.Since(startedAt) < repairDuration }}
			testcheck.RequireNoError(t, service.pauseAfterStep(t.Context(), stepDuration))
			if actual := time.Since(startedAt); actual != expected {
				t.Errorf("the pause during %s of repair is %s, expected %s", repairDuration, actual, expected)
			}
		})
	}
}
