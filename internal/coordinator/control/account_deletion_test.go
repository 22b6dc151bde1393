package control

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	pb "github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/securitypb"
)

var defaultDeletionGrace = settings.AccountDeletionGrace.Get(settings.Values{})

// createDeletedAccount returns the ID of an account that has one key with the same name.
func createDeletedAccount(control *fixture, name string) uint64 {
	accountID := control.expectResult(nil, &pb.CreateAccount{Name: name})
	control.expectResult(nil, &pb.CreateKey{Id: name, AccountName: name})
	control.expectResult(nil, &pb.DeleteAccount{Name: name})
	return accountID
}

func requirePhaseAfterPurge(control *fixture, accountID uint64, expected pb.AccountPhase) {
	control.t.Helper()
	control.reloadState()
	purgeAt := control.state.GetAccount(ids.AccountID(accountID)).PurgeAt
	control.expectResult(nil, &pb.PurgeAccount{AccountId: accountID, ExpectedPurgeAt: purgeAt})
	if actual := control.state.GetAccount(ids.AccountID(accountID)).Phase; actual != expected {
		control.t.Fatalf("account %d has phase %s, expected %s", accountID, actual, expected)
	}
}

func TestAccountIsPurgedOnlyAfterItsGrace(t *testing.T) {
	control := newFixture(t, 0)
	accountID := createDeletedAccount(control, "acme")
	control.group.AdvanceTime(defaultDeletionGrace - time.Hour)
	control.expectResult(nil, &pb.DeleteAccount{Name: "acme"})
	control.expectResult(controlerror.ErrAlreadyExists, &pb.CreateAccount{Name: "acme"})
	requirePhaseAfterPurge(control, accountID, pb.AccountPhase_ACCOUNT_PHASE_DELETION_PENDING)

	control.group.AdvanceTime(time.Hour)
	requirePhaseAfterPurge(control, accountID, pb.AccountPhase_ACCOUNT_PHASE_DELETED)
	control.expectResult(controlerror.ErrNotFound, &pb.UndeleteAccount{Name: "acme"})
	control.expectResult(nil, &pb.CreateAccount{Name: "acme"})
}

func TestUndeleteRestoresTheAccountAndFencesALatePurge(t *testing.T) {
	control := newFixture(t, 0)
	accountID := control.expectResult(nil, &pb.CreateAccount{Name: "acme", QuotaBytes: 1000})
	control.expectResult(nil, &pb.UpdateAccount{Name: "acme", Suspended: new(true)})
	for _, keyID := range []string{"valid", "revoked"} {
		control.expectResult(nil, &pb.CreateKey{Id: keyID, AccountName: "acme"})
	}
	expected := control.state.FindAccount("acme")
	control.expectResult(nil, &pb.DeleteAccount{Name: "acme"})
	control.expectResult(nil, &pb.RevokeKey{Id: "revoked"})
	control.group.AdvanceTime(defaultDeletionGrace)
	control.expectResult(nil, &pb.UndeleteAccount{Name: "acme"})

	requirePhaseAfterPurge(control, accountID, pb.AccountPhase_ACCOUNT_PHASE_ACTIVE)
	if actual := control.state.FindAccount("acme"); !proto.Equal(actual, expected) {
		t.Errorf("the account is %v, expected %v", actual, expected)
	}
	for keyID, expected := range map[string]bool{"valid": true, "revoked": false} {
		if actual := IsKeyValid(control.state.GetKey(keyID), control.group.GetTime()); actual != expected {
			t.Errorf("IsKeyValid(%q) is %t, expected %t", keyID, actual, expected)
		}
	}
}

func TestLowerDeletionGraceAffectsOnlyARepeatedDeletion(t *testing.T) {
	control := newFixture(t, 0)
	repeatedID := createDeletedAccount(control, "repeated")
	otherID := createDeletedAccount(control, "other")
	control.expectResult(nil, newOverride("account.deletion_grace", "1h"))
	control.expectResult(nil, &pb.DeleteAccount{Name: "repeated"})
	control.group.AdvanceTime(time.Hour)
	requirePhaseAfterPurge(control, repeatedID, pb.AccountPhase_ACCOUNT_PHASE_DELETED)
	requirePhaseAfterPurge(control, otherID, pb.AccountPhase_ACCOUNT_PHASE_DELETION_PENDING)
}

func TestRecoveryRestartsTheDeletionGrace(t *testing.T) {
	control := newFixture(t, 0)
	accountID := createDeletedAccount(control, "acme")
	control.expectResult(nil, newOverride("account.deletion_grace", "0s"))
	control.loseHistory(100 * defaultDeletionGrace)
	control.group.AdvanceTime(defaultDeletionGrace - time.Hour)
	requirePhaseAfterPurge(control, accountID, pb.AccountPhase_ACCOUNT_PHASE_DELETION_PENDING)
	control.group.AdvanceTime(time.Hour)
	requirePhaseAfterPurge(control, accountID, pb.AccountPhase_ACCOUNT_PHASE_DELETED)
}

func TestAccessLockPostponesThePurge(t *testing.T) {
	control := newFixture(t, 0)
	accountID := createDeletedAccount(control, "acme")
	lock := &securitypb.Command_LockAccess{LockAccess: &securitypb.AccessLock{}}
	_, err := Propose(t.Context(), control.group, TagSecurity, &securitypb.Command{Operation: lock})
	testcheck.RequireNoError(t, err)
	control.group.AdvanceTime(2 * defaultDeletionGrace)
	requirePhaseAfterPurge(control, accountID, pb.AccountPhase_ACCOUNT_PHASE_DELETION_PENDING)

	unlock := &securitypb.Command_UnlockAccess{
		UnlockAccess: &securitypb.UnlockAccessRequest{LockedAt: control.state.GetAccessLock().LockedAt},
	}
	_, err = Propose(t.Context(), control.group, TagSecurity, &securitypb.Command{Operation: unlock})
	testcheck.RequireNoError(t, err)
	requirePhaseAfterPurge(control, accountID, pb.AccountPhase_ACCOUNT_PHASE_DELETED)
}

// The account may get locked versions between an undelete and its next deletion.
func TestPurgeIgnoresTheLockCheckOfAnEarlierDeletion(t *testing.T) {
	control := newFixture(t, 0)
	accountID := createDeletedAccount(control, "acme")
	latePurge := &pb.PurgeAccount{AccountId: accountID, ExpectedPurgeAt: control.state.FindAccount("acme").PurgeAt}
	control.group.AdvanceTime(defaultDeletionGrace)
	control.expectResult(nil, &pb.UndeleteAccount{Name: "acme"})
	control.expectResult(nil, &pb.DeleteAccount{Name: "acme"})
	control.group.AdvanceTime(defaultDeletionGrace)

	control.expectResult(nil, latePurge)
	if phase := control.state.FindAccount("acme").GetPhase(); phase != pb.AccountPhase_ACCOUNT_PHASE_DELETION_PENDING {
		t.Fatalf("the account has phase %s, expected a pending deletion", phase)
	}
	requirePhaseAfterPurge(control, accountID, pb.AccountPhase_ACCOUNT_PHASE_DELETED)
}
