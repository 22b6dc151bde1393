// Package version3 has the placement rules with which a shard applies the entries below feature.Version4. Its results
// must never change, and nothing else uses it.
package version3

import (
	"errors"
	"fmt"

	"github.com/nimbara/nimbara/internal/base/multiset"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// vettedUploadPieceCount is the number of pieces that an upload gives to vetted nodes if the caps admit fewer, so that
// some puts may fail. With 14 of them healthy, the other 46 slots still give the default settled health of 60.
const vettedUploadPieceCount = 34

// guaranteedPieceCount is the number of pieces that a move leaves outside a region or an owner.
const guaranteedPieceCount = ids.RequiredPieces + 2

// Rules are the fields of shardpb.FleetRow. The zero value of a field other than RegionCap turns its rule off.
type Rules struct {
	// RegionCap and OwnerCap are the largest numbers of healthy slots in one region and of one owner.
	RegionCap, OwnerCap int
	// CommitOwnerCap bounds the pieces of an upload's largest owner that count toward ids.MinimumCommitPieces.
	CommitOwnerCap  int
	DistinctSubnets bool
	// CapWaiverThreshold is the number of healthy plus excess slots up to which repair may exceed the caps.
	CapWaiverThreshold int
	// These refuse an upload that would be lost with its largest region, or with its unvetted holders.
	MustSurviveRegion, MustSurviveUnvetted bool
	// VettingSlotCount is the number of slots on unvetted nodes up to which a healthy slot may move to one.
	VettingSlotCount int
	// SettledHealth is the health that a move from an unvetted to a vetted node must leave.
	SettledHealth int
}

// The errors of Occupancy.CheckRoom.
var (
	ErrAlreadyHolder  = errors.New("node already holds a slot of the segment")
	ErrSubnetOccupied = errors.New("node's subnet already holds a healthy piece of the segment")
	ErrRegionFull     = errors.New("node's region has reached the region cap for the segment")
	ErrOwnerFull      = errors.New("node's owner has reached the owner cap for the segment")
)

// Occupancy records the nodes and the failure domains that one segment uses. It does
// not allocate for the slots of one segment.
//
// It defines health: with the slots added in order of piece number, a slot is healthy if it is
// not lost, its holder is healthy, and its subnet, region and owner have room. Neither adding a
// holder for which there is room nor removing an excess slot makes a healthy slot excess.
type Occupancy struct {
	rules   Rules
	nodes   multiset.Multiset
	subnets multiset.Multiset
	regions multiset.Multiset
	owners  multiset.Multiset
	// waivedHolders has the excess slots of AddHolderBeyondCaps.
	waivedHolders []*fleet.Node

	healthyCount       int
	excessCount        int
	vettedExcessCount  int
	unvettedCount      int
	largestRegionCount int
	largestOwnerCount  int
	// offlineUnvettedCount counts the slots on unvetted nodes that are offline within repair.slot_retention.
	offlineUnvettedCount int
}

// SlotState is the contribution of a slot to its segment.
type SlotState uint8

const (
	// SlotUnhealthy is empty, lost, or on a node that is not healthy.
	SlotUnhealthy SlotState = iota
	// SlotHealthy counts toward the segment's health.
	SlotHealthy
	// SlotExcess is on a healthy node, beyond the limit of a failure domain.
	SlotExcess
)

// NewOccupancy returns the occupancy of a segment with only empty slots.
func (rules Rules) NewOccupancy() Occupancy { return Occupancy{rules: rules} }

// AddSlot records a slot that names alias. Only a healthy slot counts toward its failure
// domains. An empty slot (alias 0) is ignored.
func (occupancy *Occupancy) AddSlot(nodes *fleet.Table, alias ids.NodeAlias, isLost bool) SlotState {
	if node := nodes.GetNode(alias); node != nil && !isLost {
		if node.Facts.IsHealthy() {
			return occupancy.addPiece(getLocation(node))
		}
		if node.Facts.HasAny(fleet.Unvetted) && node.Facts.IsOnlyOffline() &&
			!node.Facts.HasAny(fleet.OfflineBeyondRetention) {
			occupancy.offlineUnvettedCount++
		}
	}
	if alias != 0 {
		occupancy.nodes.Add(uint64(alias))
	}
	return SlotUnhealthy
}

// AddHolder records a healthy slot on node, whether or not there was room for it.
func (occupancy *Occupancy) AddHolder(node *fleet.Node) { occupancy.addHealthyPiece(getLocation(node)) }

// CheckRoom returns nil if another slot on node would be healthy, and otherwise one of the
// errors above. It does not examine the node's facts. To let a holder replace its own slot,
// omit that slot from AddSlot.
func (occupancy *Occupancy) CheckRoom(node *fleet.Node) error {
	return occupancy.checkRoom(getLocation(node))
}

// HasRoomBeyondCaps reports whether node may receive another slot if the region cap and the
// owner cap are waived.
func (occupancy *Occupancy) HasRoomBeyondCaps(node *fleet.Node) bool {
	return occupancy.checkDistinct(getLocation(node)) == nil
}

// CountWaivedPieces returns the number of further pieces for which repair may exceed the caps.
func (occupancy *Occupancy) CountWaivedPieces() int {
	return max(occupancy.rules.CapWaiverThreshold-occupancy.healthyCount-occupancy.excessCount, 0)
}

// CountWaivedVettedPieces returns the number of further pieces on vetted nodes for which an upload may exceed the
// caps, after it has all those within them.
func (occupancy *Occupancy) CountWaivedVettedPieces() int {
	if !occupancy.rules.MustSurviveUnvetted {
		return 0
	}
	return max(vettedUploadPieceCount-occupancy.countVettedPieces(), 0)
}

// NeedsVettedPieces reports whether a replacement on a vetted node may exceed the caps.
func (occupancy *Occupancy) NeedsVettedPieces() bool {
	return occupancy.countVettedPieces() < vettedUploadPieceCount
}

// AddHolderBeyondCaps records a slot on node, for which HasRoomBeyondCaps holds.
func (occupancy *Occupancy) AddHolderBeyondCaps(node *fleet.Node) {
	if occupancy.addPiece(getLocation(node)) == SlotExcess {
		occupancy.subnets.Add(uint64(node.Subnet))
		occupancy.waivedHolders = append(occupancy.waivedHolders, node)
	}
}

// NeedsRegionWaiver reports whether an upload may exceed the caps, because it cannot survive its largest region within
// them. The caps themselves stay, and with them the health and the guarantees of all stored segments.
func (occupancy *Occupancy) NeedsRegionWaiver() bool {
	return occupancy.rules.MustSurviveRegion &&
		occupancy.healthyCount-occupancy.largestRegionCount < ids.RequiredPieces
}

// AddWaivedHolders adds those of an upload's nodes beyond the caps that it needs to survive its unvetted holders or
// its largest region, and returns them. CheckSurvival still limits their owners.
func (occupancy *Occupancy) AddWaivedHolders(nodes []*fleet.Node) []*fleet.Node {
	previousCount := len(occupancy.waivedHolders)
	for _, node := range nodes {
		isNeeded := occupancy.NeedsRegionWaiver() ||
			(!node.Facts.HasAny(fleet.Unvetted) && occupancy.CountWaivedVettedPieces() > 0)
		if isNeeded && occupancy.HasRoomBeyondCaps(node) {
			occupancy.AddHolderBeyondCaps(node)
		}
	}
	return occupancy.waivedHolders[previousCount:]
}

// HasRoomForVetting reports whether another healthy slot may move from a vetted node to an unvetted one.
func (occupancy *Occupancy) HasRoomForVetting() bool {
	return occupancy.unvettedCount+occupancy.offlineUnvettedCount < occupancy.rules.VettingSlotCount &&
		occupancy.countVettedPieces() > ids.MinimumCommitPieces
}

func (occupancy *Occupancy) countVettedPieces() int {
	return occupancy.healthyCount - occupancy.unvettedCount + occupancy.vettedExcessCount
}

// CheckSurvival returns an error if the rules refuse an upload with the slots of
// occupancy, because one correlated failure would destroy it.
func (occupancy *Occupancy) CheckSurvival() error {
	pieceCount := occupancy.healthyCount + len(occupancy.waivedHolders)
	outsideCount := pieceCount - occupancy.countLargestRegionPieces()
	if occupancy.rules.MustSurviveRegion && outsideCount < ids.RequiredPieces {
		return fmt.Errorf("%d of %d pieces are outside the largest region, expected at least %d",
			outsideCount, pieceCount, ids.RequiredPieces)
	}
	vettedCount := occupancy.countVettedPieces()
	if occupancy.rules.MustSurviveUnvetted && vettedCount < ids.RequiredPieces {
		return fmt.Errorf("%d of %d pieces are on vetted nodes, expected at least %d",
			vettedCount, occupancy.healthyCount, ids.RequiredPieces)
	}
	if occupancy.healthyCount < ids.MinimumCommitPieces {
		return fmt.Errorf("%d pieces are within the caps, expected at least %d",
			occupancy.healthyCount, ids.MinimumCommitPieces)
	}
	surplusCount := occupancy.countOwnerSurplus()
	countedPieces := pieceCount - surplusCount
	if countedPieces < ids.MinimumCommitPieces {
		return fmt.Errorf("%d pieces remain if at most %d of the largest owner count, expected at least %d",
			countedPieces, occupancy.rules.CommitOwnerCap, ids.MinimumCommitPieces)
	}
	return nil
}

// countOwnerSurplus returns the number of the largest owner's healthy slots and waivedHolders beyond
// Rules.CommitOwnerCap.
func (occupancy *Occupancy) countOwnerSurplus() int {
	if occupancy.rules.CommitOwnerCap == 0 {
		return 0
	}
	return max(occupancy.countLargestOwnerPieces()-occupancy.rules.CommitOwnerCap, 0)
}

// countLargestOwnerPieces includes the waivedHolders.
func (occupancy *Occupancy) countLargestOwnerPieces() int {
	largestCount := occupancy.largestOwnerCount
	for _, holder := range occupancy.waivedHolders {
		if holder.Owner != fleet.NoOwner {
			largestCount = max(largestCount, occupancy.countOwnerPieces(holder.Owner))
		}
	}
	return largestCount
}

// countOwnerPieces includes the waivedHolders.
func (occupancy *Occupancy) countOwnerPieces(owner fleet.OwnerID) int {
	pieceCount := occupancy.owners.GetCount(uint64(owner))
	for _, holder := range occupancy.waivedHolders {
		if holder.Owner == owner {
			pieceCount++
		}
	}
	return pieceCount
}

// countListedRegionPieces is countRegionPieces with the waivedHolders.
func (occupancy *Occupancy) countListedRegionPieces(region fleet.RegionID) int {
	pieceCount := occupancy.countRegionPieces(region)
	for _, holder := range occupancy.waivedHolders {
		if holder.Region == region {
			pieceCount++
		}
	}
	return pieceCount
}

// countLargestRegionPieces includes the waivedHolders.
func (occupancy *Occupancy) countLargestRegionPieces() int {
	largestCount := occupancy.largestRegionCount
	for _, holder := range occupancy.waivedHolders {
		largestCount = max(largestCount, occupancy.countListedRegionPieces(holder.Region))
	}
	return largestCount
}

// location holds the fields of a node that the rules read.
type location struct {
	subnet     fleet.SubnetID
	owner      fleet.OwnerID
	alias      ids.NodeAlias
	region     fleet.RegionID
	isUnvetted bool
}

func getLocation(node *fleet.Node) location {
	return location{
		subnet: node.Subnet, owner: node.Owner, alias: node.Alias, region: node.Region,
		isUnvetted: node.Facts.HasAny(fleet.Unvetted),
	}
}

// addPiece records a piece on a healthy node.
func (occupancy *Occupancy) addPiece(holder location) SlotState {
	if occupancy.isSubnetOccupied(holder) || occupancy.checkCaps(holder) != nil {
		occupancy.nodes.Add(uint64(holder.alias))
		occupancy.excessCount++
		if !holder.isUnvetted {
			occupancy.vettedExcessCount++
		}
		return SlotExcess
	}
	occupancy.addHealthyPiece(holder)
	return SlotHealthy
}

func (occupancy *Occupancy) addHealthyPiece(holder location) {
	occupancy.nodes.Add(uint64(holder.alias))
	occupancy.regions.Add(uint64(holder.region))
	if occupancy.rules.DistinctSubnets {
		occupancy.subnets.Add(uint64(holder.subnet))
	}
	if holder.owner != fleet.NoOwner {
		occupancy.owners.Add(uint64(holder.owner))
		occupancy.largestOwnerCount = max(occupancy.largestOwnerCount, occupancy.owners.GetCount(uint64(holder.owner)))
	}
	occupancy.healthyCount++
	occupancy.largestRegionCount = max(occupancy.largestRegionCount, occupancy.countRegionPieces(holder.region))
	if holder.isUnvetted {
		occupancy.unvettedCount++
	}
}

func (occupancy *Occupancy) countRegionPieces(region fleet.RegionID) int {
	return occupancy.regions.GetCount(uint64(region))
}

func (occupancy *Occupancy) isSubnetOccupied(candidate location) bool {
	return occupancy.rules.DistinctSubnets && occupancy.subnets.GetCount(uint64(candidate.subnet)) > 0
}

func (occupancy *Occupancy) checkRoom(candidate location) error {
	if err := occupancy.checkDistinct(candidate); err != nil {
		return err
	}
	return occupancy.checkCaps(candidate)
}

func (occupancy *Occupancy) checkDistinct(candidate location) error {
	switch {
	case occupancy.nodes.GetCount(uint64(candidate.alias)) > 0:
		return ErrAlreadyHolder
	case occupancy.isSubnetOccupied(candidate):
		return ErrSubnetOccupied
	default:
		return nil
	}
}

func (occupancy *Occupancy) checkCaps(candidate location) error {
	hasOwnerCap := candidate.owner != fleet.NoOwner && occupancy.rules.OwnerCap > 0
	switch {
	case occupancy.countRegionPieces(candidate.region) >= occupancy.rules.RegionCap:
		return ErrRegionFull
	case hasOwnerCap && occupancy.owners.GetCount(uint64(candidate.owner)) >= occupancy.rules.OwnerCap:
		return ErrOwnerFull
	default:
		return nil
	}
}
