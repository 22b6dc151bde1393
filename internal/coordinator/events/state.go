// Package events tells node owners about the facts of their nodes: in the node's status,
// and through a replicated queue that the control leader delivers to the operator's webhook.
package events

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/coordinator/audit/auditstate"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/eventpb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

// maxPendingCount is five events for each of 20,000 nodes. Beyond it the oldest are dropped.
const maxPendingCount = 100_000

var (
	outboxKey   = []byte{byte(control.TagEvents), '#'}
	eventPrefix = []byte{byte(control.TagEvents), 'e'}
)

func encodeSequence(sequence uint64) []byte { return binary.BigEndian.AppendUint64(nil, sequence) }

func makeEventKey(sequence uint64) []byte {
	return slices.Concat(eventPrefix, encodeSequence(sequence))
}

// State is the control module of the queue. An event is stored by the entry that causes it, so
// no failover loses one.
type State struct {
	control *control.State
	audits  *auditstate.State
	outbox  atomic.Pointer[pb.Outbox]
}

// Register adds the module to core. It follows audits, whose verdicts it reads.
func Register(core *control.State, audits *auditstate.State) *State {
	state := &State{control: core, audits: audits}
	control.AddModule(core, control.TagEvents, state)
	return state
}

// Load implements control.Module.
func (state *State) Load(store kv.Reader) error {
	outbox := &pb.Outbox{}
	encoded, _, err := store.Get(outboxKey)
	if err == nil {
		err = proto.Unmarshal(encoded, outbox)
	}
	state.outbox.Store(outbox)
	return err
}

// Apply implements control.Module.
func (state *State) Apply(change *control.Change, command *pb.Command) (any, error) {
	outbox := proto.CloneOf(state.outbox.Load())
	switch operation := command.Operation.(type) {
	case *pb.Command_SetWebhook:
		outbox.Webhook = operation.SetWebhook
		outbox.Webhook.SecretsGeneration = uint32(change.GetSecretsGeneration())
		if outbox.Webhook.GetUrl() == "" {
			removeEvents(change.Store, outbox, outbox.NextSequence)
		}
	case *pb.Command_AcknowledgeBefore:
		removeEvents(change.Store, outbox, min(operation.AcknowledgeBefore, outbox.NextSequence))
	default:
		return fmt.Errorf("event command has no operation: %w", rpcerror.ErrInvalidArgument), nil
	}
	return nil, state.putOutbox(change.Store, outbox)
}

// RemoveWebhook removes the webhook and its queue from store, which no State has loaded yet.
func RemoveWebhook(store kv.Transaction) error {
	var state State
	if err := state.Load(store); err != nil {
		return err
	}
	outbox := state.outbox.Load()
	outbox.Webhook = nil
	removeEvents(store, outbox, outbox.NextSequence)
	return state.putOutbox(store, outbox)
}

// ObserveFacts implements control.FactObserver.
func (state *State) ObserveFacts(change *control.Change, alias ids.NodeAlias, before, after fleet.Facts) error {
	if state.outbox.Load().GetWebhook().GetUrl() == "" {
		return nil
	}
	for _, notice := range listNewNotices(before, after) {
		event := &pb.Event{
			Time:   int64(change.Time),
			Alias:  uint32(alias),
			Notice: notice.Name,
			Reason: state.getReason(alias, notice, change.GetSettings()),
		}
		if err := state.appendEvent(change.Store, event); err != nil {
			return err
		}
	}
	return nil
}

func listNewNotices(before, after fleet.Facts) []fleet.Notice {
	notices := slices.DeleteFunc(after.ListNotices(), func(notice fleet.Notice) bool {
		return before.HasAny(notice.Fact)
	})
	const outageFacts = fleet.Offline | fleet.Unreachable
	if before.HasAny(outageFacts) && !after.HasAny(outageFacts) && !after.IsFinal() {
		notices = append(notices, fleet.OnlineNotice)
	}
	return notices
}

// getReason returns the cause of notice for the node alias, or "" if the notice says it all.
func (state *State) getReason(alias ids.NodeAlias, notice fleet.Notice, values settings.Values) string {
	switch {
	case notice.Fact.HasAny(fleet.Suspended | fleet.Disqualified):
		return state.audits.GetReputation(alias).StatusReason
	case notice.Fact.HasAny(fleet.Outdated):
		return fmt.Sprintf("its version is %s, and the network requires %s",
			cmp.Or(state.control.GetNode(alias).GetProfile().GetVersion(), "unknown"),
			settings.NodeMinimumVersion.Get(values))
	default:
		return ""
	}
}

// FillNodeStatus sets the notices of status, whose facts are those of the node alias.
func (state *State) FillNodeStatus(alias ids.NodeAlias, status *nodepb.GetStatusResponse) {
	view, _ := state.control.GetView()
	for _, notice := range fleet.Facts(status.Facts).ListNotices() {
		status.Notices = append(status.Notices, &nodepb.Notice{
			Name:    notice.Name,
			Reason:  state.getReason(alias, notice, view.Settings),
			Meaning: notice.Meaning,
			Action:  notice.Action,
		})
	}
}

// CountPendingEvents returns the length of the local replica's queue.
func (state *State) CountPendingEvents() uint64 {
	outbox := state.outbox.Load()
	return outbox.GetNextSequence() - outbox.GetFirstSequence()
}

func (state *State) appendEvent(store kv.Transaction, event *pb.Event) error {
	outbox := proto.CloneOf(state.outbox.Load())
	if state.CountPendingEvents() == maxPendingCount {
		removeEvents(store, outbox, outbox.FirstSequence+1)
		outbox.DroppedCount++
	}
	event.Sequence = outbox.NextSequence
	outbox.NextSequence++
	return errors.Join(putRecord(store, makeEventKey(event.Sequence), event), state.putOutbox(store, outbox))
}

func removeEvents(store kv.Transaction, outbox *pb.Outbox, endSequence uint64) {
	for ; outbox.FirstSequence < endSequence; outbox.FirstSequence++ {
		store.Delete(makeEventKey(outbox.FirstSequence))
	}
}

func (state *State) putOutbox(store kv.Transaction, outbox *pb.Outbox) error {
	state.outbox.Store(outbox)
	return putRecord(store, outboxKey, outbox)
}

func putRecord(store kv.Transaction, key []byte, record proto.Message) error {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(record)
	if err == nil {
		store.Set(key, encoded)
	}
	return err
}
