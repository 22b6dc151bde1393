package fence

import (
	"cmp"
	"slices"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/proto/clusterpb"
)

// newAdmission returns nil while access is locked.
func (fence *Fence) newAdmission() *clusterpb.Admission {
	state := fence.config.State
	// The index is read first, so that the lock and the revocations are at least as new.
	admission := &clusterpb.Admission{ControlIndex: state.GetAppliedIndex()}
	if state.GetAccessLock() != nil {
		return nil
	}
	for _, member := range fence.config.ListMembers() {
		if !state.IsRevoked(pki.RoleCoordinator, member.Name) {
			admission.CoordinatorNames = append(admission.CoordinatorNames, member.Name)
		}
	}
	return admission
}

// recordAdmission keeps the newest admission. peer must be an answer from a coordinator's address: a
// request could come from a stolen certificate whose revocation was lost.
func (fence *Fence) recordAdmission(peer *clusterpb.Identity) {
	fence.mutex.Lock()
	defer fence.mutex.Unlock()
	order := cmp.Or(
		cmp.Compare(peer.Incarnation, fence.unlockedPeer.GetIncarnation()),
		cmp.Compare(peer.Admission.GetControlIndex(), fence.unlockedPeer.GetAdmission().GetControlIndex()),
	)
	if peer.Admission != nil && order >= 0 {
		fence.unlockedPeer = peer
	}
}

// IsAdmittedByPeer reports whether a coordinator that is ahead of the local control replica has no access
// lock and admits the coordinator name. The end of the local lock may arrive only through that coordinator.
func (fence *Fence) IsAdmittedByPeer(name string) bool {
	fence.mutex.Lock()
	peer := fence.unlockedPeer
	fence.mutex.Unlock()
	state := fence.config.State
	return peer.GetIncarnation() >= uint64(state.GetIncarnation()) &&
		peer.GetAdmission().GetControlIndex() > state.GetAppliedIndex() &&
		slices.Contains(peer.Admission.CoordinatorNames, name)
}
