package exit

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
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

const day = 24 * time.Hour

// runRecovery executes steps a minute apart, and returns the facts and the progress of the node after a further absence. No slot names it.
func runRecovery(t *testing.T, absence time.Duration, steps ...string) (fleet.Facts, Progress) {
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
	monitor := NewMonitor(Config{
		Groups: groups, Fleet: state, Logger: slog.New(slog.DiscardHandler),
		IsUnlisted: state.IsUnlisted, MayHaveExitedInLostEntries: state.MayHaveExitedInLostEntries, GetRemainingDelay: state.GetRemainingExitDelay,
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
	runMonitor := func() {
		ctx, cancel := context.WithTimeout(t.Context(), 10*checkInterval)
		defer cancel()
		testcheck.RequireNoError(t, monitor.Run(ctx))
	}
	for _, step := range append([]string{"token", "join"}, steps...) {
		var err error
		switch groups.AdvanceTime(time.Minute); step {
		case "recovery", "short loss":
			incarnation := &restorepb.Incarnation{Number: 1, KeepsChallenges: step == "short loss"}
			start := &restorepb.Command_StartIncarnation{StartIncarnation: incarnation}
			_, err = control.Propose(t.Context(), group, control.TagIncarnation, &restorepb.Command{Operation: start})
		case "backup":
			point := &restorepb.Command_RecordRestorePoint{RecordRestorePoint: int64(group.GetTime())}
			_, err = control.Propose(t.Context(), group, control.TagIncarnation, &restorepb.Command{Operation: point})
		case "monitor":
			runMonitor()
		case "day":
			groups.AdvanceTime(day)
		default:
			_, err = control.ProposeCore(t.Context(), group, commands[step])
		}
		testcheck.RequireNoError(t, err)
	}
	groups.AdvanceTime(absence)
	runMonitor()
	progress, err := monitor.GetProgress(t.Context(), exitingAlias)
	testcheck.RequireNoError(t, err)
	return fleet.Facts(state.GetNode(exitingAlias).Facts), progress
}

func TestExitingNodeThatNeverReturnsAfterARecoveryExits(t *testing.T) {
	for name, test := range map[string]struct {
		absence  time.Duration
		steps    []string
		isExited bool
	}{
		"absent since the recovery": {16 * day, []string{"exit", "recovery", "offline"}, true},
		"backed up since":           {0, slices.Concat([]string{"exit", "recovery", "offline"}, slices.Repeat([]string{"day"}, 16), []string{"backup"}), true},
		"its sample was due":        {16 * day, []string{"backup", "exit", "short loss", "offline"}, false},
		"it had passed its sample":  {16 * day, []string{"backup", "exit", "monitor", "short loss", "offline"}, true},
		"no backup delayed it":      {16 * day, []string{"exit", "short loss", "offline"}, true},
		"the backup was old":        {16 * day, []string{"backup", "day", "day", "day", "day", "exit", "short loss", "offline"}, true},
		"the loss was long":         {16 * day, []string{"backup", "exit", "recovery", "offline"}, true},
		"it may still return":       {14 * day, []string{"exit", "recovery", "offline"}, false},
		"offline in the backup":     {16 * day, []string{"exit", "offline", "recovery"}, false},
		"online after the recovery": {16 * day, []string{"exit", "recovery", "day", "offline"}, false},
		"drained after it":          {16 * day, []string{"recovery", "offline", "exit"}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			if facts, _ := runRecovery(t, test.absence, test.steps...); facts.HasAny(fleet.Exited) != test.isExited {
				t.Errorf("%s: the node is %s, expected its exit to be %t", name, facts.Summarize(), test.isExited)
			}
		})
	}
}

// The metadata cannot tell such a node from one that has failed. An unexpired backup rules the case out.
func TestNodeWhoseWholeExitIsLostExits(t *testing.T) {
	bug := testcheck.KnownBug{Name: "followup-23", ExpectedError: errors.New("the node awaits its disqualification")}
	var facts fleet.Facts
	synctest.Test(t, func(t *testing.T) { facts, _ = runRecovery(t, 29*24*time.Hour, "recovery", "offline") })
	testcheck.ExpectFailure(t, bug, func() error {
		if facts.HasAny(fleet.Exited) {
			return nil
		}
		return bug.ExpectedError
	})
}

// No slot names the pieces of deleted segments, which a restore within gc.trash_retention needs.
func TestNodeExitsOnlyAfterEachEarlierBackupHasExpired(t *testing.T) {
	for name, test := range map[string]struct {
		elapsed  time.Duration
		steps    []string
		isExited bool
	}{
		"no backup":                      {0, []string{"exit"}, true},
		"a current backup":               {0, []string{"backup", "exit"}, false},
		"an unexpired backup":            {5 * day, []string{"backup", "day", "exit", "monitor"}, false},
		"an expired backup":              {6 * day, []string{"backup", "day", "exit", "monitor"}, true},
		"a backup during the moves":      {6 * day, []string{"exit", "day", "day", "backup", "monitor"}, false},
		"a later backup within the wait": {5 * day, []string{"backup", "day", "exit", "monitor", "day", "backup", "monitor"}, false},
		"a later backup after the wait":  {6 * day, []string{"backup", "day", "exit", "monitor", "day", "backup", "monitor"}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			facts, progress := runRecovery(t, test.elapsed, test.steps...)
			if facts.HasAny(fleet.Exited) != test.isExited || strings.Contains(progress.BlockingReason, "gc.trash_retention") == test.isExited {
				t.Errorf("%s: the node is %s with reason %q, expected its exit to be %t", name, facts.Summarize(), progress.BlockingReason, test.isExited)
			}
		})
	}
}
