package control

import (
	"fmt"
	"math"
	"net/netip"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// DefaultRegion holds the nodes that neither their token nor the CIDR map assigns.
const DefaultRegion = "default"

// locateNode sets the observed address, subnet and region of node.
func (change *Change) locateNode(node *controlpb.NodeRecord, observedIP string) error {
	address, err := netip.ParseAddr(observedIP)
	if err != nil {
		return newInvalidArgument("observed address of node %x: %v", node.Id, err)
	}
	name := node.TokenRegion
	if name == "" {
		name = matchRegion(parseRegionRules(change.state.ListRegionRules()), address)
	}
	if err := change.checkRegionLimit(name); err != nil {
		return err
	}
	node.ObservedIp = observedIP
	node.Subnet = uint64(fleet.GetSubnet(address))
	node.Region = change.ensureRegion(name)
	return nil
}

// checkRegionLimit keeps the last RegionID for DefaultRegion, which is therefore
// always available.
func (change *Change) checkRegionLimit(name string) error {
	if regionCount := change.state.counters.LastRegionId; name != DefaultRegion &&
		regionCount >= math.MaxUint16-1 && change.state.regions.find(name) == nil {
		return fmt.Errorf("create region %q: the cluster has %d regions: %w",
			name, regionCount, rpcerror.ErrResourceExhausted)
	}
	return nil
}

// ensureRegion returns the ID of the region name, and creates it if necessary.
func (change *Change) ensureRegion(name string) uint32 {
	state := change.state
	if region := state.regions.find(name); region != nil {
		return region.Id
	}
	state.counters.LastRegionId++
	state.regions.put(change.Store, &controlpb.Region{Id: state.counters.LastRegionId, Name: name})
	return state.counters.LastRegionId
}

// NewRegionMatcher returns the function that gives the region of an address under rules, whose
// CIDRs must be valid.
func NewRegionMatcher(rules []*controlpb.RegionRule) func(netip.Addr) string {
	regionByPrefix := parseRegionRules(rules)
	return func(address netip.Addr) string { return matchRegion(regionByPrefix, address) }
}

func parseRegionRules(rules []*controlpb.RegionRule) map[netip.Prefix]string {
	regionByPrefix := make(map[netip.Prefix]string, len(rules))
	for _, rule := range rules {
		regionByPrefix[netip.MustParsePrefix(rule.Cidr)] = rule.Region // Validated by setRegionRule.
	}
	return regionByPrefix
}

// matchRegion returns the region of the longest prefix that contains address.
func matchRegion(regionByPrefix map[netip.Prefix]string, address netip.Addr) string {
	address = address.Unmap()
	for bitCount := address.BitLen(); bitCount >= 0 && len(regionByPrefix) > 0; bitCount-- {
		prefix, _ := address.Prefix(bitCount) // bitCount is in range.
		if name, found := regionByPrefix[prefix]; found {
			return name
		}
	}
	return DefaultRegion
}

// setRegionRule changes the CIDR map and moves the nodes that it affects.
func (change *Change) setRegionRule(command *controlpb.RegionRule) error {
	state := change.state
	prefix, err := netip.ParsePrefix(command.Cidr)
	if err != nil || prefix.Addr().Is4In6() {
		return newInvalidArgument("CIDR is %q, expected a form such as 203.0.113.0/24", command.Cidr)
	}
	rule := &controlpb.RegionRule{Cidr: prefix.Masked().String(), Region: command.Region}
	if rule.Region == "" {
		if state.regionRules.get(rule.Cidr) == nil {
			return fmt.Errorf("region rule for %s: %w", rule.Cidr, controlerror.ErrNotFound)
		}
		state.regionRules.remove(change.Store, rule)
	} else {
		if err := validateName("region name", rule.Region); err != nil {
			return err
		}
		if err := change.checkRegionLimit(rule.Region); err != nil {
			return err
		}
		change.ensureRegion(rule.Region)
		state.regionRules.put(change.Store, rule)
	}
	regionByPrefix := parseRegionRules(state.ListRegionRules())
	for _, node := range state.ListNodes() {
		address := netip.MustParseAddr(node.ObservedIp).Unmap() // Validated by locateNode.
		if node.TokenRegion != "" || !prefix.Contains(address) {
			continue
		}
		if region := change.ensureRegion(matchRegion(regionByPrefix, address)); region != node.Region {
			node = proto.CloneOf(node)
			node.Region = region
			change.putNode(node)
		}
	}
	return nil
}
