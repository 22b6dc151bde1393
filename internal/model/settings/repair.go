package settings

import "github.com/nimbara/nimbara/internal/model/ids"

// Settings of the checker and of repair.
var (
	RepairThreshold = defineInt(Definition{
		Name: "repair.threshold", Default: "52",
		Help: "A segment with fewer healthy pieces is queued for repair.",
	}, ids.MinimumCommitPieces, ids.TotalPieces)
	RepairUrgentThreshold = defineInt(Definition{
		Name: "repair.urgent_threshold", Default: "41",
		Help: "Below this health, repair ignores the offline grace and does not yield to customers.",
	}, ids.MinimumCommitPieces, ids.TotalPieces)
	RepairOfflineGrace = defineDuration(Definition{
		Name: "repair.offline_grace", Default: "10m", Development: "0s",
		Help: "Pieces on nodes offline for less than this still count toward the threshold.",
	}, 0)
	RepairBackgroundThreshold = defineInt(Definition{
		Name: "repair.background_threshold", Default: "60",
		Help: "A segment with fewer healthy pieces is repaired after all other work; 0 turns that off.",
	}, 0, ids.TotalPieces)
	RepairBackgroundGrace = defineDuration(Definition{
		Name: "repair.background_grace", Default: "30m", Development: "2s",
		Help: "Pieces on nodes offline for less than this still count toward the background threshold.",
	}, 0)
	RepairSlotRetention = defineDuration(Definition{
		Name: "repair.slot_retention", Default: "12h", Development: "10s",
		Help: "Repair prefers to leave pieces listed whose nodes have been offline for less than this.",
	}, 0)
	RepairSpaceReserve = defineFloat(Definition{
		Name: "repair.space_reserve", Default: "0.1",
		Help: "Fraction of each node's allocation that uploads leave free for repair.",
	}, 0, 0.5)
	RepairBandwidthLimit = defineBytes(Definition{
		Name: "repair.bandwidth_limit", Default: "0",
		Help: "Cluster-wide bytes per second read plus written by repair and exits; 0 is unlimited.",
	})
	RepairEmergencyBandwidthLimit = defineBytes(Definition{
		Name: "repair.emergency_bandwidth_limit", Default: "0",
		Help: "A higher limit for injured segments, while one is urgent or they would need over a day; 0 keeps repair.bandwidth_limit.",
	})
	RepairPaused = defineBool(Definition{
		Name: "repair.paused", Default: "false",
		Help: "Stops handing out repair work. The queue is still maintained.",
	})
	CheckerCPUBudget = defineFloat(Definition{
		Name: "checker.cpu_budget", Default: "0.5",
		Help: "Cores that the periodic scans of all shards use together. Scans after a large loss of health ignore it.",
	}, 0.001, 1024)
)

// MinRepairWrites is the number of pieces that a repair should write for the
// ids.RequiredPieces that it reads.
const MinRepairWrites = 6

// GetSettledHealth returns the lowest health at which a segment needs no repair.
func GetSettledHealth(values Values) int {
	return max(RepairThreshold.Get(values), RepairBackgroundThreshold.Get(values))
}

// GetMinRestoredHealth returns the lowest health at which a repair may stop while space is ample.
func GetMinRestoredHealth(values Values) int {
	return min(GetSettledHealth(values)+MinRepairWrites, ids.TotalPieces)
}
