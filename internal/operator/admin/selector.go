package admin

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// minNodePrefixLength keeps a mistyped argument from selecting a node.
const minNodePrefixLength = 6

// Selector names nodes. A node must match one value of every field that is not empty.
type Selector struct {
	// NodeIDs has node IDs, or unique prefixes of them.
	NodeIDs []string
	Regions []string
	// Subnets has CIDR ranges of the addresses from which nodes connect.
	Subnets []string
	Owners  []string
}

// IsEmpty reports whether no field has a value.
func (selector Selector) IsEmpty() bool {
	return len(selector.NodeIDs)+len(selector.Regions)+len(selector.Subnets)+len(selector.Owners) == 0
}

// SelectMembers returns at least one node. A value that matches no node is an error, so that a
// typing error cannot shrink the selection unnoticed.
func (selector Selector) SelectMembers(members []Member) ([]Member, error) {
	if selector.IsEmpty() {
		return nil, errors.New("no node is selected, expected NODE, --region, --subnet or --owner")
	}
	selected := members
	for _, field := range []struct {
		name        string
		values      []string
		findMembers func([]Member, string) ([]Member, error)
	}{
		{"node", selector.NodeIDs, findByID},
		{"--region", selector.Regions, findByRegion},
		{"--subnet", selector.Subnets, findBySubnet},
		{"--owner", selector.Owners, findByOwner},
	} {
		if len(field.values) == 0 {
			continue
		}
		isMatched := map[ids.NodeAlias]bool{}
		for _, value := range field.values {
			matches, err := field.findMembers(members, value)
			if err != nil {
				return nil, fmt.Errorf("%s is %.80q, %w", field.name, value, err)
			}
			if len(matches) == 0 {
				return nil, fmt.Errorf("%s %.80q matches no node", field.name, value)
			}
			for _, member := range matches {
				isMatched[member.Alias] = true
			}
		}
		selected = FilterMembers(selected, func(member Member) bool { return isMatched[member.Alias] })
	}
	if len(selected) == 0 {
		return nil, errors.New("no node matches all of the selectors")
	}
	return slices.Clip(selected), nil
}

func findByID(members []Member, prefix string) ([]Member, error) {
	prefix = strings.ToLower(prefix)
	if len(prefix) < minNodePrefixLength || strings.Trim(prefix, "0123456789abcdef") != "" {
		return nil, fmt.Errorf("expected a node ID or at least its first %d hexadecimal digits", minNodePrefixLength)
	}
	matches := FilterMembers(members, func(member Member) bool {
		return strings.HasPrefix(member.NodeID.String(), prefix)
	})
	if len(matches) > 1 {
		return nil, fmt.Errorf("expected a unique prefix, but %d node IDs have it", len(matches))
	}
	return matches, nil
}

func findByRegion(members []Member, region string) ([]Member, error) {
	return FilterMembers(members, func(member Member) bool { return member.Region == region }), nil
}

func findByOwner(members []Member, owner string) ([]Member, error) {
	// An unset shell variable must not select every node that has no owner.
	if owner == "" {
		return nil, errors.New("expected a name")
	}
	return FilterMembers(members, func(member Member) bool { return member.Owner == owner }), nil
}

func findBySubnet(members []Member, cidr string) ([]Member, error) {
	prefix, err := netip.ParsePrefix(cidr)
	if err != nil || prefix.Addr().Is4In6() {
		return nil, errors.New("expected a form such as 203.0.113.0/24")
	}
	return FilterMembers(members, func(member Member) bool { return prefix.Contains(member.ObservedIP) }), nil
}
