package fleet

import (
	"net/netip"
	"testing"
)

func TestSubnetsAre24And64Bits(t *testing.T) {
	for pair, expected := range map[[2]string]bool{
		{"192.0.2.1", "192.0.2.255"}: true, {"192.0.2.1", "192.0.3.1"}: false, {"192.0.2.1", "::ffff:192.0.2.7"}: true,
		{"2001:db8::1", "2001:db8::ffff:1"}: true, {"2001:db8::1", "2001:db8:0:1::1"}: false,
	} {
		actual := GetSubnet(netip.MustParseAddr(pair[0])) == GetSubnet(netip.MustParseAddr(pair[1]))
		if actual != expected {
			t.Errorf("%v share a subnet: %t, expected %t", pair, actual, expected)
		}
	}
}
