// Package schedule derives a fault schedule from a seed. It has no I/O.
//
// A schedule stays within the limits of the promises, so that any loss is a bug: at
// most MaxDamagedNodes nodes lose or withhold pieces, only a fixed minority of the
// coordinators loses disks, and no outage reaches a containment deadline.
package schedule

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

const (
	// MaxDamagedNodes counts cheaters and nodes whose disk is wiped, rolled back or unreadable.
	MaxDamagedNodes = ids.MinimumCommitPieces - ids.RequiredPieces
	// CheaterCount is the number of ways to cheat.
	CheaterCount = 4
	// ExitCount leaves spare nodes in a fleet of MinNodeCount.
	ExitCount = 2
	// MinNodeCount has a healthy node for every slot after all losses and exits.
	MinNodeCount = ids.TotalPieces + MaxDamagedNodes + ExitCount + 3

	// A fault of maxDuration exceeds the offline timeout and the audit timeout.
	minDuration, maxDuration = time.Second, 8 * time.Second
	maxGap                   = 3 * time.Second
	nodeLaneCount            = 2
)

// Kind is a type of fault.
type Kind string

// The kinds. Each ends after its duration, with the targets running.
const (
	// KindKill is SIGKILL, which loses unsynced writes.
	KindKill Kind = "kill"
	// KindKillAll is KindKill for every process of a role or of a lane.
	KindKillAll Kind = "kill-all"
	// KindRestart is SIGTERM.
	KindRestart Kind = "restart"
	KindPause   Kind = "pause"
	// KindPartition holds the bytes between Targets and Peers.
	KindPartition Kind = "partition"
	// KindOneWay holds only one direction.
	KindOneWay Kind = "one-way"
	// KindLoseReplies repeatedly holds the replies to the targets and resets their
	// connections, so that they retry requests that have taken effect.
	KindLoseReplies Kind = "lose-replies"
	KindWipe        Kind = "wipe"
	// KindRollBack restores the disk, at the end, to its content at the start.
	KindRollBack Kind = "roll-back"
	// KindStaleQuorum rolls back a coordinator that has acknowledged writes, and then
	// connects it only to Peers, which were partitioned from those writes.
	KindStaleQuorum Kind = "stale-quorum"
	KindFullDisk    Kind = "full-disk"
	KindClockJump   Kind = "clock-jump"
	// KindReadOnlyDisk fails every write of a node, which must keep serving reads.
	KindReadOnlyDisk Kind = "read-only-disk"
	// KindUnreadableDisk fails every read of a node with a file system's corruption error.
	KindUnreadableDisk Kind = "unreadable-disk"
	// KindMissingMount starts a node once with an empty piece directory.
	KindMissingMount Kind = "missing-mount"
	// KindBitFlips changes stored bytes of a node. Generate does not use it.
	KindBitFlips Kind = "bit-flips"
	// KindExit requests a node's graceful exit.
	KindExit Kind = "exit"
)

// Fault is one entry of a Schedule.
type Fault struct {
	Kind Kind            `json:"kind"`
	Role devcluster.Role `json:"role"`
	// Gap is the time from the end of the lane's previous fault.
	Gap      time.Duration `json:"gap"`
	Duration time.Duration `json:"duration"`
	Targets  []string      `json:"targets"`
	Peers    []string      `json:"peers,omitempty"`
	// TargetsLeader swaps the first target with the control leader at that time.
	TargetsLeader bool `json:"targets_leader,omitempty"`
	// IsInbound makes KindOneWay hold the bytes from Peers to Targets.
	IsInbound bool `json:"is_inbound,omitempty"`
	// Resets ends a partition by closing connections instead of delivering the bytes late.
	Resets      bool          `json:"resets,omitempty"`
	ClockOffset time.Duration `json:"clock_offset,omitempty"`
}

func (fault Fault) String() string {
	describeNames := func(names []string) string {
		if len(names) > 5 {
			return fmt.Sprintf("%s and %d more", names[0], len(names)-1)
		}
		return strings.Join(names, ",")
	}
	text := fmt.Sprintf("%s %s for %s",
		fault.Kind, describeNames(fault.Targets), fault.Duration.Round(100*time.Millisecond))
	switch fault.Kind {
	case KindPartition, KindOneWay, KindStaleQuorum:
		return fmt.Sprintf("%s (peers %s, inbound %t, resets %t)",
			text, describeNames(fault.Peers), fault.IsInbound, fault.Resets)
	case KindClockJump:
		return fmt.Sprintf("%s (offset %s)", text, fault.ClockOffset)
	default:
		return text
	}
}

// Schedule is the faults of one run.
type Schedule struct {
	// Lanes run concurrently, and the faults of one lane in turn. No two lanes stop
	// or damage the same process.
	Lanes    [][]Fault `json:"lanes"`
	Cheaters []string  `json:"cheaters"`
	// DamageableNodes are the only other nodes that may lose pieces.
	DamageableNodes []string `json:"damageable_nodes"`
	// ScenarioFaults has the faults of nodes that occurred outside the lanes. Generate leaves it empty.
	ScenarioFaults []Fault `json:"scenario_faults,omitempty"`
	// Restore, if not nil, follows the lanes.
	Restore *Fault `json:"restore,omitempty"`
}

// ListTargets returns the nodes that faults of one of kinds target.
func (schedule Schedule) ListTargets(kinds ...Kind) (names []string) {
	for _, fault := range append(slices.Concat(schedule.Lanes...), schedule.ScenarioFaults...) {
		if fault.Role == devcluster.RoleNode && slices.Contains(kinds, fault.Kind) {
			names = append(names, fault.Targets...)
		}
	}
	return names
}

// ListDamagedNodes returns the nodes that lose or withhold pieces.
func (schedule Schedule) ListDamagedNodes() []string {
	return append(schedule.ListTargets(KindWipe, KindRollBack, KindUnreadableDisk, KindBitFlips), schedule.Cheaters...)
}

// CountNodeOutages returns, by node name, the number of faults that stop the node's process.
func (schedule Schedule) CountNodeOutages() map[string]int {
	names := schedule.ListTargets(KindKill, KindKillAll, KindRestart, KindPause, KindMissingMount)
	if schedule.Restore != nil {
		names = append(names, schedule.Restore.Targets...)
	}
	outageCounts := map[string]int{}
	for _, name := range names {
		outageCounts[name]++
	}
	return outageCounts
}

// Options configures Generate.
type Options struct {
	Seed     uint64
	Duration time.Duration
	// Shape needs at least MinNodeCount nodes and 3 coordinators.
	Shape devcluster.Shape
	// Kinds restricts the faults unless it is empty. Exits always occur.
	Kinds []Kind
}

var kindsByRole = map[devcluster.Role][]Kind{
	devcluster.RoleCoordinator: {
		KindKill, KindKillAll, KindRestart, KindPause, KindPartition, KindOneWay, KindLoseReplies,
		KindWipe, KindRollBack, KindStaleQuorum, KindFullDisk, KindClockJump,
	},
	devcluster.RoleWorker: {
		KindKill,
		KindRestart,
		KindPause,
		KindPartition,
		KindOneWay,
		KindLoseReplies,
		KindClockJump,
	},
	devcluster.RoleGateway: {
		KindKill,
		KindRestart,
		KindPause,
		KindPartition,
		KindOneWay,
		KindLoseReplies,
		KindLoseReplies,
		KindClockJump,
	},
	devcluster.RoleNode: {
		KindKill, KindKillAll, KindRestart, KindPause, KindPartition, KindOneWay, KindWipe, KindRollBack,
		KindFullDisk, KindClockJump, KindReadOnlyDisk, KindUnreadableDisk, KindMissingMount,
	},
}

// ListKinds returns the values that Options.Kinds accepts.
func ListKinds() []Kind {
	kinds := slices.Concat(kindsByRole[devcluster.RoleCoordinator], kindsByRole[devcluster.RoleNode])
	kinds = append(kinds, KindMembership, KindRestore)
	slices.Sort(kinds)
	return slices.Compact(kinds)
}

var clockOffsets = []time.Duration{-30 * 24 * time.Hour, -5 * time.Hour, 5 * time.Hour, 30 * 24 * time.Hour}

type generator struct {
	Options
	*rand.Rand
	// coordinators is shuffled. Only its first minority loses disks.
	coordinators, nodes []string
	// damageableNodes may still lose their disks.
	damageableNodes []string
}

// Generate returns the same schedule for the same options.
func Generate(options Options) (schedule Schedule) {
	g := &generator{Options: options, Rand: rand.New(rand.NewPCG(options.Seed, 0))}
	g.coordinators, g.nodes = g.shuffleNames(devcluster.RoleCoordinator, g.Shape.CoordinatorCount), g.shuffleNames(
		devcluster.RoleNode, g.Shape.NodeCount,
	)
	schedule.Cheaters = g.nodes[:CheaterCount]
	schedule.DamageableNodes = g.nodes[CheaterCount:MaxDamagedNodes]
	g.damageableNodes = schedule.DamageableNodes
	schedule.Lanes = [][]Fault{
		g.generateLane(devcluster.RoleCoordinator, g.coordinators),
		g.generateLane(devcluster.RoleWorker, g.shuffleNames(devcluster.RoleWorker, g.Shape.WorkerCount)),
		g.generateLane(devcluster.RoleGateway, g.shuffleNames(devcluster.RoleGateway, g.Shape.GatewayCount)),
	}
	honestNodes := g.nodes[MaxDamagedNodes:]
	for nodes := range slices.Chunk(honestNodes, (len(honestNodes)+nodeLaneCount-1)/nodeLaneCount) {
		schedule.Lanes = append(schedule.Lanes, g.generateLane(devcluster.RoleNode, nodes))
	}
	var exits []Fault
	for _, name := range g.chooseNames(honestNodes, ExitCount) {
		exits = append(
			exits,
			Fault{
				Kind:    KindExit,
				Role:    devcluster.RoleNode,
				Gap:     g.chooseDuration(0, g.Duration/(ExitCount+1)),
				Targets: []string{name},
			},
		)
	}
	schedule.Lanes = append(schedule.Lanes, exits, g.generateMembershipLane())
	schedule.Restore = g.generateRestore(honestNodes)
	return schedule
}

func (g *generator) shuffleNames(role devcluster.Role, count int) (names []string) {
	for _, index := range g.Perm(count) {
		names = append(names, fmt.Sprintf("%s-%d", role, index))
	}
	return names
}

func (g *generator) chooseNames(names []string, count int) (chosen []string) {
	for _, index := range g.Perm(len(names))[:count] {
		chosen = append(chosen, names[index])
	}
	return chosen
}

func (g *generator) chooseDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(g.Int64N(int64(high-low)+1))
}

// generateLane draws kinds without replacement, so that a short run has many kinds.
func (g *generator) generateLane(role devcluster.Role, names []string) (lane []Fault) {
	kinds := slices.DeleteFunc(slices.Clone(kindsByRole[role]), func(kind Kind) bool {
		return len(g.Kinds) > 0 && !slices.Contains(g.Kinds, kind)
	})
	var order []int
	for elapsed := time.Duration(0); elapsed < g.Duration && len(kinds) > 0; order = order[1:] {
		if len(order) == 0 {
			order = g.Perm(len(kinds))
		}
		fault := Fault{
			Kind:      kinds[order[0]],
			Role:      role,
			Gap:       g.chooseDuration(0, maxGap),
			Duration:  g.chooseDuration(minDuration, maxDuration),
			IsInbound: g.IntN(2) == 0,
			Resets:    g.IntN(2) == 0,
		}
		if fault.Kind == KindClockJump {
			fault.ClockOffset = clockOffsets[g.IntN(len(clockOffsets))]
		}
		switch role {
		case devcluster.RoleCoordinator:
			g.targetCoordinators(&fault)
		case devcluster.RoleNode:
			g.targetNodes(&fault, names)
		default:
			fault.Targets = g.chooseNames(names, 1)
			fault.Peers = g.coordinators
			if role == devcluster.RoleWorker && fault.Kind != KindLoseReplies && g.IntN(2) == 0 {
				fault.Peers = g.chooseNames(g.nodes, 1+g.IntN(len(g.nodes)))
			}
		}
		elapsed += fault.Gap + fault.Duration
		if len(fault.Targets) > 0 {
			lane = append(lane, fault)
		}
	}
	return lane
}

func (g *generator) targetCoordinators(fault *Fault) {
	minority := (len(g.coordinators) - 1) / 2
	switch fault.Kind {
	case KindKillAll:
		fault.Targets = g.coordinators
		fault.Duration = minDuration
	case KindWipe, KindRollBack:
		fault.Targets = g.chooseNames(g.coordinators[:minority], 1+g.IntN(minority))
	case KindStaleQuorum:
		fault.Targets = g.chooseNames(g.coordinators[:minority], 1)
		fault.Duration = maxDuration
		fault.Peers = g.chooseNames(g.coordinators[minority:], minority)
	default:
		shuffled := g.chooseNames(g.coordinators, len(g.coordinators))
		count := 1 + g.IntN(minority)
		fault.Targets = shuffled[:count]
		fault.Peers = shuffled[count:]
		fault.TargetsLeader = g.IntN(3) > 0
		if fault.Kind == KindPartition && g.IntN(3) == 0 {
			fault.Peers = fault.Peers[:1] // The others reach both sides.
		}
	}
}

func (g *generator) targetNodes(fault *Fault, names []string) {
	switch fault.Kind {
	case KindKillAll:
		fault.Targets = names
		fault.Duration = minDuration
	case KindMissingMount:
		fault.Targets = g.chooseNames(names, 1)
	case KindWipe, KindRollBack, KindUnreadableDisk:
		count := min(1, len(g.damageableNodes))
		fault.Targets = g.damageableNodes[:count]
		g.damageableNodes = g.damageableNodes[count:]
	default:
		// Two lanes together can leave fewer nodes than an upload needs.
		fault.Targets = g.chooseNames(names, 1+g.IntN(len(names)*3/4))
		fault.Peers = g.coordinators
	}
}
