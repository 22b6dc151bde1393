package fence

import (
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/proto/clusterpb"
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

func TestLockedOutMemberIsOutdatedUnlessItIsAhead(t *testing.T) {
	fence, group := newTestFence(t)
	lock := &securitypb.Command_LockAccess{LockAccess: &securitypb.AccessLock{AdminName: "admin"}}
	_, err := control.Propose(t.Context(), group, control.TagSecurity, &securitypb.Command{Operation: lock})
	testcheck.RequireNoError(t, err)
	for _, step := range []struct {
		answer   *clusterpb.Identity
		expected []string
	}{
		{&clusterpb.Identity{}, []string{"a"}},
		{&clusterpb.Identity{Incarnation: 7}, nil},
		{&clusterpb.Identity{Admission: &clusterpb.Admission{ControlIndex: 9, CoordinatorNames: []string{"a"}}}, nil},
	} {
		step.answer.ClusterId = localClusterID
		fence.observeAnswer(memberAddress, step.answer)
		if actual := fence.listOutdatedMembers(); !slices.Equal(actual, step.expected) {
			t.Errorf("the outdated members are %v after %v, expected %v", actual, step.answer, step.expected)
		}
	}
}
