package controlapi

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// shiftedGroup has a wall clock that starts at the group's time, plus offset.
type shiftedGroup struct {
	*replicationtest.Group
	startedAt time.Time
	offset    atomic.Int64
}

func (group *shiftedGroup) GetWallTime() time.Time {
	return time.Unix(0, int64(replicationtest.StartTime)+group.offset.Load()).Add(time.Since(group.startedAt))
}

func TestClocksThatStepDuringAFailoverAreNotTrusted(t *testing.T) {
	const outage = time.Minute
	for step, expectedOffset := range map[time.Duration]time.Duration{0: outage, 30 * 24 * time.Hour: 0} {
		synctest.Test(t, func(t *testing.T) {
			state := control.NewState()
			group := &shiftedGroup{Group: replicationtest.NewGroup(ids.ControlGroup, state), startedAt: time.Now()}
			server := &Server{replica: &replica{state: state, group: group}}
			time.Sleep(outage)
			group.offset.Store(int64(step))
			go server.trackWallClock(t.Context())
			synctest.Wait()
			if offset := state.GetTrustedClockOffset(group.GetTime().Add(outage)); offset != expectedOffset {
				t.Errorf("the trusted offset is %s after a step of %s, expected %s", offset, step, expectedOffset)
			}
		})
	}
}

func TestFirstCommandAfterAnOutageGetsACurrentDate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := control.NewState()
		group := &shiftedGroup{Group: replicationtest.NewGroup(ids.ControlGroup, state), startedAt: time.Now()}
		server := &Server{replica: &replica{state: state, group: group}}
		time.Sleep(time.Hour)
		creation := &controlpb.CreateJoinToken{Digest: control.DigestJoinSecret(nil), Lifetime: int64(time.Minute)}
		operation := &controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_CreateJoinToken{CreateJoinToken: creation}}
		_, err := server.proposeDatedCommand(t.Context(), &controlpb.Command{Operation: &controlpb.Command_Operator{Operator: operation}})
		testcheck.RequireNoError(t, err)
		date := time.Unix(0, state.GetExpiryDate(state.GetJoinToken(creation.Digest)))
		if lifetime := date.Sub(group.GetWallTime()); lifetime != time.Minute {
			t.Errorf("the token expires in %s, expected %s", lifetime, time.Minute)
		}
	})
}

// disagreeingGroup has the clocks of a coordinator that has found no majority.
type disagreeingGroup struct {
	*replicationtest.Group
	estimate, confirmed time.Time
}

func (group *disagreeingGroup) GetWallTime() time.Time          { return group.estimate }
func (group *disagreeingGroup) GetConfirmedWallTime() time.Time { return group.confirmed }

func TestOneClockThatIsAheadEndsNoKey(t *testing.T) {
	state := control.NewState()
	group := &disagreeingGroup{Group: replicationtest.NewGroup(ids.ControlGroup, state)}
	for _, operation := range []*controlpb.OperatorCommand{
		{Operation: &controlpb.OperatorCommand_CreateAccount{CreateAccount: &controlpb.CreateAccount{Name: "acme"}}},
		{Operation: &controlpb.OperatorCommand_CreateKey{
			CreateKey: &controlpb.CreateKey{Id: "key", AccountName: "acme", Lifetime: int64(time.Hour)},
		}},
	} {
		_, err := control.ProposeCore(t.Context(), group, &controlpb.Command{Operation: &controlpb.Command_Operator{Operator: operation}})
		testcheck.RequireNoError(t, err)
	}
	createdAt := replicationtest.StartTime.ToUTC()
	group.estimate = createdAt.Add(2 * time.Hour)
	authorizer := &Authorizer{replica: &replica{state: state, group: group}}
	for confirmed, isValid := range map[time.Time]bool{createdAt: true, group.estimate: false, time.Unix(60, 0): false} {
		group.confirmed = confirmed
		if _, err := authorizer.findIdentity("key"); (err == nil) != isValid {
			t.Errorf("with the confirmed time %s, findIdentity returned %v, expected validity %t", confirmed, err, isValid)
		}
	}
}

func TestLeaderWhoseClockIsAheadEndsNoJoinToken(t *testing.T) {
	state := control.NewState()
	createdAt := replicationtest.StartTime.ToUTC()
	group := &disagreeingGroup{Group: replicationtest.NewGroup(ids.ControlGroup, state), estimate: createdAt.Add(2 * time.Hour), confirmed: createdAt}
	server := &Server{replica: &replica{state: state, group: group}}
	testcheck.RequireNoError(t, server.recordWallTime(t.Context(), 0))
	group.AdvanceTime(time.Second)
	now := group.GetTime()
	token := &controlpb.JoinToken{ExpiresAt: int64(now.Add(time.Hour)), ExpiryDate: createdAt.Add(time.Hour).UnixNano()}
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "rotation-6", ExpectedError: rpcerror.ErrPermissionDenied}, func() error {
		return state.CheckJoinToken(token, false, now, state.ToWallTime(int64(now))) // These are the arguments in apply.
	})
}
