package admin

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// massSuspensionPercent of the active nodes may be suspended without confirmation. Earlier
// suspensions count, so that a loop over single nodes stops too.
const massSuspensionPercent = 10

// Change describes what a command would do, for Client.AssessChange.
type Change struct {
	// Action completes the sentence "This would ... N nodes".
	Action string
	// Members are the nodes that the command alters.
	Members []Member

	fleet      *Fleet
	assumption *shardpb.Assumption
	// hazards are the reasons for confirmation that need no scan.
	hazards []string
	// altersFleetLease is set if the change retires or reinstates nodes, or shortens the fleet lease.
	altersFleetLease bool
}

func (snapshot *Fleet) planFactChange(action string, members []Member, addedFacts fleet.Facts) *Change {
	change := &Change{Action: action, Members: members, fleet: snapshot, assumption: &shardpb.Assumption{}}
	change.assumption.Nodes = newFactAssumptions(members, addedFacts)
	change.altersFleetLease = len(members) > 0 && addedFacts.IsFinal()
	unlisted := FilterMembers(members, func(member Member) bool { return snapshot.isUnlisted[member.Alias] })
	if len(unlisted) > 0 {
		change.addHazard("%d of the nodes are not reconciled, so the effect on segments is unknown", len(unlisted))
	}
	return change
}

func newFactAssumptions(members []Member, addedFacts fleet.Facts) (assumptions []*shardpb.NodeAssumption) {
	for _, member := range members {
		assumptions = append(assumptions,
			&shardpb.NodeAssumption{Alias: uint32(member.Alias), AddedFacts: uint32(addedFacts)})
	}
	return assumptions
}

// getPendingAssumption returns the announced outages of other nodes that have not begun, or nil if change cannot
// add to their effect.
func (change *Change) getPendingAssumption() (*shardpb.Assumption, error) {
	if canInjureSegments, err := change.canInjureSegments(); !canInjureSegments {
		return nil, err
	}
	isAnnouncedAgain := map[ids.NodeAlias]bool{}
	for _, node := range change.assumption.Nodes {
		isAnnouncedAgain[ids.NodeAlias(node.Alias)] = node.AddedFacts == uint32(fleet.Offline)
	}
	announced := FilterMembers(listActiveWithout(change.fleet.Members, fleet.Offline), func(member Member) bool {
		return member.MaintenanceSeconds > 0 && !isAnnouncedAgain[member.Alias]
	})
	return &shardpb.Assumption{Nodes: newFactAssumptions(announced, fleet.Offline)}, nil
}

func (change *Change) addHazard(format string, arguments ...any) {
	change.hazards = append(change.hazards, fmt.Sprintf(format, arguments...))
}

func (snapshot *Fleet) countActiveNodes() int { return len(listActiveWithout(snapshot.Members, 0)) }

// PlanLoss assumes that members stay offline beyond every grace period.
func (snapshot *Fleet) PlanLoss(members []Member) *Change {
	return snapshot.planFactChange("lose", listActiveWithout(members, 0), fleet.OfflineBeyondEveryGrace)
}

// PlanMaintenance assumes that members go offline, and that no grace period ends.
func (snapshot *Fleet) PlanMaintenance(members []Member) *Change {
	return snapshot.planFactChange("allow an outage of", listActiveWithout(members, 0), fleet.Offline)
}

// PlanDrain describes Client.DrainNodes.
func (snapshot *Fleet) PlanDrain(members []Member) *Change {
	change := snapshot.planFactChange("drain", listActiveWithout(members, fleet.Exiting), fleet.Exiting)
	if len(change.Members) > 0 {
		change.addHazard("an exit cannot be canceled")
	}
	return change
}

// PlanRetirement describes Client.RetireNodes for those of members that are offline, disqualified or not.
func (snapshot *Fleet) PlanRetirement(members []Member) *Change {
	members = FilterMembers(members, func(member Member) bool {
		return member.Offline && !member.isRetired && !member.Facts.HasAny(fleet.Exited)
	})
	change := snapshot.planFactChange("retire", members, fleet.Disqualified)
	if len(change.Members) > 0 {
		change.addHazard("a retired node is disqualified, and its pieces count as permanently lost")
	}
	return change
}

// PlanSuspension describes Client.SetNodeSuspension for each of members.
func (snapshot *Fleet) PlanSuspension(members []Member) *Change {
	change := snapshot.planFactChange("suspend", listActiveWithout(members, fleet.Suspended), fleet.Suspended)
	suspendedCount := len(change.Members) + len(listActiveWith(snapshot.Members, fleet.Suspended))
	limit := max(1, snapshot.countActiveNodes()*massSuspensionPercent/100)
	if len(change.Members) > 0 && suspendedCount > limit {
		change.addHazard("%d nodes would be suspended in all, which is over %d%%",
			suspendedCount, massSuspensionPercent)
	}
	return change
}

// PlanReinstatement describes the end of the members' suspensions and disqualifications. It
// assumes no gain of health, since a disqualified node must first prove its pieces.
func (snapshot *Fleet) PlanReinstatement(members []Member) *Change {
	change := snapshot.planFactChange("reinstate", nil, 0)
	change.Members = FilterMembers(members, func(member Member) bool {
		return member.Facts.HasAny(fleet.Suspended | fleet.Disqualified)
	})
	if slices.ContainsFunc(members, func(member Member) bool { return member.Facts.HasAny(fleet.Disqualified) }) {
		change.altersFleetLease = true
		change.assumeSubnetUpdate(listAliases(change.Members))
	}
	return change
}

// PlanAssignment describes Client.AssignNodes under the CIDR map rules.
func (snapshot *Fleet) PlanAssignment(members []Member, assignment Assignment, rules []RegionRule) *Change {
	matchRegion := newRegionMatcher(rules)
	change := snapshot.planDomainChange(members, func(member *Member) {
		if assignment.Owner != nil {
			member.Owner = *assignment.Owner
		}
		if assignment.Region != nil {
			member.Region = *assignment.Region
		}
		if member.Region == "" {
			member.Region = matchRegion(member.ObservedIP)
		}
	})
	change.assumeSubnetUpdate(nil)
	return change
}

// assumeSubnetUpdate adds the recomputation of every node's subnet, which follows an assignment or the end of a
// disqualification.
func (change *Change) assumeSubnetUpdate(reinstatedAliases []uint32) {
	var records []*controlpb.NodeRecord
	for _, node := range change.fleet.nodes {
		record := proto.CloneOf(node.Record)
		if slices.Contains(reinstatedAliases, record.Alias) {
			record.Facts &^= uint32(fleet.Disqualified)
		}
		records = append(records, record)
	}
	assumptions := map[uint32]*shardpb.NodeAssumption{}
	for _, assumed := range change.assumption.Nodes {
		assumptions[assumed.Alias] = assumed
	}
	getSubnetID := control.NewSubnetResolver(records)
	for _, record := range records {
		subnet := getSubnetID(record)
		if subnet == record.Subnet {
			continue
		}
		assumed := assumptions[record.Alias]
		if assumed == nil {
			assumed = &shardpb.NodeAssumption{Alias: record.Alias}
			change.assumption.Nodes = append(change.assumption.Nodes, assumed)
		}
		assumed.Subnet = &subnet
	}
}

// PlanRegionRule describes Client.SetRegionRule, given the present rules. skippedCount nodes of
// the range stay in another region, because their token or an operator named it.
func (snapshot *Fleet) PlanRegionRule(
	rule RegionRule, rules []RegionRule,
) (change *Change, skippedCount int, err error) {
	members, err := findBySubnet(snapshot.Members, rule.CIDR)
	if err != nil {
		return nil, 0, fmt.Errorf("CIDR is %.80q, %w", rule.CIDR, err)
	}
	rule.CIDR = netip.MustParsePrefix(rule.CIDR).Masked().String()
	rules = slices.DeleteFunc(slices.Clone(rules), func(existing RegionRule) bool { return existing.CIDR == rule.CIDR })
	if rule.Region != "" {
		rules = append(rules, rule)
	}
	matchRegion := newRegionMatcher(rules)
	change = snapshot.planDomainChange(members, func(member *Member) {
		region := matchRegion(member.ObservedIP)
		if !member.RegionPinned {
			member.Region = region
		} else if member.Region != region {
			skippedCount++
		}
	})
	return change, skippedCount, nil
}

func newRegionMatcher(rules []RegionRule) func(netip.Addr) string {
	records := make([]*controlpb.RegionRule, len(rules))
	for index, rule := range rules {
		records[index] = &controlpb.RegionRule{Cidr: rule.CIDR, Region: rule.Region}
	}
	return control.NewRegionMatcher(records)
}

// planDomainChange lets updateMember set the Region and the Owner of a copy of each member.
func (snapshot *Fleet) planDomainChange(members []Member, updateMember func(*Member)) *Change {
	change := snapshot.planFactChange("reassign", nil, 0)
	regionIDs := maps.Clone(snapshot.regionIDs)
	for _, member := range listActiveWithout(members, 0) {
		updated := member
		updateMember(&updated)
		if updated.Region == member.Region && updated.Owner == member.Owner {
			continue
		}
		if _, found := regionIDs[updated.Region]; !found {
			regionIDs[updated.Region] = slices.Max(slices.Collect(maps.Values(regionIDs))) + 1
		}
		change.Members = append(change.Members, member)
		change.assumption.Nodes = append(change.assumption.Nodes, &shardpb.NodeAssumption{
			Alias:   uint32(member.Alias),
			Region:  new(regionIDs[updated.Region]),
			OwnerId: new(uint64(fleet.GetOwnerID(updated.Owner))),
		})
	}
	return change
}
