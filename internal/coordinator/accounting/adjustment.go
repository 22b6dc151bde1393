package accounting

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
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
	adjustmentDigestSize       = 12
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
	case isRepeated && bytes.Equal(getRecordDigest(earlier), computeAdjustmentDigest(request)):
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

// readAdjustmentDigests returns the period and digest of each of the newest adjustments up to lastPeriod, by ID.
func readAdjustmentDigests(store kv.Reader, lastPeriod uint64) (map[string]*ledgerpb.AdjustmentRecord, error) {
	records := map[string]*ledgerpb.AdjustmentRecord{}
	prefix := makeAdjustmentKey("")
	err := kv.ScanPrefix(store, prefix, func(key, value []byte) error {
		record := &ledgerpb.AdjustmentRecord{}
		err := proto.Unmarshal(value, record)
		if record.PeriodNumber <= lastPeriod {
			records[string(key[len(prefix):])] = &ledgerpb.AdjustmentRecord{
				PeriodNumber: record.PeriodNumber, Digest: getRecordDigest(record),
			}
		}
		return err
	})
	newestIDs := slices.SortedFunc(maps.Keys(records), func(left, right string) int {
		return cmp.Or(cmp.Compare(records[right].PeriodNumber, records[left].PeriodNumber), cmp.Compare(left, right))
	})
	for _, id := range newestIDs[min(len(newestIDs), maxExportedAdjustmentCount):] {
		delete(records, id)
	}
	return records, err
}

// recordPaidAdjustments makes a repetition of the adjustments in records change nothing.
func recordPaidAdjustments(store kv.Transaction, records map[string]*ledgerpb.AdjustmentRecord) error {
	for _, id := range slices.Sorted(maps.Keys(records)) {
		_, isRecorded, err := store.Get(makeAdjustmentKey(id))
		if err != nil {
			return err
		}
		if !isRecorded {
			putRow(store, makeAdjustmentKey(id), records[id])
		}
	}
	return nil
}

func getRecordDigest(record *ledgerpb.AdjustmentRecord) []byte {
	if record.Request == nil {
		return record.Digest
	}
	return computeAdjustmentDigest(record.Request)
}

// computeAdjustmentDigest identifies the party and the amount of request. Statements store the result.
func computeAdjustmentDigest(request *ledgerpb.AddAdjustmentRequest) []byte {
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %d %s", request.Kind, request.Adjustment.GetMicrounits(), request.Name))
	return digest[:adjustmentDigestSize]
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
