package schedule

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

func TestSchedulesAreRepeatableAndStayWithinThePromises(t *testing.T) {
	for seed := range uint64(200) {
		options := Options{Seed: seed, Duration: 5 * time.Minute, Shape: devcluster.Shape{
			NodeCount: MinNodeCount, CoordinatorCount: 3 + 2*int(seed%2), WorkerCount: 2, GatewayCount: 2,
		}}
		schedule := Generate(options)
		if !reflect.DeepEqual(schedule, Generate(options)) {
			t.Fatalf("seed %d gave two different schedules", seed)
		}
		damagedNodes := append(schedule.ListTargets(KindWipe, KindRollBack, KindUnreadableDisk), schedule.Cheaters...)
		if len(damagedNodes) != MaxDamagedNodes {
			t.Errorf("seed %d damages %v, expected %d nodes", seed, damagedNodes, MaxDamagedNodes)
		}
		hasLostDisk, lanes := map[string]bool{}, map[string]int{}
		for laneIndex, lane := range schedule.Lanes {
			for _, fault := range slices.DeleteFunc(lane, func(fault Fault) bool {
				return fault.Kind == KindExit || fault.Kind == KindMembership // They stop no process.
			}) {
				for _, name := range fault.Targets {
					if otherIndex, found := lanes[name]; found && otherIndex != laneIndex {
						t.Errorf("seed %d: lanes %d and %d both target %s", seed, otherIndex, laneIndex, name)
					}
					lanes[name] = laneIndex
					if fault.Role == devcluster.RoleCoordinator &&
						slices.Contains([]Kind{KindWipe, KindRollBack, KindStaleQuorum}, fault.Kind) {
						hasLostDisk[name] = true
						if fault.TargetsLeader {
							t.Errorf("seed %d: %s may move to any coordinator", seed, fault)
						}
					}
				}
			}
		}
		if len(hasLostDisk) == 0 || 2*len(hasLostDisk) >= options.Shape.CoordinatorCount {
			t.Errorf("seed %d: coordinators %v lose disks, expected a minority of %d",
				seed, hasLostDisk, options.Shape.CoordinatorCount)
		}
	}
}
