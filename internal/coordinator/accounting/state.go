package accounting

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/ledgerpb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

// A store key is the module's tag, one of these, and big-endian uint64 values.
const (
	// keyPeriod is followed by the period number.
	keyPeriod = 'p'
	// keyMeter is followed by the node alias.
	keyMeter = 'm'
	// keyEntry is followed by the period number, the party kind and the party's ID.
	keyEntry = 'e'
	// keyTraffic is followed by the party kind and the page index.
	keyTraffic = 't'
	// keyReporter is followed by the incarnation of a gateway or a worker.
	keyReporter = 'r'
	// keyAdjustment is followed by the text of the adjustment's ID.
	keyAdjustment = 'a'
)

const (
	kindNode    = ledgerpb.PartyKind_PARTY_KIND_NODE
	kindAccount = ledgerpb.PartyKind_PARTY_KIND_ACCOUNT
)

// party is a node or an account.
type party struct {
	kind ledgerpb.PartyKind
	id   uint64
}

func getNodeParty(alias ids.NodeAlias) party {
	return party{kindNode, uint64(alias)}
}

func (state *State) hasParty(owner party) bool {
	if owner.kind == kindNode {
		// The view has every node, and unlike core.GetNode needs no lock and no hash table.
		view, _ := state.core.GetView()
		return owner.id <= math.MaxUint32 && view.Nodes.GetNode(ids.NodeAlias(owner.id)) != nil
	}
	return owner.kind == kindAccount && state.core.GetAccount(ids.AccountID(owner.id)) != nil
}

// State implements control.Module. It keeps the open period in memory; closed periods
// are only in the store. Rows are immutable: a change replaces them.
type State struct {
	core *control.State
	// accumulator belongs to the applying goroutine.
	accumulator accumulator

	// mutex is written only by the applying goroutine, which reads without it.
	mutex sync.RWMutex
	// period is nil until the first interval.
	period  *ledgerpb.Period
	entries map[party]*ledgerpb.Entry
	meters  map[ids.NodeAlias]*ledgerpb.NodeMeter
	// traffic belongs to the applying goroutine, which changes its pages in place.
	traffic map[pageID]*ledgerpb.TrafficPage
}

// Register adds the module to core, before core is loaded, and returns it.
func Register(core *control.State) *State {
	state := &State{
		core:    core,
		entries: map[party]*ledgerpb.Entry{},
		meters:  map[ids.NodeAlias]*ledgerpb.NodeMeter{},
		traffic: map[pageID]*ledgerpb.TrafficPage{},
	}
	control.AddModule(core, control.TagAccounting, state)
	return state
}

func encodeKey(keyType byte, values ...uint64) []byte {
	key := append(make([]byte, 0, 2+8*len(values)), byte(control.TagAccounting), keyType)
	for _, value := range values {
		key = binary.BigEndian.AppendUint64(key, value)
	}
	return key
}

// putRow panics if row does not encode, which requires a string that is not UTF-8.
// Every string comes from a decoded command.
func putRow(store kv.Transaction, key []byte, row proto.Message) {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(row)
	if err != nil {
		panic(fmt.Sprintf("encode ledger row %x: %v", key, err))
	}
	store.Set(key, encoded)
}

func readRow(store kv.Reader, key []byte, row proto.Message) (found bool, err error) {
	encoded, found, err := store.Get(key)
	if err == nil {
		err = proto.Unmarshal(encoded, row)
	}
	if err != nil {
		return false, fmt.Errorf("read ledger row %x: %w", key, err)
	}
	return found, nil
}

// scanRows calls visit, until it returns false, for the rows under prefix whose last
// key value is at least firstID.
func scanRows[Row proto.Message](
	store kv.Reader, prefix []byte, firstID uint64, visit func(id uint64, row Row) bool,
) error {
	firstKey := binary.BigEndian.AppendUint64(prefix[:len(prefix):len(prefix)], firstID)
	iterator, err := store.NewIterator(firstKey, kv.PrefixEnd(prefix))
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid; valid = iterator.Next() {
		var row Row
		row = row.ProtoReflect().New().Interface().(Row)
		if key := iterator.Key(); len(key) != len(prefix)+8 || proto.Unmarshal(iterator.Value(), row) != nil {
			err = fmt.Errorf("ledger row %x is malformed", key)
			_ = iterator.Close() // The malformed row is the error to report.
			return err
		}
		if !visit(binary.BigEndian.Uint64(iterator.Key()[len(prefix):]), row) {
			break
		}
	}
	return iterator.Close()
}

func readPeriods(store kv.Reader) (periods []*ledgerpb.Period, err error) {
	err = scanRows(store, encodeKey(keyPeriod), 0, func(_ uint64, period *ledgerpb.Period) bool {
		periods = append(periods, period)
		return true
	})
	return periods, err
}

// Load implements control.Module.
func (state *State) Load(store kv.Reader) error {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.period = nil
	clear(state.entries)
	clear(state.meters)
	clear(state.traffic)
	periods, err := readPeriods(store)
	if err != nil {
		return err
	}
	if len(periods) > 0 {
		state.period = periods[len(periods)-1]
	}
	for _, kind := range []ledgerpb.PartyKind{kindNode, kindAccount} {
		prefix := encodeKey(keyEntry, state.period.GetNumber(), uint64(kind))
		err := scanRows(store, prefix, 0, func(id uint64, entry *ledgerpb.Entry) bool {
			state.entries[party{kind, id}] = entry
			return true
		})
		if err != nil {
			return err
		}
		err = scanRows(
			store,
			encodeKey(keyTraffic, uint64(kind)),
			0,
			func(index uint64, page *ledgerpb.TrafficPage) bool {
				state.traffic[pageID{kind, index}] = page
				return true
			},
		)
		if err != nil {
			return err
		}
	}
	return scanRows(store, encodeKey(keyMeter), 0, func(alias uint64, meter *ledgerpb.NodeMeter) bool {
		state.meters[ids.NodeAlias(alias)] = meter
		return true
	})
}

func (state *State) getOpenPeriod() *ledgerpb.Period {
	state.mutex.RLock()
	defer state.mutex.RUnlock()
	return state.period
}

// FillNodeStatus adds the figures of the last interval to status, from the local
// replica. It must run after the provider that sets the remaining pieces of an exit.
func (state *State) FillNodeStatus(alias ids.NodeAlias, status *nodepb.GetStatusResponse) {
	view, _ := state.core.GetView()
	state.mutex.RLock()
	meter := state.meters[alias]
	entry := state.entries[getNodeParty(alias)]
	state.mutex.RUnlock()
	status.ListedPieceCount = meter.GetPieceCount()
	if view.Nodes.GetFacts(alias).IsPaid() {
		status.PaidPieceCount = meter.GetPieceCount()
		status.PaidBytes = meter.GetPieceBytes()
	}
	byteMilliseconds := DecodeInteger(entry.GetByteMilliseconds())
	byteHours, _ := new(big.Rat).SetFrac(byteMilliseconds, big.NewInt(MillisecondsPerHour)).Float64()
	status.Earnings = &nodepb.Earnings{
		PeriodByteHours: byteHours, PeriodMicrounits: saturateInt64(GetMicrounits(entry)),
		ClosedMicrounits:    saturateInt64(DecodeInteger(meter.GetClosedMicrounits())),
		Currency:            settings.AccountingCurrency.Get(view.Settings),
		PeriodServedBytes:   entry.GetBilledBytes(),
		HeldMicrounits:      saturateInt64(DecodeInteger(meter.GetHeldMicrounits())),
		ForfeitedMicrounits: saturateInt64(DecodeInteger(meter.GetForfeitedMicrounits())),
		BalanceMicrounits:   saturateInt64(DecodeSignedInteger(meter.GetBalance())),
		PayoutAddress:       state.core.GetNode(alias).GetProfile().GetPayoutAddress(),
	}
	if exit := status.Exit; exit != nil {
		exit.InitialPieceCount = max(exit.InitialPieceCount, exit.RemainingPieceCount, meter.GetExitPieceCount())
	}
}
