package replication

import "github.com/nimbara/nimbara/internal/replication/consensus"

// AddressConflict is a member whose address from an operator's command differs from the one
// in Config.Members. Either may be the newer. The host uses Replicated until it is told otherwise.
type AddressConflict struct {
	Name, Replicated, Configured string
}

// ListAddressConflicts includes the local member.
func (h *Host) ListAddressConflicts() (conflicts []AddressConflict) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, configured := range h.config.Members {
		member := consensus.FindMember(h.node.GetMembership(), configured.Name)
		if member.GetOverridesConfiguredAddress() && member.Address != configured.Address {
			conflicts = append(conflicts, AddressConflict{member.Name, member.Address, configured.Address})
		}
	}
	return conflicts
}

// ResolveAddressConflict selects the address to use while conflict lasts.
func (h *Host) ResolveAddressConflict(conflict AddressConflict, usesConfigured bool) {
	h.updateNode(func(*consensus.Node) {
		h.usesConfiguredAddress[conflict] = usesConfigured
		h.updatePeers()
	})
}
