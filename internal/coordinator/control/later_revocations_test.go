package control

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/restorepb"
	"github.com/nimbara/nimbara/proto/securitypb"
)

func (f *fixture) restoreStore(store kv.Transaction, restoration Restoration) *State {
	restoration.Time = f.group.GetTime()
	restoration.Incarnation = &restorepb.Incarnation{Number: 1}
	restoration.AccessLock = &securitypb.AccessLock{}
	testcheck.RequireNoError(f.t, NewState().ApplyRestoration(store, restoration))
	restored := NewState()
	testcheck.RequireNoError(f.t, restored.Load(store))
	return restored
}

func TestRestorationWithdrawsWhatALaterStateHasWithdrawn(t *testing.T) {
	for _, hasSameLog := range []bool{true, false} {
		f := newFixture(t, 0)
		accountID := ids.AccountID(f.expectResult(nil, &pb.CreateAccount{Name: "account"}))
		for _, id := range []string{"kept", "revoked", "rotated", "evicted"} {
			f.expectResult(nil, &pb.CreateKey{AccountName: "account", Id: id})
		}
		backupStore := f.group.CloneStore()
		f.expectResult(nil, &pb.RevokeKey{Id: "revoked"})
		f.expectResult(nil, &pb.RotateKey{OldId: "rotated", NewId: "successor", Grace: int64(time.Hour)})
		f.expectResult(nil, &pb.RevokeJoinToken{Digest: testDigest})
		f.expectResult(nil, &pb.UpdateAccount{Name: "account", Suspended: new(true)})
		_, err := Propose(t.Context(), f.group, TagSecurity, &securitypb.Command{Operation: &securitypb.Command_RevokeCertificate{
			RevokeCertificate: &securitypb.Revocation{Role: string(pki.RoleGateway), Name: "stolen"},
		}})
		testcheck.RequireNoError(t, err)
		f.state.keys.remove(kv.NewMemory(), f.state.GetKey("evicted"))

		restored := f.restoreStore(backupStore, Restoration{LaterStates: []LaterState{{State: f.state, HasSameLog: hasSameLog}}})
		now := f.group.GetTime()
		for description, holds := range map[string]bool{
			"an untouched key is valid":           IsKeyValid(restored.GetKey("kept"), now),
			"a revoked key is invalid":            !IsKeyValid(restored.GetKey("revoked"), now),
			"a rotated key has its grace":         IsKeyValid(restored.GetKey("rotated"), now),
			"a rotated key expires":               !IsKeyValid(restored.GetKey("rotated"), now.Add(2*time.Hour)),
			"no later key is added":               restored.GetKey("successor") == nil,
			"only the same log removes a key":     IsKeyValid(restored.GetKey("evicted"), now) != hasSameLog,
			"a revoked token is removed":          restored.GetJoinToken(testDigest) == nil,
			"a suspended account is suspended":    restored.GetAccount(accountID).Suspended,
			"a revoked certificate stays revoked": restored.IsRevoked(pki.RoleGateway, "stolen"),
		} {
			if !holds {
				t.Errorf("with HasSameLog %t, expected that %s", hasSameLog, description)
			}
		}
	}
}

func TestKeyThatALaterRecoveryKeptAndThenEvictedIsRevoked(t *testing.T) {
	f := newFixture(t, 0)
	f.expectResult(nil, &pb.CreateAccount{Name: "account"})
	f.expectResult(nil, &pb.CreateKey{AccountName: "account", Id: "evicted"})
	recovery := &restorepb.Incarnation{Number: 1, LostSince: int64(f.group.GetTime())}
	f.group.AdvanceTime(time.Minute)
	f.expectResult(nil, &pb.CreateKey{AccountName: "account", Id: "lost"})
	backupStore := f.group.CloneStore()
	_, err := Propose(t.Context(), f.group, TagIncarnation, &restorepb.Command{Operation: &restorepb.Command_StartIncarnation{StartIncarnation: recovery}})
	testcheck.RequireNoError(t, err)
	for _, id := range []string{"evicted", "lost"} {
		f.state.keys.remove(kv.NewMemory(), f.state.GetKey(id))
	}
	restored := f.restoreStore(backupStore, Restoration{LaterStates: []LaterState{{State: f.state}}})
	for id, expected := range map[string]bool{"evicted": false, "lost": true} {
		if actual := IsKeyValid(restored.GetKey(id), f.group.GetTime()); actual != expected {
			t.Errorf("the validity of key %q is %t, expected %t", id, actual, expected)
		}
	}
}

func TestOutdatedTicketsAdmitFewNodesAndOnlySuspended(t *testing.T) {
	f := newFixture(t, 2)
	joinByOutdatedTicket := func(number int, expected error) ids.NodeAlias {
		join := newJoin(number, "lost")
		join.Admission = &pb.NodeAdmission{}
		join.HasOutdatedTicket = true
		return ids.NodeAlias(f.expectResult(expected, join))
	}
	joinByOutdatedTicket(3, rpcerror.ErrPermissionDenied)
	// The memory of f.state decides each join, so the group's store may stay that of the backup.
	store := f.group.CloneStore()
	f.restoreStore(store, Restoration{MasterKeys: masterkey.Keys{{1}, {2}}})
	testcheck.RequireNoError(t, f.state.Load(store))
	if generation := f.state.GetOldestTicketGeneration(f.group.GetTime().Add(rejoinPeriod + time.Hour)); generation != 1 {
		t.Errorf("tickets of generation %d are accepted after rejoinPeriod, expected only 1", generation)
	}
	f.expectFacts(joinByOutdatedTicket(3, nil), fleet.Suspended)
	f.expectFacts(joinByOutdatedTicket(4, nil), fleet.Suspended)
	joinByOutdatedTicket(5, rpcerror.ErrPermissionDenied)
}

func TestNewestLaterStateWithAnAccountDecidesItsSuspension(t *testing.T) {
	suspending, resuming := newFixture(t, 0), newFixture(t, 0)
	accountID := ids.AccountID(suspending.expectResult(nil, &pb.CreateAccount{Name: "account"}))
	resuming.expectResult(nil, &pb.CreateAccount{Name: "account"})
	suspending.expectResult(nil, &pb.UpdateAccount{Name: "account", Suspended: new(true)})
	for newest, expected := range map[*State]bool{newFixture(t, 0).state: true, resuming.state: false} {
		laterStates := []LaterState{{State: newest}, {State: suspending.state, HasSameLog: true}}
		restored := resuming.restoreStore(resuming.group.CloneStore(), Restoration{LaterStates: laterStates})
		if actual := restored.GetAccount(accountID).Suspended; actual != expected {
			t.Errorf("Suspended is %t after a newest state with the account %v, expected %t", actual, newest.GetAccount(accountID), expected)
		}
	}
}
