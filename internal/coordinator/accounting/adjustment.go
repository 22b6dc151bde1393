package accounting

import (
	"cmp"
	"context"
	"encoding/hex"
	"maps"
	"slices"
	"strings"
	"unicode"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/ledgerpb"
)

const (
	maxAdjustmentTextSize = 256
	// maxAdjustmentCount bounds an entry, which every interval writes again.
	maxAdjustmentCount = 100
	// maxExportedAdjustmentCount keeps the IDs in a statement near 1 MiB.
	maxExportedAdjustmentCount = 4000
)

// AddAdjustment implements ledgerpb.LedgerServer.
func (service *Service) AddAdjustment(
	ctx context.Context, request *ledgerpb.AddAdjustmentRequest,
) (*ledgerpb.Period, error) {
	if err := validateAdjustment(request); err != nil {
		return nil, err
	}
	request.Adjustment.Author = peerauth.GetPeer(ctx).Name
	if err := service.sampleLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer service.sampleLock.Release(1)
	if err := service.group.CheckLeader(); err != nil {
		return nil, err
	}
	if period := service.config.State.getOpenPeriod(); !acceptsAdjustments(period) {
		if err := service.recordInterval(ctx, period, false); err != nil {
			return nil, err
		}
	}
	command := &ledgerpb.RecordInterval{Operation: &ledgerpb.RecordInterval_AddAdjustment{AddAdjustment: request}}
	result, err := control.Propose(ctx, service.group, control.TagAccounting, command)
	if err != nil {
		return nil, err
	}
	periodNumber, _ := result.(uint64)
	return service.fetchPeriod(ctx, periodNumber)
}

func validateAdjustment(request *ledgerpb.AddAdjustmentRequest) error {
	if request.Adjustment.GetMicrounits() == 0 {
		return newArgumentError("amount is 0, expected a positive or negative amount")
	}
	if err := validateText("id", request.Id); err != nil {
		return err
	}
	return validateText("reason", request.Adjustment.Reason)
}

func validateText(name, text string) error {
	isBlank := strings.TrimSpace(text) == ""
	if isBlank || len(text) > maxAdjustmentTextSize || strings.ContainsFunc(text, unicode.IsControl) {
		return newArgumentError("%s is %.300q, expected 1 to %d bytes without control characters",
			name, text, maxAdjustmentTextSize)
	}
	return nil
}

func acceptsAdjustments(period *ledgerpb.Period) bool {
	return period != nil && period.InterruptedAt == 0 && !period.Pending.GetClosesPeriod()
}

// addAdjustment has the number of the period that contains the adjustment as its result.
func (state *State) addAdjustment(
	change *control.Change, request *ledgerpb.AddAdjustmentRequest,
) (result any, err error) {
	key := makeAdjustmentKey(request.Id)
	earlier := &ledgerpb.AdjustmentRecord{}
	isRepeated, err := readRow(change.Store, key, earlier)
	if err != nil {
		return nil, err
	}
	owner := state.findParty(request.Kind, request.Name)
	switch {
	case isRepeated && (earlier.Request == nil || isSameAdjustment(earlier.Request, request)):
		return earlier.PeriodNumber, nil
	case isRepeated:
		return newArgumentError("id %q belongs to another adjustment, in period %d",
			request.Id, earlier.PeriodNumber), nil
	case !state.hasParty(owner):
		return newArgumentError("name is %.140q, expected an existing account or node ID", request.Name), nil
	case !acceptsAdjustments(state.period):
		return newConflictError("no period is open"), nil
	case len(state.entries[owner].GetAdjustments()) >= maxAdjustmentCount:
		return newArgumentError("%s has the maximum of %d adjustments in this period",
			request.Name, maxAdjustmentCount), nil
	}
	entry := copyEntry(state.entries[owner])
	entry.Adjustments = append(entry.Adjustments, request.Adjustment)
	state.putEntry(change, owner, entry)
	putRow(change.Store, key, &ledgerpb.AdjustmentRecord{Request: request, PeriodNumber: state.period.Number})
	return state.period.Number, nil
}

func makeAdjustmentKey(id string) []byte { return append(encodeKey(keyAdjustment), id...) }

// readAdjustmentPeriods returns the period of each of the newest adjustments up to lastPeriod, by ID.
func readAdjustmentPeriods(store kv.Reader, lastPeriod uint64) (map[string]uint64, error) {
	periods := map[string]uint64{}
	prefix := makeAdjustmentKey("")
	err := kv.ScanPrefix(store, prefix, func(key, value []byte) error {
		record := &ledgerpb.AdjustmentRecord{}
		err := proto.Unmarshal(value, record)
		if record.PeriodNumber <= lastPeriod {
			periods[string(key[len(prefix):])] = record.PeriodNumber
		}
		return err
	})
	newestIDs := slices.SortedFunc(maps.Keys(periods), func(left, right string) int {
		return cmp.Or(cmp.Compare(periods[right], periods[left]), cmp.Compare(left, right))
	})
	for _, id := range newestIDs[min(len(newestIDs), maxExportedAdjustmentCount):] {
		delete(periods, id)
	}
	return periods, err
}

// recordPaidAdjustments makes a repetition of the adjustments in periods change nothing.
func recordPaidAdjustments(store kv.Transaction, periods map[string]uint64) error {
	for _, id := range slices.Sorted(maps.Keys(periods)) {
		_, isRecorded, err := store.Get(makeAdjustmentKey(id))
		if err != nil {
			return err
		}
		if !isRecorded {
			putRow(store, makeAdjustmentKey(id), &ledgerpb.AdjustmentRecord{PeriodNumber: periods[id]})
		}
	}
	return nil
}

func isSameAdjustment(left, right *ledgerpb.AddAdjustmentRequest) bool {
	isSameParty := left.GetKind() == right.GetKind() && left.GetName() == right.GetName()
	return isSameParty && left.GetAdjustment().GetMicrounits() == right.GetAdjustment().GetMicrounits()
}

// findParty returns the ID 0 for an unknown name.
func (state *State) findParty(kind ledgerpb.PartyKind, name string) party {
	if kind != kindNode {
		return party{kind, state.core.FindLatestAccount(name).GetId()}
	}
	id, err := hex.DecodeString(name)
	if err != nil || len(id) != len(ids.NodeID{}) {
		return party{kind, 0}
	}
	return party{kind, uint64(state.core.FindNode(ids.NodeID(id)).GetAlias())}
}
