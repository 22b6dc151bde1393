package fence

import (
	"context"
	"errors"
	"testing"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/proto/clusterpb"
	"github.com/nimbara/nimbara/proto/nodepb"
	"github.com/nimbara/nimbara/proto/restorepb"
	"github.com/nimbara/nimbara/proto/securitypb"
)

func TestUnconfirmedOverrideYieldsToAnUnlockedRestore(t *testing.T) {
	const restoredNumber, overrideNumber = 5, 9
	for name, test := range map[string]struct {
		earlierNumber                                       uint64
		isConfirmed, isUnlocked, isRestoreLocked, isStopped bool
	}{
		"an unconfirmed override":        {earlierNumber: 1, isStopped: true},
		"a confirmed override":           {earlierNumber: 1, isConfirmed: true},
		"an unlocked override":           {earlierNumber: 1, isUnlocked: true},
		"a locked restore":               {earlierNumber: 1, isRestoreLocked: true},
		"an override of a later restore": {earlierNumber: restoredNumber + 1},
	} {
		overridden, group := newTestFence(t)
		executeCommand := func(command *securitypb.Command) {
			_, err := control.Propose(t.Context(), group, control.TagSecurity, command)
			testcheck.RequireNoError(t, err)
		}
		startIncarnation(t, group, &restorepb.Incarnation{Number: test.earlierNumber})
		executeCommand(&securitypb.Command{Operation: &securitypb.Command_LockAccess{LockAccess: &securitypb.AccessLock{}}})
		startIncarnation(t, group, &restorepb.Incarnation{Number: overrideNumber - 1, IsUnconfirmed: true})
		startIncarnation(t, group, &restorepb.Incarnation{Number: overrideNumber, IsUnconfirmed: true})
		if test.isConfirmed {
			confirmation := &restorepb.Command{Operation: &restorepb.Command_ConfirmIncarnation{ConfirmIncarnation: overrideNumber}}
			_, err := control.Propose(t.Context(), group, control.TagIncarnation, confirmation)
			testcheck.RequireNoError(t, err)
		}
		if test.isUnlocked {
			unlock := &securitypb.UnlockAccessRequest{LockedAt: overridden.config.State.GetAccessLock().LockedAt}
			executeCommand(&securitypb.Command{Operation: &securitypb.Command_UnlockAccess{UnlockAccess: unlock}})
		}
		restoredIdentity := &clusterpb.Identity{ClusterId: localClusterID + 1, Incarnation: restoredNumber, IsUnlocked: !test.isRestoreLocked}
		overridden.observePeer(restoredIdentity)
		if isStopped := len(overridden.supersession) > 0; isStopped != test.isStopped {
			t.Errorf("%s: the stop of the overridden coordinator is %t, expected %t", name, isStopped, test.isStopped)
		}
		if test.isRestoreLocked {
			continue
		}
		restored, restoredGroup := newTestFence(t)
		restored.config.GetClusterID = restoredIdentity.GetClusterId
		startIncarnation(t, restoredGroup, &restorepb.Incarnation{Number: restoredNumber})
		restored.observePeer(overridden.getIdentity())
		if isStopped := len(restored.supersession) > 0 || restored.CheckCurrent() != nil; isStopped == test.isStopped {
			t.Errorf("%s: the stop of the restored coordinator is %t, expected %t", name, isStopped, !test.isStopped)
		}
	}
}

// A heartbeat does not say whether its incarnation is that of a restore, or of an earlier override that this one replaces.
func TestNodeOfARestoredClusterIgnoresAnUnconfirmedOverride(t *testing.T) {
	const restoredNumber, overrideNumber = 5, 9
	overridden, group := newTestFence(t)
	startIncarnation(t, group, &restorepb.Incarnation{Number: overrideNumber, IsUnconfirmed: true})
	bug := testcheck.KnownBug{Name: "upgrades-5", ExpectedError: errors.New("the node receives the higher incarnation")}
	testcheck.ExpectFailure(t, bug, func() error {
		_, err := overridden.InterceptUnary(t.Context(), &nodepb.HeartbeatRequest{Incarnation: restoredNumber}, &grpc.UnaryServerInfo{},
			func(context.Context, any) (any, error) { return nil, bug.ExpectedError })
		return err
	})
}
