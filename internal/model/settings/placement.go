package settings

import "github.com/nimbara/nimbara/internal/model/ids"

// Settings of node selection.
var (
	PlacementRegionCap = defineInt(Definition{
		Name:    "placement.region_cap",
		Default: "14",
		Help:    "Most healthy pieces of a segment in one region. With too few usable regions it relaxes to an even split.",
	}, 1, ids.TotalPieces)
	PlacementOwnerCap = defineInt(Definition{
		Name: "placement.owner_cap", Default: "6",
		Help: "Most healthy pieces of a segment with one owner. With too few owners it relaxes to an even split.",
	}, 1, ids.TotalPieces)
	PlacementDistinctSubnets = defineBool(Definition{
		Name: "placement.distinct_subnets", Default: "true", Development: "false",
		Help: "Allows one healthy piece of a segment per IPv4 /24 or IPv6 /64.",
	})
	PlacementUnvettedShare = defineFloat(Definition{
		Name: "placement.unvetted_share", Default: "0.05",
		Help: "Largest fraction of new pieces for unvetted nodes, unless vetted nodes are too few.",
	}, 0, 1)
)
