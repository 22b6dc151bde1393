package schedule

import (
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// The kinds that an operator causes.
const (
	// KindMembership removes a coordinator from the cluster, and adds it again at the end.
	KindMembership Kind = "membership"
	// KindRestore restores the coordinators from a backup, once the cluster has healed.
	KindRestore Kind = "restore"
)

const (
	// restoreSeedInterval limits the restore, which takes half a minute, to every third seed.
	restoreSeedInterval = 3
	// restoreOutageNodeCount takes every segment below the repair threshold of the run.
	restoreOutageNodeCount = 12
)

// generateMembershipLane overlaps the other faults of the coordinators. It removes only one
// that may also lose its disk, so those stay a minority of the remaining members.
func (g *generator) generateMembershipLane() (lane []Fault) {
	if len(g.Kinds) > 0 && !slices.Contains(g.Kinds, KindMembership) {
		return nil
	}
	for elapsed := time.Duration(0); elapsed < g.Duration; {
		fault := Fault{
			Kind:     KindMembership,
			Role:     devcluster.RoleCoordinator,
			Gap:      g.chooseDuration(0, min(maxDuration, g.Duration-elapsed)),
			Duration: g.chooseDuration(0, maxDuration),
			Targets:  g.coordinators[:1],
		}
		elapsed += fault.Gap + fault.Duration
		lane = append(lane, fault)
	}
	return lane
}

// generateRestore returns nil, or a fault whose Targets are the nodes that are repaired around after the backup.
func (g *generator) generateRestore(honestNodes []string) *Fault {
	isDue := len(g.Kinds) == 0 && g.Seed%restoreSeedInterval == 0
	if !isDue && !slices.Contains(g.Kinds, KindRestore) {
		return nil
	}
	targets := g.chooseNames(honestNodes, restoreOutageNodeCount)
	return &Fault{Kind: KindRestore, Role: devcluster.RoleCoordinator, Targets: targets}
}
