package admin

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
)

func TestSelectorIntersectsFieldsAndRefusesUnmatchedValues(t *testing.T) {
	members := []Member{
		{Alias: 1, NodeID: ids.NodeID{0xaa, 0, 0, 1}, Region: "north", ObservedIP: netip.MustParseAddr("203.0.113.1")},
		{Alias: 2, NodeID: ids.NodeID{0xaa, 0, 0, 2}, Region: "north", Owner: "acme"},
		{
			Alias:      3,
			NodeID:     ids.NodeID{0xbb},
			Region:     "south",
			Owner:      "acme",
			ObservedIP: netip.MustParseAddr("2001:db8::1"),
		},
	}
	for _, test := range []struct {
		selector Selector
		// expected is a list of aliases, or a part of the error.
		expected string
	}{
		{Selector{NodeIDs: []string{"BB0000", "aa000001", "bb0000"}}, "[1 3]"},
		{Selector{Regions: []string{"north", "south"}}, "[1 2 3]"},
		{Selector{Regions: []string{"north"}, Owners: []string{"acme"}}, "[2]"},
		{Selector{Subnets: []string{"203.0.113.9/24", "2001:db8::/64"}}, "[1 3]"},
		{Selector{}, "no node is selected"},
		{Selector{NodeIDs: []string{"aa0000"}}, "expected a unique prefix"},
		{Selector{NodeIDs: []string{"bb"}}, "at least its first 6"},
		{Selector{Regions: []string{"north", "east"}}, `--region "east" matches no node`},
		{Selector{Owners: []string{""}}, "expected a name"},
		{Selector{Subnets: []string{"203.0.113.1"}}, "expected a form such as"},
		{Selector{Regions: []string{"south"}, Subnets: []string{"203.0.113.0/24"}}, "no node matches all"},
	} {
		selected, err := test.selector.SelectMembers(members)
		if actual := fmt.Sprint(listAliases(selected), err); !strings.Contains(actual, test.expected) {
			t.Errorf("%+v selected %s, expected %s", test.selector, actual, test.expected)
		}
	}
}
