// Package placement computes what remains of a segment after a correlated failure, and selects the nodes that
// improve it. It performs no I/O and takes randomness as a parameter.
package placement

import (
	"slices"

	"github.com/nimbara/nimbara/internal/base/multiset"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// maxHolderCount admits a pending target beside the holder of every slot.
const maxHolderCount = 2 * ids.TotalPieces

// Survival counts the pieces that remain after each failure. A subnet counts once.
type Survival struct {
	Total             int
	WithoutRegion     int
	WithoutTwoRegions int
	WithoutOwner      int
	WithoutUnvetted   int
}

// Caps are the numbers of pieces of one region and of one owner that count toward health.
type Caps struct{ Region, Owner int }

func (caps Caps) raiseTo(other Caps) Caps {
	return Caps{Region: max(caps.Region, other.Region), Owner: max(caps.Owner, other.Owner)}
}

// location is the failure domains of a node.
type location struct {
	// subnet is the node's alias if the subnet rule is off.
	subnet uint64
	owner  uint64
	alias  ids.NodeAlias
	// region is the fleet.RegionID plus 1.
	region     uint16
	isUnvetted bool
}

// noDomain is the region or the owner of a piece that no failure of a single one destroys.
const noDomain = uint64(fleet.NoOwner)

func getLocation(node *fleet.Node, hasSubnetRule bool) location {
	return location{
		subnet: getSubnetKey(node.Alias, node.Subnet, hasSubnetRule), owner: uint64(node.Owner), alias: node.Alias,
		region: getRegionKey(node.Region), isUnvetted: node.Facts.HasAny(fleet.Unvetted),
	}
}

func getSubnetKey(alias ids.NodeAlias, subnet fleet.SubnetID, hasSubnetRule bool) uint64 {
	if hasSubnetRule {
		return uint64(subnet)
	}
	return uint64(alias)
}

func getRegionKey(region fleet.RegionID) uint16 { return uint16(region) + 1 }

// spread summarizes the distribution of a segment's pieces over regions, or over owners.
type spread struct {
	largest, secondLargest int
	// excess counts the pieces beyond the cap of Goals.Caps.
	excess int
}

// withPiece returns the spread with another piece in a domain that has pieceCount.
func (before spread) withPiece(pieceCount, domainCap int) spread {
	after := before
	if pieceCount >= domainCap {
		after.excess++
	}
	if pieceCount == before.largest {
		after.largest++
	} else {
		after.secondLargest = max(before.secondLargest, pieceCount+1)
	}
	return after
}

// domainCounts counts a segment's pieces by region, or by owner.
type domainCounts struct {
	spread
	pieceCounts multiset.Multiset
	// histogram counts the domains by their number of pieces. Its element 0 has no meaning.
	histogram [maxHolderCount + 1]uint8
}

func (domains *domainCounts) addPiece(domain uint64, domainCap int) {
	if domain == noDomain {
		return
	}
	pieceCount := domains.pieceCounts.Add(domain)
	domains.histogram[pieceCount]--
	domains.histogram[pieceCount+1]++
	domains.spread = domains.withPiece(pieceCount, domainCap)
}

func (domains *domainCounts) removePiece(domain uint64, domainCap int) {
	if domain == noDomain {
		return
	}
	pieceCount := domains.pieceCounts.Remove(domain)
	domains.histogram[pieceCount]--
	domains.histogram[pieceCount-1]++
	if pieceCount > domainCap {
		domains.excess--
	}
	if domains.histogram[domains.largest] == 0 {
		domains.largest--
	}
	isSecondLargest := func(size int) bool {
		return domains.histogram[size] > 1 || (domains.histogram[size] == 1 && size < domains.largest)
	}
	for domains.secondLargest > 0 && !isSecondLargest(domains.secondLargest) {
		domains.secondLargest--
	}
}

func (domains *domainCounts) countExcess(domainCap int) (excess int) {
	for pieceCount := domainCap + 1; pieceCount <= domains.largest; pieceCount++ {
		excess += (pieceCount - domainCap) * int(domains.histogram[pieceCount])
	}
	return excess
}

// Layout is a set of holders of one segment. Its results depend on neither their order nor the rest of the fleet, and
// another holder lowers none of them. It does not examine the holders' availability, and does not allocate.
type Layout struct {
	goals Goals

	pieceCount, vettedCount int
	regions, owners         domainCounts
	subnets                 multiset.Multiset
	holders                 [maxHolderCount]location
	holderCount             int
}

// NewLayout returns a layout without holders.
func (goals Goals) NewLayout() Layout { return Layout{goals: goals} }

// HasRoom reports whether node would add a piece, because neither it nor its subnet holds one.
func (layout *Layout) HasRoom(node *fleet.Node) bool {
	return layout.subnets.GetCount(getSubnetKey(node.Alias, node.Subnet, layout.goals.DistinctSubnets)) == 0
}

// HasOwnerRoom reports whether the owner of node is below its cap.
func (layout *Layout) HasOwnerRoom(node *fleet.Node) bool {
	return layout.owners.pieceCounts.GetCount(uint64(node.Owner)) < layout.goals.Caps.Owner
}

// AddHolder adds node. A layout has room for two holders of each slot.
func (layout *Layout) AddHolder(node *fleet.Node) { layout.addLocation(layout.locate(node)) }

// AddHealthyHolders adds those of aliases that name a healthy node.
func (layout *Layout) AddHealthyHolders(nodes *fleet.Table, aliases []ids.NodeAlias) {
	var facts [ids.TotalPieces]fleet.Facts
	for chunk := range slices.Chunk(aliases, len(facts)) {
		nodes.LoadRowFacts(facts[:], chunk)
		for index, alias := range chunk {
			if facts[index].IsHealthy() {
				layout.AddHolder(nodes.GetNode(alias))
			}
		}
	}
}

// RemoveHolder removes node, which must be a holder.
func (layout *Layout) RemoveHolder(node *fleet.Node) {
	removed := layout.locate(node)
	isShared := layout.subnets.Remove(removed.subnet) > 1
	piece := removed
	if isShared {
		piece = layout.mergeHolders(removed.subnet)
	}
	layout.removePiece(piece)
	index := slices.IndexFunc(layout.holders[:layout.holderCount], func(holder location) bool {
		return holder.alias == removed.alias
	})
	layout.holderCount--
	layout.holders[index] = layout.holders[layout.holderCount]
	if isShared {
		layout.addPiece(layout.mergeHolders(removed.subnet))
	}
}

func (layout *Layout) locate(node *fleet.Node) location {
	return getLocation(node, layout.goals.DistinctSubnets)
}

func (layout *Layout) addLocation(holder location) {
	isShared := layout.subnets.Add(holder.subnet) > 0
	if isShared {
		layout.removePiece(layout.mergeHolders(holder.subnet))
	}
	layout.holders[layout.holderCount] = holder
	layout.holderCount++
	if isShared {
		holder = layout.mergeHolders(holder.subnet)
	}
	layout.addPiece(holder)
}

// mergeHolders returns the one piece that the holders in subnet count as. It survives a failure if any of them does.
func (layout *Layout) mergeHolders(subnet uint64) (piece location) {
	for _, holder := range layout.holders[:layout.holderCount] {
		if holder.subnet != subnet {
			continue
		}
		if piece.alias == 0 {
			piece = holder
		}
		if piece.region != holder.region {
			piece.region = uint16(noDomain)
		}
		if piece.owner != holder.owner {
			piece.owner = noDomain
		}
		piece.isUnvetted = piece.isUnvetted && holder.isUnvetted
	}
	return piece
}

func (layout *Layout) addPiece(piece location) {
	layout.pieceCount++
	if !piece.isUnvetted {
		layout.vettedCount++
	}
	layout.regions.addPiece(uint64(piece.region), layout.goals.Caps.Region)
	layout.owners.addPiece(piece.owner, layout.goals.Caps.Owner)
}

func (layout *Layout) removePiece(piece location) {
	layout.pieceCount--
	if !piece.isUnvetted {
		layout.vettedCount--
	}
	layout.regions.removePiece(uint64(piece.region), layout.goals.Caps.Region)
	layout.owners.removePiece(piece.owner, layout.goals.Caps.Owner)
}

// GetSurvival returns the pieces that remain after each failure.
func (layout *Layout) GetSurvival() Survival {
	return Survival{
		Total:             layout.pieceCount,
		WithoutRegion:     layout.pieceCount - layout.regions.largest,
		WithoutTwoRegions: layout.pieceCount - layout.regions.largest - layout.regions.secondLargest,
		WithoutOwner:      layout.pieceCount - layout.owners.largest,
		WithoutUnvetted:   layout.vettedCount,
	}
}

// GetHealth returns the highest number h for which the loss of any k regions leaves h - k * caps.Region pieces, and that
// of any k owners h - k * caps.Owner. It is Survival.Total unless a region or an owner exceeds its cap.
func (layout *Layout) GetHealth(caps Caps) int {
	return layout.pieceCount - max(layout.regions.countExcess(caps.Region), layout.owners.countExcess(caps.Owner))
}
