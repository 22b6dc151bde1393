package faults

import (
	"strconv"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/lab/faults/schedule"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

func TestInvalidScenarioOptionsAreRefused(t *testing.T) {
	for expected, options := range map[string]Options{
		"expected one of":  {Scenario: "unknown"},
		"partial faults":   {Scenario: "log-lag", IsPartial: true},
		"no random faults": {Scenario: "log-lag", Kinds: []schedule.Kind{schedule.KindKill}},
	} {
		if err := options.validateScenario(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("validateScenario returned %v, expected an error with %q", err, expected)
		}
	}
}

func TestUrgentRepairIsDueOnlyForARecoverableSegment(t *testing.T) {
	// The first holder is a cheater, and the second is stopped.
	for slotCount, expected := range map[ids.NodeAlias]bool{30: false, 31: true, 41: true, 42: false} {
		r := &run{nodes: map[ids.NodeAlias]devcluster.Process{}, isDamaged: map[ids.NodeAlias]bool{1: true}}
		var segment record.Segment
		for number := range slotCount {
			segment.Slots[number].Alias = number + 1
			r.nodes[number+1] = devcluster.Process{Name: strconv.Itoa(int(number + 1))}
		}
		if actual := r.needsUrgentRepair(&segment, []string{"2"}); actual != expected {
			t.Errorf("needsUrgentRepair is %t with %d slots, expected %t", actual, slotCount, expected)
		}
	}
}
