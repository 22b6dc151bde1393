package exit

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	exitingAlias = 1
	auditFacts   = fleet.Contained | fleet.Suspended
)

// factModule replaces the audit facts of the exiting node with its command.
type factModule struct{}

func (factModule) Load(kv.Reader) error { return nil }

func (factModule) Apply(change *control.Change, command *wrapperspb.UInt32Value) (any, error) {
	return change.UpdateFacts(exitingAlias, fleet.Facts(command.Value), auditFacts), nil
}

func TestNodeExitsOnlyWhenNothingBlocksIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := control.NewState()
		control.AddModule(state, control.TagAudit, factModule{})
		groups := replicationtest.NewGroups(0, func(ids.GroupID) replication.StateMachine { return state })
		group, digest := groups.GetGroup(ids.ControlGroup), control.DigestJoinSecret([]byte("secret"))
		for _, command := range []*controlpb.Command{
			{Operation: &controlpb.Command_Operator{Operator: &controlpb.OperatorCommand{
				Operation: &controlpb.OperatorCommand_CreateJoinToken{CreateJoinToken: &controlpb.CreateJoinToken{Digest: digest}},
			}}},
			{Operation: &controlpb.Command_JoinNode{JoinNode: &controlpb.JoinNode{
				NodeId:      make([]byte, len(ids.NodeID{})),
				TokenDigest: digest,
				Address:     "node.test:1",
				ObservedIp:  "10.0.0.1",
			}}},
			{Operation: &controlpb.Command_RequestExit{RequestExit: &controlpb.RequestExit{Alias: exitingAlias}}},
		} {
			if _, err := control.ProposeCore(t.Context(), group, command); err != nil {
				t.Fatal(err)
			}
		}
		fenceEpoch := state.GetNode(exitingAlias).ExitEpoch
		clean := &repairpb.ShardReport{FleetEpoch: fenceEpoch, VacatedAliases: []uint32{exitingAlias}}
		old := &repairpb.ShardReport{FleetEpoch: fenceEpoch, VacatedAliases: clean.VacatedAliases, ScanAgeMs: 5000}
		newBacklog := func(remaining, blocked uint64) *repairpb.ShardReport {
			return &repairpb.ShardReport{
				FleetEpoch: fenceEpoch,
				Exits: []*repairpb.ExitBacklog{
					{NodeAlias: exitingAlias, RemainingPieces: remaining, BlockedPieces: blocked},
				},
			}
		}

		// The first shard is always clean. secondReport is nil while the second has no leader.
		var mutex sync.Mutex
		var secondReport *repairpb.ShardReport
		var hasOpenChallenge, isUnlisted, isDisclosed atomic.Bool
		monitor := NewMonitor(Config{
			DiscloseSamples: func(_ context.Context, aliases []ids.NodeAlias) error {
				isDisclosed.Store(len(aliases) > 0)
				return nil
			},
			AllowsExit: func(ids.NodeAlias) bool { return !hasOpenChallenge.Load() },
			IsUnlisted: func(ids.NodeAlias) bool { return isUnlisted.Load() },
			Groups:     groups, Fleet: state, Logger: slog.New(slog.DiscardHandler),
			MayHaveExitedInLostEntries: state.MayHaveExitedInLostEntries, GetRemainingDelay: state.GetRemainingExitDelay,
			FetchReports: func(_ context.Context, request *repairpb.GetShardReportRequest) ([]*repairpb.ShardReport, error) {
				mutex.Lock()
				defer mutex.Unlock()
				if secondReport == nil {
					return []*repairpb.ShardReport{clean, nil}, errors.New("shard 1 has no leader")
				}
				report := proto.CloneOf(secondReport)
				if !request.IncludeRetainedHolders {
					report.RetainedHolderAliases = nil
				}
				return []*repairpb.ShardReport{clean, report}, nil
			},
		})
		go func() { _ = monitor.Run(t.Context()) }()

		for _, step := range []struct {
			name              string
			report            *repairpb.ShardReport
			facts             fleet.Facts
			hasOpenChallenge  bool
			isUnlisted        bool
			isExited          bool
			expectedRemaining uint64
			expectedReason    string
			minDuration       time.Duration
		}{
			{name: "a shard does not answer"},
			{name: "a scan precedes the fence", expectedRemaining: 9, report: &repairpb.ShardReport{
				VacatedAliases: clean.VacatedAliases,
				FleetEpoch:     fenceEpoch - 1, Nodes: &repairpb.NodeUsage{PieceCounts: []uint64{0, 9}},
			}},
			{name: "slots name the node", report: newBacklog(7, 0), expectedRemaining: 7},
			{name: "no node can take the pieces", report: newBacklog(3, 2), expectedRemaining: 3, expectedReason: "2 pieces cannot be moved"},
			{name: "a challenge is pending", report: clean, facts: fleet.Contained, expectedReason: "has a pending challenge"},
			{name: "the node is suspended", report: clean, facts: fleet.Suspended, expectedReason: "suspended"},
			{name: "a challenge is open without containment", report: clean, hasOpenChallenge: true, expectedReason: "audit of the node is not finished"},
			{name: "a download needs the node", expectedReason: "download", minDuration: downloadCheckInterval, report: &repairpb.ShardReport{
				FleetEpoch: fenceEpoch, VacatedAliases: clean.VacatedAliases, RetainedHolderAliases: clean.VacatedAliases,
			}},
			{name: "a scan says nothing of the node", minDuration: downloadCheckInterval, report: &repairpb.ShardReport{FleetEpoch: fenceEpoch}},
			{name: "the node is unlisted", report: clean, isUnlisted: true, expectedReason: "not reconciled"},
			{name: "a scan precedes the listing", report: old},
			{name: "the node is briefly contained", report: old, facts: fleet.Contained, expectedReason: "pending"},
			{name: "a scan precedes only the containment", report: old, isExited: true},
		} {
			hasOpenChallenge.Store(step.hasOpenChallenge)
			isUnlisted.Store(step.isUnlisted)
			_, err := control.Propose(t.Context(), group, control.TagAudit, wrapperspb.UInt32(uint32(step.facts)))
			if err != nil {
				t.Fatal(err)
			}
			mutex.Lock()
			secondReport = step.report
			mutex.Unlock()
			time.Sleep(step.minDuration + 3*checkInterval)
			synctest.Wait()
			if view, _ := state.GetView(); view.Nodes.GetFacts(exitingAlias).HasAny(fleet.Exited) != step.isExited {
				t.Fatalf("%s: exited is %t, expected %t", step.name, !step.isExited, step.isExited)
			}
			if (step.isExited || step.report.GetExits() != nil) && isDisclosed.Load() != step.isExited {
				t.Fatalf("%s: disclosed is %t, expected %t", step.name, !step.isExited, step.isExited)
			}
			progress, err := monitor.GetProgress(t.Context(), exitingAlias)
			if (err != nil) != (step.report == nil) || progress.RemainingPieces != step.expectedRemaining ||
				!strings.Contains(
					progress.BlockingReason, step.expectedReason,
				) || (progress.BlockingReason == "") != (step.expectedReason == "") {
				t.Errorf("%s: progress is %+v with error %v, expected %d pieces and reason %q",
					step.name, progress, err, step.expectedRemaining, step.expectedReason)
			}
		}
	})
}
