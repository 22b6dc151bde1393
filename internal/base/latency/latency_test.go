package latency

import (
	"testing"
	"time"
)

const sampleInterval = 100 * time.Millisecond

func TestLinkReportsOnlySustainedDelayBeyondItsDistance(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		distance, delay time.Duration
		isDelayed       func(sampleIndex int) bool
		expectedPeak    time.Duration
	}{
		"distant site":         {150 * ms, 0, func(int) bool { return false }, 0},
		"one long stall":       {ms, time.Second, func(index int) bool { return (index+5)/10 == 6 }, 0},
		"new delay":            {80 * ms, 60 * ms, func(index int) bool { return index >= 50 }, 60 * ms},
		"delay from the start": {0, 300 * ms, func(int) bool { return true }, 100 * ms},
		"retransmissions":      {ms, 200 * ms, func(index int) bool { return index%5 == 4 }, 40 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			var link Link
			var peak time.Duration
			for index := range 150 {
				roundTrip := test.distance
				if test.isDelayed(index) {
					roundTrip += test.delay
				}
				link.RecordRoundTrip(roundTrip)
				link.TakeSample(time.Duration(index)*sampleInterval, 0)
				peak = max(peak, link.GetExcessDelay())
			}
			if peak.Round(time.Millisecond) != test.expectedPeak {
				t.Errorf("the highest excess delay is %s, expected %s", peak, test.expectedPeak)
			}
		})
	}
}

func TestMonitorCountsAnOperationThatNeverFinishes(t *testing.T) {
	var monitor Monitor
	for now := time.Duration(0); now < 4*time.Second; now += sampleInterval {
		monitor.TakeSample(now, now)
	}
	if latency := monitor.GetLatency(); latency < time.Second {
		t.Errorf("latency is %s, expected at least 1s", latency)
	}
}
