package consensus_test

import (
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/replication/consensus"
	"github.com/nimbara/nimbara/internal/replication/simulation"
)

// The simulation would be worthless if it passed without the mechanism that it checks.
func TestSimulationDetectsRemovalOfPassivity(t *testing.T) {
	// Some lower seeds are slow, because they end in Raft's endless append and reject loop.
	const firstSeed, seedLimit = 10, 1000
	for seed := uint64(firstSeed); seed < seedLimit; seed++ {
		config := simulation.Config{
			Seed:       seed,
			Workload:   simulation.ChecksumWorkload{},
			AfterStart: consensus.RemovePassivity,
		}
		_, err := simulation.Run(config)
		if err == nil || !strings.Contains(err.Error(), "lost committed entry") {
			continue
		}
		t.Log(err)
		config.AfterStart = nil
		if _, err := simulation.Run(config); err != nil {
			t.Errorf("the same seed also fails with passivity: %v", err)
		}
		return
	}
	t.Errorf("no seed below %d lost a committed entry without passivity", seedLimit)
}
