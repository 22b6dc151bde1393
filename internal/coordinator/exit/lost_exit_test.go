package exit

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/repairpb"
	"github.com/nimbara/nimbara/proto/restorepb"
)

// runRecovery executes steps a minute apart, and returns the facts of the node after a further absence. No slot names it.
func runRecovery(t *testing.T, absence time.Duration, steps ...string) fleet.Facts {
	state := control.NewState()
	groups := replicationtest.NewGroups(0, func(ids.GroupID) replication.StateMachine { return state })
	group, digest := groups.GetGroup(ids.ControlGroup), control.DigestJoinSecret([]byte("secret"))
	commands := map[string]*controlpb.Command{
		"token": {Operation: &controlpb.Command_Operator{Operator: &controlpb.OperatorCommand{
			Operation: &controlpb.OperatorCommand_CreateJoinToken{CreateJoinToken: &controlpb.CreateJoinToken{Digest: digest}},
		}}},
		"join": {Operation: &controlpb.Command_JoinNode{JoinNode: &controlpb.JoinNode{
			NodeId: make([]byte, len(ids.NodeID{})), TokenDigest: digest, Address: "node.test:1", ObservedIp: "10.0.0.1",
		}}},
		"exit":    {Operation: &controlpb.Command_RequestExit{RequestExit: &controlpb.RequestExit{Alias: exitingAlias}}},
		"offline": {Operation: &controlpb.Command_UpdateLiveness{UpdateLiveness: &controlpb.UpdateLiveness{Offline: []uint32{exitingAlias}}}},
	}
	for _, step := range append([]string{"token", "join"}, steps...) {
		var err error
		switch groups.AdvanceTime(time.Minute); step {
		case "recovery":
			start := &restorepb.Command_StartIncarnation{StartIncarnation: &restorepb.Incarnation{Number: 1}}
			_, err = control.Propose(t.Context(), group, control.TagIncarnation, &restorepb.Command{Operation: start})
		case "day":
			groups.AdvanceTime(24 * time.Hour)
		default:
			_, err = control.ProposeCore(t.Context(), group, commands[step])
		}
		testcheck.RequireNoError(t, err)
	}
	groups.AdvanceTime(absence)
	monitor := NewMonitor(Config{
		Groups: groups, Fleet: state, Logger: slog.New(slog.DiscardHandler),
		IsUnlisted: state.IsUnlisted, MayHaveExitedInLostEntries: state.MayHaveExitedInLostEntries,
		AllowsExit: func(alias ids.NodeAlias) bool { return !state.IsUnlisted(alias) },
		DiscloseSamples: func(_ context.Context, aliases []ids.NodeAlias) error {
			if len(aliases) > 0 && state.IsUnlisted(exitingAlias) {
				t.Errorf("the samples of %v were disclosed, expected none for an absent node", aliases)
			}
			return nil
		},
		FetchReports: func(context.Context, *repairpb.GetShardReportRequest) ([]*repairpb.ShardReport, error) {
			return []*repairpb.ShardReport{{FleetEpoch: state.GetNode(exitingAlias).ExitEpoch, VacatedAliases: []uint32{exitingAlias}}}, nil
		},
	})
	go func() { _ = monitor.Run(t.Context()) }()
	time.Sleep(10 * checkInterval)
	return fleet.Facts(state.GetNode(exitingAlias).Facts)
}

func TestExitingNodeThatNeverReturnsAfterARecoveryExits(t *testing.T) {
	const day = 24 * time.Hour
	for name, test := range map[string]struct {
		absence  time.Duration
		steps    []string
		isExited bool
	}{
		"absent since the recovery": {16 * day, []string{"exit", "recovery", "offline"}, true},
		"it may still return":       {14 * day, []string{"exit", "recovery", "offline"}, false},
		"offline in the backup":     {16 * day, []string{"exit", "offline", "recovery"}, false},
		"online after the recovery": {16 * day, []string{"exit", "recovery", "day", "offline"}, false},
		"drained after it":          {16 * day, []string{"recovery", "offline", "exit"}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			if facts := runRecovery(t, test.absence, test.steps...); facts.HasAny(fleet.Exited) != test.isExited {
				t.Errorf("%s: the node is %s, expected its exit to be %t", name, facts.Summarize(), test.isExited)
			}
		})
	}
}

// The metadata cannot tell such a node from one that has failed.
func TestNodeWhoseWholeExitIsLostExits(t *testing.T) {
	bug := testcheck.KnownBug{Name: "followup-23", ExpectedError: errors.New("the node awaits its disqualification")}
	var facts fleet.Facts
	synctest.Test(t, func(t *testing.T) { facts = runRecovery(t, 29*24*time.Hour, "recovery", "offline") })
	testcheck.ExpectFailure(t, bug, func() error {
		if facts.HasAny(fleet.Exited) {
			return nil
		}
		return bug.ExpectedError
	})
}

// No slot names the pieces of deleted segments, which a restore within gc.trash_retention needs.
func TestWholeFleetExitsOnlyAfterTheTrashRetention(t *testing.T) {
	bug := testcheck.KnownBug{Name: "followup-11", ExpectedError: errors.New("the last holder of the trash has exited")}
	var facts fleet.Facts
	synctest.Test(t, func(t *testing.T) { facts = runRecovery(t, time.Minute, "exit") })
	testcheck.ExpectFailure(t, bug, func() error {
		if facts.HasAny(fleet.Exited) {
			return bug.ExpectedError
		}
		return nil
	})
}
