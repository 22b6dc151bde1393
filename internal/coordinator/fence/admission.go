package fence

import (
	"cmp"
	"errors"
	"slices"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/replication"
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
	return peer.GetIncarnation() >= uint64(state.GetAnnouncedIncarnation()) &&
		peer.GetAdmission().GetControlIndex() > state.GetAppliedIndex() &&
		slices.Contains(peer.Admission.CoordinatorNames, name)
}

func (fence *Fence) recordIncarnation(address string, peer *clusterpb.Identity) {
	fence.mutex.Lock()
	defer fence.mutex.Unlock()
	fence.isOutdated[address] = peer.Incarnation <= uint64(fence.config.State.GetAnnouncedIncarnation())
}

// listOutdatedMembers returns the members whose poll replies the access lock refuses, and that have told this
// process of no higher incarnation. They hold no later history with a customer's write: an override starts a
// higher incarnation first, and its unlock makes that durable. If the local disk is itself an old image, the
// lock still keeps it from answering customers.
func (fence *Fence) listOutdatedMembers() (names []string) {
	isAdmitted := func(member replication.Member) bool { return fence.IsAdmittedByPeer(member.Name) }
	members := slices.DeleteFunc(fence.config.ListMembers(), isAdmitted)
	fence.mutex.Lock()
	defer fence.mutex.Unlock()
	for _, member := range members {
		err := fence.config.State.CheckCertificate(pki.RoleCoordinator, member.Name)
		if errors.Is(err, controlerror.ErrAccessLocked) && fence.isOutdated[member.Address] {
			names = append(names, member.Name)
		}
	}
	return names
}
