package control

import (
	"cmp"
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// Tag is the first byte of a module's commands and of all its store keys. The
// values are part of the stored format.
type Tag byte

// The tags of the modules.
const (
	TagCore        Tag = 'c'
	TagAudit       Tag = 'a'
	TagAccounting  Tag = 'p'
	TagIncarnation Tag = 'i'
	TagGC          Tag = 'g'
	TagEvents      Tag = 'e'
	TagSecurity    Tag = 's'
	TagRepair      Tag = 'r'
)

// Module is a deterministic part of the control state machine. Load and Apply are
// never called concurrently, and no lock is held during them; a module guards the
// memory that it shares with request handlers itself.
type Module[Command proto.Message] interface {
	// Load replaces the module's memory with the keys under its tag. The core
	// state has been loaded before.
	Load(store kv.Reader) error
	// Apply executes a command that change.FeatureVersion supports. It rejects it by
	// returning an error as result, before changing anything. A non-nil err means
	// a corrupt store and stops the process.
	Apply(change *Change, command Command) (result any, err error)
}

// FactObserver is an optional interface of a Module. ObserveFacts is called at the
// end of an entry for each node that joined or whose facts changed, in alias order.
// before is 0 for a node that joined. It must not change facts.
type FactObserver interface {
	ObserveFacts(change *Change, alias ids.NodeAlias, before, after fleet.Facts) error
}

// LossObserver is an optional interface of a Module. ObserveLoss is called after a
// restore or a recovery override has discarded committed entries.
type LossObserver interface {
	ObserveLoss(change *Change) error
}

// ExitSampler is an optional interface of the Module with TagAudit. If NeedsExitSample returns true, the
// exit of alias starts with fleet.AwaitsSample, which that module clears.
type ExitSampler interface {
	NeedsExitSample(change *Change, alias ids.NodeAlias) bool
}

// SettingsValidator is an optional interface of a Module. An error of ValidateSettings
// rejects the command that would lead to values.
type SettingsValidator interface {
	ValidateSettings(values settings.Values) error
}

// AddModule registers module. It must be called before Load, in the same order on
// every coordinator.
func AddModule[Command proto.Message](state *State, tag Tag, module Module[Command]) {
	if state.findModule(tag) != nil {
		panic(fmt.Sprintf("control module tag %q is registered twice", tag))
	}
	var nilCommand Command
	commandType := nilCommand.ProtoReflect().Type()
	apply := func(change *Change, encoded []byte) (any, error) {
		command, _ := commandType.New().Interface().(Command)
		if err := feature.DecodeCommand(encoded, command, change.FeatureVersion); err != nil {
			return nil, err
		}
		return module.Apply(change, command)
	}
	state.modules = append(state.modules, &taggedModule{tag: tag, module: module, apply: apply})
}

type taggedModule struct {
	tag    Tag
	module interface{ Load(store kv.Reader) error }
	// apply decodes a command, given without its tag, and passes it to the module.
	apply func(change *Change, encoded []byte) (result any, err error)
}

func (state *State) findModule(tag Tag) *taggedModule {
	for _, registered := range state.modules {
		if registered.tag == tag {
			return registered
		}
	}
	return nil
}

// EncodeCommand returns the log entry that passes command to the module tag.
func EncodeCommand(tag Tag, command proto.Message) ([]byte, error) {
	entry, err := deterministicEncoding.MarshalAppend([]byte{byte(tag)}, command)
	if err != nil {
		return nil, fmt.Errorf("encode control command %T: %w", command, err)
	}
	return entry, nil
}

// Propose replicates command in the control group and returns the result of the
// module tag. A result that is an error is returned as the error. A command that the
// group's feature version lacks is refused with feature.ErrUnsupported.
func Propose(ctx context.Context, group replication.Group, tag Tag, command proto.Message) (any, error) {
	if err := feature.CheckCommand(command, group.GetFeatureVersion()); err != nil {
		return nil, cmp.Or(group.CheckLeader(), err) // The feature version of a follower may lag.
	}
	entry, err := EncodeCommand(tag, command)
	if err != nil {
		return nil, err
	}
	result, err := group.Propose(ctx, entry)
	if rejection, isRejected := result.(error); isRejected && err == nil {
		return nil, rejection
	}
	return result, err
}

// Change is the context of one log entry. All its changes to nodes and settings
// become visible together, as one fleet epoch, when the entry ends.
type Change struct {
	Store kv.Transaction
	// Time is the control time of the entry.
	Time clustertime.Time
	// Index is the log index of the entry.
	Index uint64
	// FeatureVersion is the group's feature version at the entry.
	FeatureVersion uint32
	// RetirementReason is the verdict of the nodes that the entry retires, if any.
	RetirementReason string
	// KeepsChallenges tells a LossObserver that every honest node still has the pieces of its pending challenges.
	KeepsChallenges bool

	state *State
	// settings has the defaults of FeatureVersion.
	settings settings.Values
	// factsBefore has an element for each node that the entry has changed.
	factsBefore     map[ids.NodeAlias]fleet.Facts
	settingsChanged bool
}

// GetSettings returns the settings as of this entry.
func (change *Change) GetSettings() settings.Values { return change.settings }

// GetNode returns the record of alias with this entry's changes, or nil. The
// caller must not modify it.
func (change *Change) GetNode(alias ids.NodeAlias) *controlpb.NodeRecord {
	return change.state.GetNode(alias)
}

// GetFacts returns the facts of alias with this entry's changes.
func (change *Change) GetFacts(alias ids.NodeAlias) (facts fleet.Facts, found bool) {
	node := change.GetNode(alias)
	return fleet.Facts(node.GetFacts()), node != nil
}

// UpdateFacts clears the facts in remove, then sets those in add, and reports
// whether the node changed. It ignores an unknown alias, never clears Exiting or a
// final fact, and never adds a second final fact.
func (change *Change) UpdateFacts(alias ids.NodeAlias, add, remove fleet.Facts) bool {
	const finalFacts = fleet.Disqualified | fleet.Exited
	before, found := change.GetFacts(alias)
	if before.IsFinal() {
		add &^= finalFacts
	}
	after := before&^(remove&^(fleet.Exiting|finalFacts)) | add
	if !found || after == before {
		return false
	}
	node := proto.CloneOf(change.GetNode(alias))
	node.Facts = uint32(after)
	added := after &^ before
	if added.HasAny(fleet.Offline) {
		node.OfflineSince = int64(change.Time)
	}
	if added.HasAny(fleet.Exiting) {
		node.ExitEpoch = change.getNextEpoch()
		node.ExitRequestedAt = int64(change.Time)
		if change.needsExitSample(alias) {
			node.Facts |= uint32(fleet.AwaitsSample)
		}
	}
	change.putNode(node)
	return true
}

func (change *Change) needsExitSample(alias ids.NodeAlias) bool {
	registered := change.state.findModule(TagAudit)
	if registered == nil {
		return false
	}
	sampler, isSampler := registered.module.(ExitSampler)
	return isSampler && sampler.NeedsExitSample(change, alias)
}

// AccountUsage has the sizes that an account's quota is compared with.
type AccountUsage struct{ UsedBytes, TrashBytes, MetadataBytes int64 }

// SetAccountUsage ignores an unknown account.
func (change *Change) SetAccountUsage(id ids.AccountID, usage AccountUsage) {
	account := change.state.GetAccount(id)
	if account != nil && usage != (AccountUsage{account.UsedBytes, account.TrashBytes, account.MetadataBytes}) {
		account = proto.CloneOf(account)
		account.UsedBytes = usage.UsedBytes
		account.TrashBytes = usage.TrashBytes
		account.MetadataBytes = usage.MetadataBytes
		change.state.accounts.put(change.Store, account)
	}
}

func (change *Change) getNextEpoch() uint64 { return change.state.counters.Epoch + 1 }

func (change *Change) putNode(node *controlpb.NodeRecord) {
	alias := ids.NodeAlias(node.Alias)
	if _, isRecorded := change.factsBefore[alias]; !isRecorded {
		change.factsBefore[alias], _ = change.GetFacts(alias)
	}
	node.ChangedAt = change.getNextEpoch()
	node.AddressVersion = max(node.AddressVersion, getAddressVersionFloor(change.state.GetIncarnation()))
	change.state.subnets.replaceNode(change.state.nodes.get(node.Alias), node)
	change.state.nodes.put(change.Store, node)
}
