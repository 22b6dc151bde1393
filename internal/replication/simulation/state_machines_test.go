package simulation

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/nimbara/nimbara/internal/coordinator/audit/auditstate"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/auditpb"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const (
	shardNodeCount   = 120
	controlNodeCount = 4
)

// productionWorkload runs the coordinator's state machines. It fills their command
// messages by reflection from small sets of values, so that commands often refer to
// each other and new operations are covered without a change here.
type productionWorkload struct {
	random *rand.Rand
	now    clustertime.Time
	// recentIDs holds, per operation name, the mutation IDs that were generated.
	recentIDs map[protoreflect.Name][][]byte
	idCount   uint64
	// coverage counts the commands that changed a store, by operation.
	coverage Report
}

// countingMachine records which operations took effect.
type countingMachine struct {
	replication.StateMachine
	group    ids.GroupID
	coverage Report
}

func (m countingMachine) Apply(transaction kv.Transaction, entry replication.Entry) (any, error) {
	entry.FeatureVersion = feature.Latest // Some simulated groups stay at feature.Minimum.
	result, err := m.StateMachine.Apply(transaction, entry)
	var command proto.Message = &shardpb.Command{}
	encoded := entry.Command
	if m.group == ids.ControlGroup {
		command, encoded = &controlpb.Command{}, encoded[1:]
		if control.Tag(entry.Command[0]) == control.TagAudit {
			command = &auditpb.Command{}
		}
	}
	shardResult, _ := result.(*shardpb.Result)
	_, isRejected := result.(error)
	if !isRejected && shardResult.GetRejection() == 0 && proto.Unmarshal(encoded, command) == nil {
		m.coverage["accepted_"+string(getOperationName(command.ProtoReflect()))]++
	}
	return result, err
}

// getOperationName returns the innermost selected field of nested oneofs.
func getOperationName(message protoreflect.Message) (name protoreflect.Name) {
	for oneofs := message.Descriptor().Oneofs(); oneofs.Len() > 0 && !oneofs.Get(0).IsSynthetic(); oneofs = message.Descriptor().Oneofs() {
		field := message.WhichOneof(oneofs.Get(0))
		name, message = field.Name(), message.Get(field).Message()
	}
	return name
}

func (w *productionWorkload) NewStateMachine(group ids.GroupID) replication.StateMachine {
	if group != ids.ControlGroup {
		return countingMachine{metadata.NewStateMachine(metadata.StateMachineConfig{}), group, w.coverage}
	}
	state := control.NewState()
	auditstate.Register(state)
	return countingMachine{state, group, w.coverage}
}

func (w *productionWorkload) GenerateCommand(
	random *rand.Rand, group ids.GroupID, store kv.Reader, now clustertime.Time,
) []byte {
	w.random, w.now = random, now
	if group != ids.ControlGroup {
		return w.generateShardCommand(store)
	}
	tag, command := control.TagCore, proto.Message(&controlpb.Command{})
	switch random.IntN(4) {
	case 0:
		tag, command = control.TagAudit, &auditpb.Command{}
		w.fillMessage(command.ProtoReflect())
	case 1:
		operator := &controlpb.OperatorCommand{}
		w.fillMessage(operator.ProtoReflect())
		command = &controlpb.Command{Operation: &controlpb.Command_Operator{Operator: operator}}
	default:
		w.fillMessage(command.ProtoReflect())
	}
	return mustSucceed(control.EncodeCommand(tag, command))
}

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (w *productionWorkload) generateShardCommand(store kv.Reader) []byte {
	command := &shardpb.Command{}
	epoch := mustSucceed(metadata.ReadFleetEpoch(store))
	switch choice := w.random.IntN(20); {
	case epoch == 0 || choice == 0:
		command.Command = &shardpb.Command_FleetDelta{FleetDelta: w.generateFleetDelta(epoch)}
	case choice < 3:
		return w.generateSlotChanges(store)
	case choice < 6:
		w.fillMessage(command.ProtoReflect())
	default:
		mutation := &shardpb.Mutation{}
		w.fillMessage(mutation.ProtoReflect())
		name := getOperationName(mutation.ProtoReflect())
		w.recentIDs[name] = append(w.recentIDs[name], mutation.Id)
		command.Command = &shardpb.Command_Mutation{Mutation: mutation}
	}
	return mustSucceed(proto.MarshalOptions{Deterministic: true}.Marshal(command))
}

func (w *productionWorkload) generateFleetDelta(epoch fleet.Epoch) *shardpb.FleetDelta {
	delta := &shardpb.FleetDelta{SinceEpoch: uint64(epoch), Fleet: &shardpb.FleetRow{
		Epoch: uint64(epoch) + 1, RegionCap: choose[uint32](w.random, 9, 17), DistinctSubnets: w.random.IntN(2) == 0,
	}}
	for alias := uint32(1); alias <= shardNodeCount; alias++ {
		if epoch == 0 || w.random.IntN(4) == 0 {
			delta.Aliases = append(delta.Aliases, alias)
			delta.Regions = append(delta.Regions, alias%7+1)
			delta.Subnets = append(delta.Subnets, uint64(alias%100+1))
			delta.Facts = append(delta.Facts, uint32(choose(w.random, 0, 0, 0, 0, 0, fleet.Offline)))
		}
	}
	return delta
}

// capturingGroup obtains the encoding of a command from the function that proposes it.
type capturingGroup struct {
	replication.Group
	command []byte
}

func (g *capturingGroup) Propose(_ context.Context, command []byte) (any, error) {
	g.command = command
	return nil, errors.ErrUnsupported
}

func (w *productionWorkload) generateSlotChanges(store kv.Reader) []byte {
	batch := metadata.ChangeBatch{IsRepair: true}
	if segment, _ := metadata.ReadSegment(store, ids.SegmentID(w.chooseRecentID("commit_object"))); segment != nil {
		chooseSlot := func() metadata.SlotRef {
			return metadata.NewSlotRef(segment, ids.PieceNumber(w.random.IntN(ids.TotalPieces)))
		}
		change := metadata.SegmentChange{
			Segment:  segment.ID,
			Deadline: w.now.Add(time.Second),
			MarkLost: []metadata.SlotRef{chooseSlot()},
		}
		for range 8 {
			change.Replacements = append(
				change.Replacements,
				metadata.Replacement{
					SlotRef:   chooseSlot(),
					NewHolder: ids.NodeAlias(1 + w.random.IntN(shardNodeCount)),
				},
			)
		}
		batch.Segments = append(batch.Segments, change)
	}
	group := &capturingGroup{}
	_, _ = metadata.ChangeSegments(context.Background(), group, batch) // It returns the error of capturingGroup.
	return group.command
}

func (w *productionWorkload) chooseRecentID(operation protoreflect.Name) []byte {
	recent := w.recentIDs[operation]
	if len(recent) == 0 {
		return make([]byte, len(ids.SegmentID{}))
	}
	return choose(w.random, recent[max(0, len(recent)-3):]...)
}

func (w *productionWorkload) fillMessage(message protoreflect.Message) {
	fields, listLength := message.Descriptor().Fields(), 1+w.random.IntN(2)
	chosen := map[protoreflect.OneofDescriptor]protoreflect.FieldDescriptor{}
	for index := range fields.Len() {
		field := fields.Get(index)
		if oneof := field.ContainingOneof(); oneof != nil && chosen[oneof] == nil {
			chosen[oneof] = oneof.Fields().Get(w.random.IntN(oneof.Fields().Len()))
		}
		switch name := field.Name(); {
		case field.ContainingOneof() != nil && chosen[field.ContainingOneof()] != field:
		case name == "conditions" || name == "source" || name == "request_id" || field.HasOptionalKeyword():
			if w.random.IntN(8) == 0 {
				message.Set(field, w.generateValue(field, message.NewField(field)))
			}
		case name == "stream_id" && message.Descriptor().Name() == "NewContent":
		case field.IsMap() && name != "overrides":
			entries := message.Mutable(field).Map()
			key := w.generateValue(field.MapKey(), field.MapKey().Default())
			entries.Set(key.MapKey(), w.generateValue(field.MapValue(), entries.NewValue()))
		case field.IsMap():
			message.Mutable(field).Map().Set(
				protoreflect.ValueOfString("repair.threshold").MapKey(),
				protoreflect.ValueOfString(choose(w.random, "50", "55")),
			)
		case field.IsList():
			list := message.Mutable(field).List()
			for range listLength {
				list.Append(w.generateValue(field, list.NewElement()))
			}
		default:
			message.Set(field, w.generateValue(field, message.NewField(field)))
		}
	}
}

func (w *productionWorkload) generateValue(
	field protoreflect.FieldDescriptor, empty protoreflect.Value,
) protoreflect.Value {
	small := choose(w.random, 0, 1, 1, 1, 2, 3)
	switch field.Kind() {
	case protoreflect.MessageKind:
		w.fillMessage(empty.Message())
		return empty
	case protoreflect.BytesKind:
		return protoreflect.ValueOfBytes(w.generateBytes(field.Name()))
	case protoreflect.StringKind:
		return protoreflect.ValueOfString(w.generateString(field.Name()))
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(small == 0)
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(field.Enum().Values().Get(w.random.IntN(field.Enum().Values().Len())).Number())
	case protoreflect.Uint32Kind:
		return protoreflect.ValueOfUint32(uint32(small))
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return protoreflect.ValueOfUint64(uint64(small))
	case protoreflect.Int64Kind:
		duration := choose(w.random, time.Second, 10*time.Second, time.Hour)
		if field.Name() == "deadline" || field.Name() == "apply_deadline" {
			return protoreflect.ValueOfInt64(int64(w.now.Add(duration)))
		}
		return protoreflect.ValueOfInt64(int64(duration))
	default:
		return empty
	}
}

func (w *productionWorkload) generateString(name protoreflect.Name) string {
	number := 1 + w.random.IntN(2)
	switch name {
	case "digest", "token_digest":
		return control.DigestJoinSecret([]byte{byte(number)})
	case "observed_ip":
		return fmt.Sprintf("192.0.2.%d", number)
	case "address":
		return fmt.Sprintf("192.0.2.%d:7000", number)
	case "cidr":
		return fmt.Sprintf("192.0.2.%d/32", number)
	default:
		return fmt.Sprintf("name-%d", number)
	}
}

func (w *productionWorkload) generateBytes(name protoreflect.Name) []byte {
	switch name {
	case "id":
		w.idCount++
		return binary.BigEndian.AppendUint64(make([]byte, 8), w.idCount)
	case "upload_id":
		return w.chooseRecentID("create_upload")
	case "stream_id", "segment_id":
		return w.chooseRecentID("commit_object")
	case "record":
		segment := record.Segment{ShareSize: 64, PlaintextSize: 1, PieceSize: 64, Account: 1, Bucket: 1}
		for number, index := range w.random.Perm(shardNodeCount)[:choose(w.random, 45, 70)] {
			segment.Slots[number].Alias = ids.NodeAlias(index + 1)
		}
		return mustSucceed(segment.Encode())
	default:
		return append(make([]byte, len(ids.NodeID{})-1), byte(w.random.IntN(controlNodeCount)))
	}
}

func TestProductionStateMachinesAgreeUnderFaults(t *testing.T) {
	total := runSeeds(t, 10, func(config Config) (Report, error) {
		workload := &productionWorkload{recentIDs: map[protoreflect.Name][][]byte{}, coverage: Report{}}
		config.Workload = workload
		report, err := Run(config)
		for name, count := range workload.coverage {
			report[name] = count
		}
		return report, err
	})
	expectCoverage(
		t,
		total,
		"snapshots_installed",
		"accepted_commit_object",
		"accepted_delete_objects",
		"accepted_commit_part",
		"accepted_change_segments",
		"accepted_sweep",
		"accepted_join_node",
		"accepted_create_bucket",
		"accepted_update_liveness",
		"accepted_issue_round",
	)
}

func (*capturingGroup) GetFeatureVersion() uint32 { return feature.Latest }
