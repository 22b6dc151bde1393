package control

import (
	"net/netip"

	"github.com/nimbara/nimbara/proto/controlpb"
)

// NewRegionMatcher returns the function that gives the region of an address under rules, whose
// CIDRs must be valid.
func NewRegionMatcher(rules []*controlpb.RegionRule) func(netip.Addr) string {
	regionByPrefix := parseRegionRules(rules)
	return func(address netip.Addr) string { return matchRegion(regionByPrefix, address) }
}
