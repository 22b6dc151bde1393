package fitness

import (
	"testing"
	"time"
)

func TestWorkShareFollowsResultsRelativeToPeers(t *testing.T) {
	perfect := scores{reachable: 1, success: 1}
	healthy := observation{own: perfect, bestPeer: perfect}
	isolated := observation{bestPeer: perfect}
	type step struct {
		delay         time.Duration
		observation   observation
		expectedShare float64
	}
	for name, steps := range map[string][]step{
		"an isolated worker returns gradually, and later after a recurrence": {
			{0, healthy, 1},
			{0, isolated, 0},
			{minRecoveryDelay - 1, healthy, 0},
			{1, healthy, initialWorkShare},
			{doublingInterval, healthy, 2 * initialWorkShare},
			{time.Minute, healthy, 1},
			{0, isolated, 0},
			{minRecoveryDelay, healthy, 0},
			{minRecoveryDelay, healthy, initialWorkShare},
		},
		"the only worker returns at once": {
			{0, observation{}, 0},
			{0, observation{own: scores{reachable: 0.1}}, 1},
		},
		"an outage that all workers see suspends none": {
			{0, observation{own: scores{0.3, 0.1}, hasJobSamples: true, bestPeer: scores{0.4, 0.15}}, 1},
		},
		"a worker that reaches few nodes is suspended": {
			{0, observation{own: scores{reachable: 0.3}, bestPeer: perfect}, 0},
		},
		"a worker that connects but cannot transfer is suspended": {
			{0, observation{own: scores{reachable: 1}, bestPeer: perfect}, 1},
			{0, observation{own: scores{reachable: 1}, hasJobSamples: true, bestPeer: perfect}, 0},
		},
	} {
		var breaker circuitBreaker
		now := time.Now()
		for index, step := range steps {
			now = now.Add(step.delay)
			if share := breaker.applyObservation(step.observation, now); share != step.expectedShare {
				t.Errorf("%s: step %d gave a work share of %g, expected %g", name, index, share, step.expectedShare)
			}
		}
	}
}
