package fleet

import (
	"encoding/binary"
	"net/netip"
)

// GetSubnet returns the ID of the IPv4 /24 or IPv6 /64 of address. IPv4 subnets use
// the multicast range of IPv6, from which no connection originates.
func GetSubnet(address netip.Addr) SubnetID {
	octets := address.As16()
	if address.Unmap().Is4() {
		return SubnetID(0xff<<56 | uint64(binary.BigEndian.Uint32(octets[12:])>>8))
	}
	return SubnetID(binary.BigEndian.Uint64(octets[:]))
}
