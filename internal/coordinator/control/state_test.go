package control

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	pb "github.com/nimbara/nimbara/proto/controlpb"
)

// factModule replaces the facts of alias 1, and records what it observes.
type factModule struct{ observed []fleet.Facts }

func (*factModule) Load(kv.Reader) error { return nil }
func (*factModule) Apply(change *Change, command *wrapperspb.UInt32Value) (any, error) {
	return change.UpdateFacts(1, fleet.Facts(command.Value), ^fleet.Facts(0)), nil
}

func (module *factModule) ObserveFacts(_ *Change, _ ids.NodeAlias, _, after fleet.Facts) error {
	module.observed = append(module.observed, after)
	return nil
}

type fixture struct {
	t      testing.TB
	state  *State
	group  *replicationtest.Group
	module factModule
}

var testDigest = DigestJoinSecret([]byte("secret"))

// newFixture has one reusable join token and nodeCount nodes in 10.0.ALIAS.0/24.
func newFixture(t testing.TB, nodeCount int) *fixture {
	f := &fixture{t: t, state: NewState()}
	AddModule(f.state, TagAudit, &f.module)
	f.group = replicationtest.NewGroup(ids.ControlGroup, f.state)
	f.expectResult(nil, &pb.CreateJoinToken{Digest: testDigest})
	for index := range nodeCount {
		f.expectResult(nil, newJoin(index+1, testDigest))
	}
	return f
}

func newJoin(number int, digest string) *pb.JoinNode {
	id := ids.NodeID{byte(number), byte(number >> 8), byte(number >> 16)}
	return &pb.JoinNode{
		NodeId:      id[:],
		TokenDigest: digest,
		Address:     "node.test:1",
		ObservedIp:  fmt.Sprintf("10.%d.%d.1", number>>8&255, number&255),
	}
}

// wrapOperation returns the command whose oneof holds operation.
func wrapOperation(operation proto.Message) *pb.Command {
	setField := func(parent proto.Message) bool {
		fields := parent.ProtoReflect().Descriptor().Fields()
		for index := range fields.Len() {
			if field := fields.Get(index); field.Message() == operation.ProtoReflect().Descriptor() {
				parent.ProtoReflect().Set(field, protoreflect.ValueOfMessage(operation.ProtoReflect()))
				return true
			}
		}
		return false
	}
	if operator := (&pb.OperatorCommand{}); setField(operator) {
		operation = operator
	}
	command := &pb.Command{}
	setField(command)
	return command
}

func (f *fixture) expectResult(expected error, operation proto.Message) uint64 {
	f.t.Helper()
	return f.expectRequestResult(expected, "", operation)
}

func (f *fixture) expectRequestResult(expected error, requestID string, operation proto.Message) uint64 {
	f.t.Helper()
	command := wrapOperation(operation)
	command.RequestId = requestID
	value, err := ProposeCore(f.t.Context(), f.group, command)
	if !errors.Is(err, expected) {
		f.t.Fatalf("command %v returned %v, expected %v", command, err, expected)
	}
	return value
}

// replaceFacts changes alias 1 through factModule.
func (f *fixture) replaceFacts(facts fleet.Facts) {
	if _, err := Propose(f.t.Context(), f.group, TagAudit, wrapperspb.UInt32(uint32(facts))); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) getView() fleet.View {
	view, _ := f.state.GetView()
	return view
}

func (f *fixture) expectFacts(alias ids.NodeAlias, expected fleet.Facts) {
	f.t.Helper()
	if actual := f.getView().Nodes.GetFacts(alias) &^ fleet.Unvetted; actual != expected {
		f.t.Fatalf("facts of node %d are %#b, expected %#b", alias, actual, expected)
	}
}

func (f *fixture) reloadState() {
	f.state = NewState()
	AddModule(f.state, TagAudit, &f.module)
	f.group.Reload(f.state)
}

func newOverride(name, value string) *pb.SetSettings {
	return &pb.SetSettings{Overrides: map[string]string{name: value}}
}

func TestJoinIsIdempotentAndTokensAreLimited(t *testing.T) {
	f := newFixture(t, 0)
	single, expiring := DigestJoinSecret([]byte("single")), DigestJoinSecret([]byte("expiring"))
	f.expectResult(nil, &pb.CreateJoinToken{Digest: single, MaxUses: 1, Region: "north"})
	f.expectResult(nil, &pb.CreateJoinToken{Digest: expiring, Lifetime: int64(time.Hour)})
	for range 2 {
		if alias := f.expectResult(nil, newJoin(1, single)); alias != 1 {
			t.Fatalf("alias is %d, expected 1", alias)
		}
	}
	f.expectResult(rpcerror.ErrPermissionDenied, newJoin(2, single))
	f.expectResult(nil, newJoin(2, expiring))
	f.group.AdvanceTime(time.Hour)
	f.expectResult(rpcerror.ErrPermissionDenied, newJoin(3, expiring))
	f.reloadState()
	if alias := f.expectResult(nil, newJoin(3, testDigest)); alias != 3 {
		t.Fatalf("alias after a restart is %d, expected 3", alias)
	}
	f.expectResult(nil, &pb.RevokeJoinToken{Digest: testDigest})
	f.expectResult(rpcerror.ErrPermissionDenied, newJoin(4, testDigest))

	f.replaceFacts(fleet.Disqualified)
	f.expectResult(nil, newJoin(1, single))
	f.expectFacts(1, fleet.Disqualified)
}

func TestRegionComesFromTokenThenLongestPrefix(t *testing.T) {
	f := newFixture(t, 2)
	regional := DigestJoinSecret([]byte("regional"))
	f.expectResult(nil, &pb.CreateJoinToken{Digest: regional, Region: "token"})
	f.expectResult(nil, newJoin(3, regional))
	expectRegions := func(expected ...string) {
		t.Helper()
		var actual []string
		for node := range f.getView().Nodes.AllNodes() {
			actual = append(actual, f.state.GetRegionName(node.Region))
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("regions are %v, expected %v", actual, expected)
		}
	}
	expectRegions(DefaultRegion, DefaultRegion, "token")
	f.expectResult(nil, &pb.RegionRule{Cidr: "10.0.2.9/24", Region: "narrow"})
	f.expectResult(nil, &pb.RegionRule{Cidr: "10.0.0.0/8", Region: "wide"})
	expectRegions("wide", "narrow", "token")
	f.expectResult(
		nil, &pb.ChangeNodeAddress{Alias: 1, ExpectedVersion: 1, Address: "new.test:1", ObservedIp: "192.0.2.1"},
	)
	f.expectResult(
		controlerror.ErrConflict,
		&pb.ChangeNodeAddress{Alias: 1, ExpectedVersion: 1, Address: "stale.test:1", ObservedIp: "10.0.1.1"},
	)
	f.expectResult(nil, &pb.RegionRule{Cidr: "10.0.2.0/24"})
	expectRegions(DefaultRegion, "wide", "token")
	f.expectResult(rpcerror.ErrInvalidArgument, &pb.RegionRule{Cidr: "10.0.0.1", Region: "wide"})
}

func TestOutageDeadlinesAreCheckedAtApply(t *testing.T) {
	f := newFixture(t, 2)
	both, first := []uint32{1, 2}, []uint32{1}
	f.expectResult(nil, &pb.UpdateLiveness{Offline: both, BeyondGrace: both, Disqualified: both})
	f.expectFacts(1, fleet.Offline)
	f.group.AdvanceTime(30 * 24 * time.Hour)
	f.expectResult(nil, &pb.UpdateLiveness{Online: first})
	f.expectResult(nil, &pb.UpdateLiveness{Offline: both, BeyondGrace: both, Disqualified: both})
	f.expectFacts(1, fleet.Offline)
	f.expectFacts(2, fleet.Offline|fleet.OfflineBeyondGrace|fleet.Disqualified)

	f.expectResult(nil, newOverride("repair.offline_grace", "0s"))
	f.expectResult(nil, &pb.UpdateLiveness{Online: first})
	f.expectResult(nil, &pb.UpdateLiveness{Offline: first})
	f.expectFacts(1, fleet.Offline|fleet.OfflineBeyondGrace)
}

func TestExitConditionsAreCheckedAtApply(t *testing.T) {
	f := newFixture(t, 1)
	f.expectResult(controlerror.ErrExitBlocked, &pb.MarkExited{Alias: 1, MinScanEpoch: 100})
	f.expectResult(nil, &pb.RequestExit{Alias: 1})
	fence := uint64(f.getView().Nodes.GetEpoch())
	f.expectResult(controlerror.ErrExitBlocked, &pb.MarkExited{Alias: 1, MinScanEpoch: fence - 1})
	for _, blocker := range []fleet.Facts{fleet.Contained, fleet.Suspended} {
		f.replaceFacts(blocker)
		f.expectFacts(1, blocker|fleet.Exiting)
		f.expectResult(controlerror.ErrExitBlocked, &pb.MarkExited{Alias: 1, MinScanEpoch: fence})
	}
	f.replaceFacts(0)
	f.expectResult(nil, &pb.MarkExited{Alias: 1, MinScanEpoch: fence})
	f.expectResult(nil, &pb.MarkExited{Alias: 1, MinScanEpoch: fence})
	f.replaceFacts(fleet.Disqualified)
	expected := []fleet.Facts{
		fleet.Unvetted, fleet.Unvetted | fleet.Exiting, fleet.Contained | fleet.Exiting,
		fleet.Suspended | fleet.Exiting, fleet.Exiting, fleet.Exiting | fleet.Exited,
	}
	if !slices.Equal(f.module.observed, expected) {
		t.Fatalf("observed facts %b, expected %b", f.module.observed, expected)
	}
}

func TestDelayedRetryDoesNotUndoLaterCommand(t *testing.T) {
	f := newFixture(t, 0)
	f.expectRequestResult(nil, "first", newOverride("repair.paused", "true"))
	id := f.expectRequestResult(nil, "account", &pb.CreateAccount{Name: "acme"})
	f.expectRequestResult(nil, "second", newOverride("repair.paused", "false"))
	f.reloadState()
	f.expectRequestResult(nil, "first", newOverride("repair.paused", "true"))
	if settings.RepairPaused.Get(f.getView().Settings) {
		t.Fatal("the retry of an earlier request changed repair.paused")
	}
	if retried := f.expectRequestResult(nil, "account", &pb.CreateAccount{Name: "acme"}); retried != id {
		t.Fatalf("retry returned account %d, expected %d", retried, id)
	}
	f.group.AdvanceTime(RequestRetention + time.Second)
	f.expectRequestResult(controlerror.ErrAlreadyExists, "account", &pb.CreateAccount{Name: "acme"})
}

func TestOnlyValidSettingsAdvanceTheEpoch(t *testing.T) {
	f := newFixture(t, 1)
	before, changed := f.state.GetView()
	f.expectResult(
		rpcerror.ErrInvalidArgument,
		&pb.SetSettings{Overrides: map[string]string{"repair.paused": "true", "repair.threshold": "1"}},
	)
	if f.getView().Nodes != before.Nodes {
		t.Fatal("a rejected command changed the view")
	}
	f.expectResult(nil, newOverride("repair.threshold", "60"))
	<-changed
	after := f.getView()
	if after.Nodes.GetEpoch() != before.Nodes.GetEpoch()+1 || len(after.Settings.GetOverrides()) != 1 {
		t.Fatalf("view has epoch %d and overrides %v, expected one more epoch and one override",
			after.Nodes.GetEpoch(), after.Settings.GetOverrides())
	}
	f.reloadState()
	if !reflect.DeepEqual(f.getView(), after) {
		t.Fatalf("view after a restart is %+v, expected %+v", f.getView(), after)
	}
}

func TestBucketDeletionStepsAreFenced(t *testing.T) {
	f := newFixture(t, 0)
	create := &pb.CreateBucket{AccountId: f.expectResult(nil, &pb.CreateAccount{Name: "acme"}), Name: "photos"}
	id := f.expectResult(nil, create)
	expectStep := func(expected error, attempt uint64, step pb.DeletionStep) {
		t.Helper()
		f.expectResult(expected, &pb.AdvanceBucketDeletion{BucketId: id, ExpectedAttempt: attempt, Step: step})
	}
	expectStep(nil, 0, pb.DeletionStep_DELETION_STEP_BEGIN)
	expectStep(nil, 1, pb.DeletionStep_DELETION_STEP_ABORT)
	expectStep(controlerror.ErrConflict, 1, pb.DeletionStep_DELETION_STEP_COMMIT)
	expectStep(nil, 1, pb.DeletionStep_DELETION_STEP_RESTORE)
	expectStep(nil, 1, pb.DeletionStep_DELETION_STEP_BEGIN)
	expectStep(controlerror.ErrConflict, 1, pb.DeletionStep_DELETION_STEP_COMMIT)
	expectStep(nil, 2, pb.DeletionStep_DELETION_STEP_COMMIT)
	expectStep(controlerror.ErrConflict, 2, pb.DeletionStep_DELETION_STEP_ABORT)
	expectStep(nil, 2, pb.DeletionStep_DELETION_STEP_REMOVE)
	f.reloadState()
	if newID := f.expectResult(nil, create); newID <= id {
		t.Fatalf("recreated bucket has ID %d, expected above %d", newID, id)
	}
	for _, name := range []string{"ab", "Upper", "a..b", "-abc", "192.0.2.1", "a/b/c", "line\nbreak"} {
		f.expectResult(controlerror.ErrInvalidBucketName, &pb.CreateBucket{AccountId: create.AccountId, Name: name})
	}
}

// FuzzApply checks that no command stops the process, and that a restart reproduces
// the memory that the command left.
func FuzzApply(f *testing.F) {
	for _, operation := range []proto.Message{
		newJoin(2, testDigest), &pb.UpdateLiveness{Offline: []uint32{1, 9}}, &pb.RegionRule{Cidr: "10.0.0.0/8", Region: "wide"},
		&pb.CreateKey{Id: "key", AccountName: "acme"}, &pb.CreateBucket{AccountId: 1, Name: "photos"}, &pb.RequestExit{Alias: 1},
		&pb.RotateNodeKey{NodeId: newJoin(1, "").NodeId}, newOverride("repair.paused", "true"), &pb.OperatorCommand{},
	} {
		f.Add(encodeRecord(wrapOperation(operation)))
	}
	f.Fuzz(func(t *testing.T, command []byte) {
		decoded := &pb.Command{}
		if feature.DecodeCommand(command, decoded, feature.Latest) != nil || checkSettings(decoded, feature.Latest) != nil {
			return // No leader proposes it.
		}
		f := newFixture(t, 1)
		f.expectResult(nil, &pb.CreateAccount{Name: "acme"})
		store, before := f.group.CloneStore(), f.state
		command = append([]byte{byte(TagCore)}, command...)
		entry := replication.Entry{Time: f.group.GetTime(), FeatureVersion: feature.Latest, Command: command}
		if _, err := before.Apply(store, entry); err != nil {
			t.Fatal(err)
		}
		after := NewState()
		if err := after.Load(store); err != nil {
			t.Fatal(err)
		}
		if actual, expected := describeState(after), describeState(before); actual != expected {
			t.Fatalf("state after a restart is\n%s\nexpected\n%s", actual, expected)
		}
	})
}

func describeState(state *State) string {
	view, _ := state.GetView()
	return fmt.Sprint(
		view.Nodes.GetEpoch(),
		view.Nodes.ListChanges(0),
		view.Settings.GetOverrides(),
		state.GetAppliedIndex(),
		state.ListNodes(),
		state.ListRegions(),
		state.ListRegionRules(),
		state.ListJoinTokens(),
		state.ListAccounts(),
		state.ListKeys(1),
		state.ListBuckets(1),
	)
}

func BenchmarkApplyRegionLoss(b *testing.B) {
	f := newFixture(b, 20_000)
	var aliases []uint32
	for alias := range uint32(3000) {
		aliases = append(aliases, alias+1)
	}
	updates := []*pb.UpdateLiveness{{Offline: aliases}, {Online: aliases}}
	for index := 0; b.Loop(); index++ {
		f.expectResult(nil, updates[index%2])
	}
}
