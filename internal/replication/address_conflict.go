package replication

import (
	"cmp"
	"slices"

	"github.com/nimbara/nimbara/internal/replication/consensus"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// AddressConflict has the addresses of one member, of which any may be the newest. The host
// uses the first of ListAddresses until it is told otherwise.
type AddressConflict struct {
	Name string `json:"name"`
	// Replicated is the address from an operator's command, if any.
	Replicated string `json:"replicated"`
	// Configured is the address in Config.Members, or else that of the replicated member list.
	Configured string `json:"configured"`
	// Announced is the member's own statement. It is empty if it equals another field, so that it voids no resolution.
	Announced string `json:"announced"`
}

// AddressResolution has the arguments of a call of Host.ResolveAddressConflict.
type AddressResolution struct {
	Conflict AddressConflict `json:"conflict"`
	Address  string          `json:"address"`
}

// ListAddresses returns the addresses in the order of preference.
func (conflict AddressConflict) ListAddresses() []string {
	addresses := []string{conflict.Replicated, conflict.Configured, conflict.Announced}
	return slices.Compact(slices.DeleteFunc(addresses, func(address string) bool { return address == "" }))
}

// listMemberAddresses covers the replicated member list, or the configured one while that
// is unknown. It requires h.mutex.
func (h *Host) listMemberAddresses() (members []AddressConflict) {
	if membership := h.node.GetMembership(); membership != nil {
		for _, member := range membership.Members {
			members = append(members, h.getMemberAddresses(member))
		}
		return members
	}
	for _, member := range h.config.Members {
		members = append(members, h.getMemberAddresses(&pb.Member{Name: member.Name, Address: member.Address}))
	}
	return members
}

func (h *Host) getMemberAddresses(member *pb.Member) AddressConflict {
	addresses := AddressConflict{Name: member.Name, Configured: member.Address}
	if member.OverridesConfiguredAddress {
		addresses.Replicated = member.Address
	}
	for _, configured := range h.config.Members {
		if configured.Name == member.Name {
			addresses.Configured = configured.Address
		}
	}
	// An edit of Config.Members may precede a further move, so it does not exclude an announcement.
	announced := h.announcedAddresses[member.Name]
	if announced != addresses.Configured && announced != addresses.Replicated {
		addresses.Announced = announced
	}
	return addresses
}

// listMembers requires h.mutex.
func (h *Host) listMembers() (members []Member) {
	for _, addresses := range h.listMemberAddresses() {
		members = append(members, Member{Name: addresses.Name, Address: h.selectAddress(addresses)})
	}
	return members
}

// selectAddress requires h.mutex.
func (h *Host) selectAddress(addresses AddressConflict) string {
	return cmp.Or(h.resolvedAddresses[addresses], addresses.Replicated, addresses.Configured)
}

// prependAddressUpdates returns change, preceded by the update of each member that has left or taken the
// address of added by an edit of the configuration files. The result requires h.mutex.
func (h *Host) prependAddressUpdates(change consensus.MembershipChange, added Member) consensus.MembershipChange {
	return func(membership *pb.Membership) error {
		for _, member := range membership.Members {
			address := h.selectAddress(h.getMemberAddresses(member))
			isAffected := address == added.Address || member.Address == added.Address && member.Name != added.Name
			if isAffected && address != member.Address {
				member.Address = address
				member.OverridesConfiguredAddress = true
			}
		}
		return change(membership)
	}
}

// ListAddressConflicts returns the members with several addresses. It includes the local member.
func (h *Host) ListAddressConflicts() []AddressConflict {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.DeleteFunc(h.listMemberAddresses(), func(addresses AddressConflict) bool {
		return len(addresses.ListAddresses()) == 1
	})
}

// ResolveAddressConflict selects the address to use while conflict lasts.
func (h *Host) ResolveAddressConflict(conflict AddressConflict, address string) {
	h.updateNode(func(*consensus.Node) {
		h.resolvedAddresses[conflict] = address
		h.updatePeers()
	})
}

// ListAddressResolutions returns the resolutions of the present conflicts.
func (h *Host) ListAddressResolutions() (resolutions []AddressResolution) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, conflict := range h.listMemberAddresses() {
		if address := h.resolvedAddresses[conflict]; address != "" {
			resolutions = append(resolutions, AddressResolution{conflict, address})
		}
	}
	return resolutions
}

// RestoreAddressResolutions repeats the resolutions of an earlier process. Each applies only while its conflict
// is unchanged, so a later command, announcement or edit of Config.Members takes precedence.
func (h *Host) RestoreAddressResolutions(resolutions []AddressResolution) {
	for _, resolution := range resolutions {
		if slices.Contains(resolution.Conflict.ListAddresses(), resolution.Address) {
			h.recordAnnouncedAddress(resolution.Conflict.Name, resolution.Conflict.Announced)
			h.ResolveAddressConflict(resolution.Conflict, resolution.Address)
		}
	}
}

// recordAnnouncedAddress lets a host whose file predates the move of member reach it.
func (h *Host) recordAnnouncedAddress(member, address string) {
	if checkMembers([]Member{{member, address}}) != nil {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.announcedAddresses[member] = address
}
