package fence

import (
	"testing"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/proto/securitypb"
)

func TestLockedReplicaLearnsOfTheUnlockFromAnAnswer(t *testing.T) {
	stale, staleGroup := newTestFence(t)
	peer, peerGroup := newTestFence(t)
	proposeCommand := func(group replication.Group, command *securitypb.Command) {
		_, err := control.Propose(t.Context(), group, control.TagSecurity, command)
		testcheck.RequireNoError(t, err)
	}
	expectAdmission := func(name string, isExpected bool) {
		t.Helper()
		answer, err := peer.ExchangeIdentity(t.Context(), stale.getIdentity())
		testcheck.RequireNoError(t, err)
		stale.observeAnswer(memberAddress, answer)
		if actual := stale.IsAdmittedByPeer(name); actual != isExpected {
			t.Errorf("IsAdmittedByPeer(%q) is %t, expected %t", name, actual, isExpected)
		}
	}
	lock := &securitypb.Command{Operation: &securitypb.Command_LockAccess{LockAccess: &securitypb.AccessLock{}}}
	proposeCommand(staleGroup, lock)
	expectAdmission("b", false) // The peer is unlocked only because it lags.

	proposeCommand(peerGroup, lock)
	proposeCommand(peerGroup, &securitypb.Command{Operation: &securitypb.Command_RevokeCertificate{
		RevokeCertificate: &securitypb.Revocation{Role: string(pki.RoleCoordinator), Name: "c"},
	}})
	expectAdmission("b", false)

	proposeCommand(peerGroup, &securitypb.Command{Operation: &securitypb.Command_UnlockAccess{
		UnlockAccess: &securitypb.UnlockAccessRequest{LockedAt: peer.config.State.GetAccessLock().LockedAt},
	}})
	expectAdmission("b", true)
	expectAdmission("c", false)
}
