package admin

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/controlpb"
)

func TestDrainNamesTheDeletedObjectsThatRecentExitsEndanger(t *testing.T) {
	const day = 24 * time.Hour
	for exitAge, expected := range map[time.Duration]bool{6 * day: true, 8 * day: false} {
		snapshot := &Fleet{controlTime: clustertime.Time(exitAge)}
		for alias := range ids.NodeAlias(100) {
			snapshot.Members = append(snapshot.Members, Member{Alias: alias + 1})
		}
		for range 20 {
			snapshot.nodes = append(snapshot.nodes, &adminpb.NodeStatus{Record: &controlpb.NodeRecord{Facts: uint32(fleet.Exiting | fleet.Exited)}})
		}
		hazards := snapshot.PlanDrain(snapshot.Members[:10]).hazards
		if slices.ContainsFunc(hazards, func(hazard string) bool { return strings.Contains(hazard, "deleted before") }) != expected {
			t.Errorf("the hazards are %q after exits of age %s, expected the deleted objects in them to be %t", hazards, exitAge, expected)
		}
	}
}
