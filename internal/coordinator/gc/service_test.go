package gc

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/gcpb"
	"github.com/nimbara/nimbara/proto/nodepb"
	"github.com/nimbara/nimbara/proto/restorepb"
)

const (
	testNodeCount  = 100
	segmentKeySize = 1 + len(ids.SegmentID{})
)

// rowWriter is a shard whose command is the key and the value of a segment row.
type rowWriter struct{}

func (rowWriter) Load(kv.Reader) error { return nil }

func (rowWriter) Apply(store kv.Transaction, entry replication.Entry) (any, error) {
	store.Set(entry.Command[:segmentKeySize], entry.Command[segmentKeySize:])
	return nil, nil
}

// disqualifyingModule disqualifies the node whose alias is its command.
type disqualifyingModule struct{}

func (disqualifyingModule) Load(kv.Reader) error { return nil }

func (disqualifyingModule) Apply(change *control.Change, alias *wrapperspb.UInt32Value) (any, error) {
	change.UpdateFacts(ids.NodeAlias(alias.Value), fleet.Disqualified, 0)
	return nil, nil
}

type filterRecorder struct {
	grpc.ServerStream
	ctx     context.Context
	filters []*nodepb.Filter
}

func (recorder *filterRecorder) Context() context.Context { return recorder.ctx }

func (recorder *filterRecorder) Send(filter *nodepb.Filter) error {
	recorder.filters = append(recorder.filters, filter)
	return nil
}

// fixture has two shards, of which shard 0 has segments.
type fixture struct {
	*Service
	t      *testing.T
	groups *replicationtest.Groups
}

func newFixture(t *testing.T) *fixture {
	core := control.NewState()
	state := Register(core)
	control.AddModule(core, control.TagAudit, disqualifyingModule{})
	f := &fixture{t: t, groups: replicationtest.NewGroups(2, func(group ids.GroupID) replication.StateMachine {
		if group == ids.ControlGroup {
			return core
		}
		return rowWriter{}
	})}
	f.Service = NewService(Config{
		Groups:         f.groups,
		Control:        core,
		State:          state,
		SpoolDirectory: t.TempDir(),
		Logger:         slog.New(slog.DiscardHandler),
		SynchronizeControl: func(context.Context) error {
			return nil
		},
		AllowsCollection: func(ids.NodeAlias) bool {
			return true
		},
		WaitForOpenRounds: func(context.Context) func(ids.NodeAlias) bool {
			return func(ids.NodeAlias) bool { return false }
		},
		Builders:    f,
		ListMembers: func() []replication.Member { return nil },
	})
	digest := control.DigestJoinSecret(nil)
	f.proposeOperatorCommand(
		&controlpb.OperatorCommand{
			Operation: &controlpb.OperatorCommand_CreateJoinToken{
				CreateJoinToken: &controlpb.CreateJoinToken{Digest: digest},
			},
		},
	)
	for index := range byte(testNodeCount) {
		id, address := ids.NodeID{index + 1}, netip.AddrFrom4([4]byte{127, 0, 0, 1})
		f.proposeCommand(&controlpb.Command{Operation: &controlpb.Command_JoinNode{JoinNode: &controlpb.JoinNode{
			NodeId:      id[:],
			TokenDigest: digest,
			Address:     netip.AddrPortFrom(address, 1+uint16(index)).String(),
			ObservedIp:  address.String(),
		}}})
	}
	random := rand.New(rand.NewPCG(2, 2))
	for range 50 {
		f.putRow(encodeSegmentRow(t, newRandomSegment(random, testNodeCount)))
	}
	return f
}

func (f *fixture) ListLeaders(context.Context) ([]string, error) { return []string{"a", "a", "a"}, nil }

func (f *fixture) requireNoError(_ any, err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) proposeCommand(command *controlpb.Command) {
	f.requireNoError(control.ProposeCore(f.t.Context(), f.getControlGroup(), command))
}

func (f *fixture) proposeOperatorCommand(command *controlpb.OperatorCommand) {
	f.proposeCommand(&controlpb.Command{Operation: &controlpb.Command_Operator{Operator: command}})
}

func (f *fixture) putRow(key, value []byte) {
	f.requireNoError(f.groups.GetGroup(ids.ShardID(0).Group()).Propose(f.t.Context(), append(key, value...)))
}

func (f *fixture) fetchFilters(alias byte, appliedTimes map[uint32]int64) ([]*nodepb.Filter, error) {
	recorder := &filterRecorder{
		ctx: peerauth.WithPeer(f.t.Context(), peerauth.Peer{IsNode: true, NodeID: ids.NodeID{alias}}),
	}
	err := f.FetchFilters(&nodepb.FetchFiltersRequest{AppliedShardTimes: appliedTimes}, recorder)
	return recorder.filters, err
}

func (f *fixture) requireFilterCount(alias byte, appliedTimes map[uint32]int64, expectedCount int) []*nodepb.Filter {
	f.t.Helper()
	filters, err := f.fetchFilters(alias, appliedTimes)
	if err != nil || len(filters) != expectedCount {
		f.t.Fatalf("node %d received %d filters and %v, expected %d filters", alias, len(filters), err, expectedCount)
	}
	return filters
}

func TestEachCycleSendsFreshlySeededFiltersOnce(t *testing.T) {
	f := newFixture(t)
	f.requireNoError(f.RunCycle(t.Context(), nil))
	first := f.requireFilterCount(1, nil, 2)
	applied := map[uint32]int64{0: first[0].ShardTime, 1: first[1].ShardTime}
	f.requireFilterCount(2, applied, 0)
	f.groups.AdvanceTime(time.Second)
	f.requireNoError(f.RunCycle(t.Context(), nil))
	second := f.requireFilterCount(2, applied, 2)
	if second[0].Seed == first[0].Seed || f.config.State.GetFilterGeneration(2) != 2 {
		t.Errorf("the second cycle has seed %x after %x and generation %d, expected a new seed and generation 2",
			second[0].Seed, first[0].Seed, f.config.State.GetFilterGeneration(2))
	}
	if _, err := f.fetchFilters(testNodeCount+1, nil); !errors.Is(err, rpcerror.ErrPermissionDenied) {
		t.Errorf("an unknown node received %v, expected %v", err, rpcerror.ErrPermissionDenied)
	}
}

func TestFiltersNameTheirClusterAndHistory(t *testing.T) {
	f := newFixture(t)
	f.config.ClusterID = "cluster"
	f.requireNoError(f.RunCycle(t.Context(), nil))
	if filter := f.requireFilterCount(1, nil, 2)[0]; filter.ClusterId != "cluster" || filter.HistoryId != 1 {
		t.Fatalf("filter has cluster %q and history %d, expected \"cluster\" and 1", filter.ClusterId, filter.HistoryId)
	}
}

func TestFailedPassSendsNothing(t *testing.T) {
	for name, breakShard := range map[string]func(*fixture){
		"malformed row": func(f *fixture) {
			id := ids.SegmentID{8: 0x80}
			f.putRow(append([]byte{'s'}, id[:]...), []byte("not a record"))
		},
		"unknown alias": func(f *fixture) {
			f.putRow(encodeSegmentRow(f.t, newRandomSegment(rand.New(rand.NewPCG(3, 3)), 10*testNodeCount)))
		},
		"lost leadership": func(f *fixture) { f.groups.GetTestGroup(ids.ShardID(0).Group()).SetLeader(false) },
		"failed control read": func(f *fixture) {
			f.config.SynchronizeControl = func(context.Context) error {
				f.config.SynchronizeControl = func(context.Context) error { return nil }
				return rpcerror.ErrUnavailable
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			breakShard(f)
			status, err := f.RunCycle(t.Context(), nil)
			if err != nil || status.LastCycle.Passes[0].Error == "" {
				t.Fatalf("RunCycle returned %v and %v, expected an error for shard 0", status, err)
			}
			if filters := f.requireFilterCount(1, nil, 1); filters[0].Shard != 1 {
				t.Fatalf("received a filter of shard %d, expected only that of shard 1", filters[0].Shard)
			}
		})
	}
}

// cancelingReader cancels a context when the pass opens its last allowed iterator.
type cancelingReader struct {
	kv.Reader
	remainingCount int
	cancel         func()
}

func (reader *cancelingReader) NewIterator(lower, upper []byte) (kv.Iterator, error) {
	if reader.remainingCount--; reader.remainingCount == 0 {
		reader.cancel()
	}
	return reader.Reader.NewIterator(lower, upper)
}

func TestPassCanceledBetweenRangesSendsNothing(t *testing.T) {
	f := newFixture(t)
	f.setSetting("gc.memory_budget", "1KiB")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// The count and the first range complete.
	f.config.Groups = wrappedGroups{f.groups, &cancelingReader{remainingCount: 3, cancel: cancel}}
	if pass, err := f.BuildFilters(ctx, &gcpb.BuildFiltersRequest{}); !errors.Is(err, context.Canceled) {
		t.Fatalf("the pass returned %v and %v, expected %v", pass, err, context.Canceled)
	}
	f.requireFilterCount(1, nil, 0)
}

// wrappedGroups routes the reads of every snapshot through reader.
type wrappedGroups struct {
	replication.Groups
	reader *cancelingReader
}

type wrappedGroup struct {
	replication.Group
	reader *cancelingReader
}

type wrappedSnapshot struct {
	replication.Snapshot
	reader *cancelingReader
}

func (groups wrappedGroups) GetGroup(id ids.GroupID) replication.Group {
	return wrappedGroup{groups.Groups.GetGroup(id), groups.reader}
}

func (group wrappedGroup) OpenSnapshot(ctx context.Context) (replication.Snapshot, error) {
	snapshot, err := group.Group.OpenSnapshot(ctx)
	group.reader.Reader = snapshot
	return wrappedSnapshot{snapshot, group.reader}, err
}

func (snapshot wrappedSnapshot) NewIterator(lower, upper []byte) (kv.Iterator, error) {
	return snapshot.reader.NewIterator(lower, upper)
}

func (f *fixture) setSetting(name, value string) {
	f.proposeOperatorCommand(&controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_SetSettings{
		SetSettings: &controlpb.SetSettings{Overrides: map[string]string{name: value}},
	}})
}

func TestFetchIsRefusedWhileAnEarlierChallengeIsIssued(t *testing.T) {
	f := newFixture(t)
	f.config.WaitForOpenRounds = func(context.Context) func(ids.NodeAlias) bool {
		return func(alias ids.NodeAlias) bool { return alias == 1 }
	}
	f.requireNoError(f.RunCycle(t.Context(), nil))
	if filters, err := f.fetchFilters(1, nil); len(filters) > 0 || !errors.Is(err, rpcerror.ErrUnavailable) {
		t.Errorf("node 1 received %d filters and %v, expected none and %v", len(filters), err, rpcerror.ErrUnavailable)
	}
	f.requireFilterCount(2, nil, 2)
}

func TestFiltersAreWithheld(t *testing.T) {
	f := newFixture(t)
	f.requireNoError(f.RunCycle(t.Context(), nil))
	f.config.AllowsCollection = func(alias ids.NodeAlias) bool { return alias != 1 }
	f.requireFilterCount(1, nil, 0)
	f.requireFilterCount(2, nil, 2)

	damaged := f.spools[0].Load()
	f.requireNoError(damaged.file.WriteAt(make([]byte, damaged.filters[3].size), damaged.filters[3].offset))
	f.requireFilterCount(3, nil, 1)

	f.setSetting("gc.paused", "true")
	f.requireFilterCount(4, nil, 0)
	if _, err := f.RunCycle(t.Context(), nil); !errors.Is(err, ErrPaused) {
		t.Errorf("RunCycle returned %v, expected %v", err, ErrPaused)
	}
}

func (f *fixture) proposeIncarnationCommand(command *restorepb.Command) {
	f.requireNoError(control.Propose(f.t.Context(), f.getControlGroup(), control.TagIncarnation, command))
}

// Such a filter lacks the adopted pieces, and would purge those that are in the trash.
func TestFilterFromBeforeAnAdoptionIsNeverSent(t *testing.T) {
	const incarnation = 1000
	f := newFixture(t)
	f.requireNoError(f.RunCycle(t.Context(), nil))
	f.proposeIncarnationCommand(&restorepb.Command{Operation: &restorepb.Command_StartIncarnation{
		StartIncarnation: &restorepb.Incarnation{Number: incarnation},
	}})
	recordListedNode := func(alias uint32) {
		f.proposeIncarnationCommand(&restorepb.Command{Operation: &restorepb.Command_RecordListedNodes{
			RecordListedNodes: &restorepb.RecordListedNodes{Incarnation: incarnation, Aliases: []uint32{alias}},
		}})
	}
	recordListedNode(1)
	f.setSetting("gc.paused", "false")
	f.requireFilterCount(1, nil, 0)

	f.requireNoError(f.RunCycle(t.Context(), nil))
	recordListedNode(2)
	f.requireFilterCount(1, nil, 2)
	f.requireFilterCount(2, nil, 0)

	// During a pause, reconciliation also adopts the pieces of listed nodes.
	f.setSetting("gc.paused", "true")
	f.dropOutdatedSpools()
	f.setSetting("gc.paused", "false")
	f.requireFilterCount(1, nil, 0)

	f.requireNoError(f.RunCycle(t.Context(), nil))
	f.requireFilterCount(2, nil, 2)
}

// Its pieces are adopted once it is reinstated.
func TestDisqualifiedNodeGetsNoFilterBeforeItsReconciliation(t *testing.T) {
	const incarnation = 1000
	f := newFixture(t)
	f.proposeIncarnationCommand(&restorepb.Command{Operation: &restorepb.Command_StartIncarnation{
		StartIncarnation: &restorepb.Incarnation{Number: incarnation},
	}})
	f.proposeIncarnationCommand(&restorepb.Command{Operation: &restorepb.Command_RecordListedNodes{
		RecordListedNodes: &restorepb.RecordListedNodes{Incarnation: incarnation, Aliases: []uint32{1}},
	}})
	for _, alias := range []uint32{1, 2} {
		f.requireNoError(control.Propose(t.Context(), f.getControlGroup(), control.TagAudit, wrapperspb.UInt32(alias)))
	}
	f.setSetting("gc.paused", "false")
	f.requireNoError(f.RunCycle(t.Context(), nil))
	f.requireFilterCount(1, nil, 2)
	f.requireFilterCount(2, nil, 0)
}

func TestScheduleKeepsToTheCPUBudget(t *testing.T) {
	for _, test := range []struct {
		pass     *gcpb.Pass
		expected time.Duration
	}{
		{&gcpb.Pass{DurationNanos: int64(time.Minute)}, 24 * time.Hour},
		{&gcpb.Pass{DurationNanos: int64(2 * time.Hour)}, 40 * time.Hour},
		{&gcpb.Pass{Error: "failed"}, failureRetryInterval},
	} {
		actual := getNextCycleTime(&gcpb.Cycle{Passes: []*gcpb.Pass{test.pass}}, settings.Values{}, 3).Sub(0)
		if actual != test.expected {
			t.Errorf("the cycle after %v is due in %s, expected %s", test.pass, actual, test.expected)
		}
	}
}

func TestEachCoordinatorHasItsOwnCPUBudget(t *testing.T) {
	// A shard of 8 million segments takes about a minute.
	passes := slices.Repeat([]*gcpb.Pass{{DurationNanos: int64(time.Minute), FilterCount: 50_000}}, 128)
	if actual := getNextCycleTime(&gcpb.Cycle{Passes: passes}, settings.Values{}, 32).Sub(0); actual != 24*time.Hour {
		t.Errorf("the next cycle is due in %s, expected 24h", actual)
	}
}

// interceptedBuilders gives each shard its own leader, and calls intercept in place of each pass.
type interceptedBuilders struct {
	intercept func(context.Context, *gcpb.BuildFiltersRequest) (*gcpb.Pass, error)
}

func (interceptedBuilders) ListLeaders(context.Context) ([]string, error) {
	return []string{"a", "b", "c"}, nil
}

func (builders interceptedBuilders) BuildFilters(ctx context.Context, request *gcpb.BuildFiltersRequest) (*gcpb.Pass, error) {
	return builders.intercept(ctx, request)
}

func TestInterruptedCycleResumesWithThePassesThatItLacks(t *testing.T) {
	f := newFixture(t)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	// Shard 1 completes while shard 0 is in progress, so the passes of two leaders overlap.
	f.config.Builders = interceptedBuilders{func(ctx context.Context, request *gcpb.BuildFiltersRequest) (*gcpb.Pass, error) {
		if request.Shard == 0 {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		defer interrupt()
		return f.BuildFilters(ctx, request)
	}}
	f.runCycleIfDue(ctx)
	completed := f.spools[1].Load()
	if completed == nil || f.config.State.GetFilterGeneration(1) != 0 {
		t.Fatal("the interrupted cycle was announced, or has not completed shard 1")
	}
	f.config.Builders = f
	f.runCycleIfDue(t.Context())
	if f.spools[1].Load() != completed {
		t.Error("the resumed cycle has repeated the pass of shard 1")
	}
	f.requireFilterCount(1, nil, 2)
	f.groups.AdvanceTime(48 * time.Hour)
	f.runCycleIfDue(t.Context())
	if f.spools[1].Load() == completed {
		t.Error("the next cycle has kept the filters of shard 1")
	}
}

// passiveGroups is a coordinator whose replicas have not recovered.
type passiveGroups struct{ replication.Groups }

type passiveGroup struct{ replication.Group }

func (groups passiveGroups) GetGroup(id ids.GroupID) replication.Group {
	return passiveGroup{groups.Groups.GetGroup(id)}
}

func (passiveGroup) CheckCurrent() error { return &replication.NotLeaderError{} }

func TestPassiveCoordinatorNeitherSendsFiltersNorDeniesNodes(t *testing.T) {
	f := newFixture(t)
	f.requireNoError(f.BuildFilters(t.Context(), &gcpb.BuildFiltersRequest{}))
	f.config.Groups = passiveGroups{f.groups}
	for _, alias := range []byte{1, testNodeCount + 1} {
		filters, err := f.fetchFilters(alias, nil)
		if _, isRetried := errors.AsType[*replication.NotLeaderError](err); !isRetried || len(filters) > 0 {
			t.Errorf("node %d received %d filters and %v, expected none and a NotLeaderError", alias, len(filters), err)
		}
	}
}

func TestLaggingCoordinatorCatchesUpBeforeItDeniesANode(t *testing.T) {
	f := newFixture(t)
	id := ids.NodeID{testNodeCount + 1}
	f.config.SynchronizeControl = func(context.Context) error {
		f.proposeCommand(&controlpb.Command{Operation: &controlpb.Command_JoinNode{JoinNode: &controlpb.JoinNode{
			NodeId:      id[:],
			TokenDigest: control.DigestJoinSecret(nil),
			Address:     "127.0.0.1:9999",
			ObservedIp:  "127.0.0.1",
		}}})
		return nil
	}
	f.requireFilterCount(id[0], nil, 0)
}
