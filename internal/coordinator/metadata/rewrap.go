package metadata

import (
	"bytes"
	"errors"

	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// A rewrap passes over the two tables with segment records in the order of their row keys. Invariant: each record
// before shardpb.RewrapRow.cursor has a key of at least the row's generation, or a damaged one. Only apply moves the
// cursor, after it has read those records. A record moves only to the later table.

// maxRewrapRowCount bounds the rows that one entry reads, and keeps its apply time at a few milliseconds.
const maxRewrapRowCount = 1024

var (
	rewrapKey = []byte{tableSingleton, 'w'}
	// recordTables is in ascending order.
	recordTables = []table{tableSegment, tableRetainedSegment}
)

// ReadRewrapRow returns the progress of the shard toward generation, or toward a later one.
func ReadRewrapRow(store kv.Reader, generation ids.SecretsGeneration) (*shardpb.RewrapRow, error) {
	row, err := readRow[shardpb.RewrapRow](store, rewrapKey)
	if row == nil || row.Generation < uint32(generation) {
		row = &shardpb.RewrapRow{Generation: uint32(generation), IsComplete: generation == 0}
	}
	return row, err
}

type recordRow struct {
	key  []byte
	view record.View
}

// readRecordRows returns the next records from the row key cursor on. hasMore is false if none follows them.
func readRecordRows(store kv.Reader, cursor []byte) (rows []recordRow, hasMore bool, err error) {
	for _, recordTable := range recordTables {
		lower := []byte{recordTable}
		if bytes.Compare(cursor, lower) > 0 {
			lower = cursor
		}
		rawRows, hasMore, err := readRange(store, lower, []byte{recordTable + 1}, maxRewrapRowCount-len(rows))
		for _, raw := range rawRows {
			err = errors.Join(err, visitSegmentRow(raw.key, raw.value, func(view record.View) error {
				rows = append(rows, recordRow{raw.key, view})
				return nil
			}))
		}
		if err != nil || hasMore {
			return rows, hasMore, err
		}
	}
	return rows, false, nil
}

func isWrappedBefore(stored segment.StoredKey, generation uint32) bool {
	return uint32(stored.GetGeneration()) < generation
}

// PlanRewrap returns the next command of the rewrap to generation, or nil if it needs none.
func PlanRewrap(
	store kv.Reader, wrappers segment.KeyWrappers, generation ids.SecretsGeneration,
) (*shardpb.RewrapKeys, error) {
	progress, err := ReadRewrapRow(store, generation)
	if err != nil || progress.IsComplete || progress.Generation != uint32(generation) {
		return nil, err
	}
	rows, _, err := readRecordRows(store, progress.Cursor)
	if err != nil {
		return nil, err
	}
	command := &shardpb.RewrapKeys{Generation: uint32(generation)}
	for _, row := range rows {
		if !isWrappedBefore(row.view.GetWrappedKey(), command.Generation) {
			continue
		}
		id := row.view.GetID()
		stored, _ := wrappers.Rewrap(id, row.view.GetWrappedKey(), generation) // It is nil for a damaged key.
		command.Keys = append(command.Keys, &shardpb.RewrappedKey{SegmentId: id[:], StoredKey: stored})
	}
	return command, nil
}

// rewrapKeys advances the cursor up to the first outdated record for which command has no key.
func (apply *applier) rewrapKeys(command *shardpb.RewrapKeys) error {
	if command.Generation == 0 || command.Generation > uint32(ids.MaxSecretsGeneration) {
		return reject(shardpb.Rejection_REJECTION_MALFORMED, "generation is %d, expected 1 to %d",
			command.Generation, ids.MaxSecretsGeneration)
	}
	storedKeys := make(map[ids.SegmentID]segment.StoredKey, len(command.Keys))
	for _, key := range command.Keys {
		if err := checkIDSize("segment ID", key.SegmentId); err != nil {
			return err
		}
		actual := segment.StoredKey(key.StoredKey).GetGeneration()
		if len(key.StoredKey) > 0 && uint32(actual) != command.Generation {
			return reject(shardpb.Rejection_REJECTION_MALFORMED, "the key of segment %x has generation %d, expected %d",
				key.SegmentId, actual, command.Generation)
		}
		storedKeys[ids.SegmentID(key.SegmentId)] = key.StoredKey
	}
	progress, err := ReadRewrapRow(apply.store, ids.SecretsGeneration(command.Generation))
	if err != nil || progress.IsComplete || progress.Generation != command.Generation {
		return err
	}
	rows, hasMore, err := readRecordRows(apply.store, progress.Cursor)
	if err != nil {
		return err
	}
	for _, row := range rows {
		if !apply.rewrapRecord(row, storedKeys, progress) {
			hasMore = true
			break
		}
		progress.Cursor = append(bytes.Clone(row.key), 0)
	}
	progress.IsComplete = !hasMore
	apply.rewrapGeneration = progress.Generation
	return writeRow(apply.store, rewrapKey, progress)
}

// rewrapRecord reports whether the cursor may pass row. No observer reads the key of a record.
func (apply *applier) rewrapRecord(
	row recordRow, storedKeys map[ids.SegmentID]segment.StoredKey, progress *shardpb.RewrapRow,
) bool {
	stored, isPlanned := storedKeys[row.view.GetID()]
	switch {
	case !isWrappedBefore(row.view.GetWrappedKey(), progress.Generation):
	case !isPlanned:
		return false
	case len(stored) == 0:
		progress.DamagedCount++
	default:
		apply.store.Set(row.key, row.view.EncodeWithKey(stored))
		progress.RewrappedCount++
	}
	return true
}

// rewindRewrap keeps the invariant of the cursor for written, whose proposer may have lacked an activation.
func (apply *applier) rewindRewrap(written *record.Segment) error {
	if !isWrappedBefore(written.WrappedKey, apply.rewrapGeneration) {
		return nil
	}
	progress, err := ReadRewrapRow(apply.store, 0)
	if err != nil {
		return err
	}
	rowKey := makeSegmentKey(written.ID)
	if !progress.IsComplete && bytes.Compare(rowKey, progress.Cursor) >= 0 {
		return nil
	}
	progress.Cursor = rowKey
	progress.IsComplete = false
	return writeRow(apply.store, rewrapKey, progress)
}

// loadRewrapGeneration updates StateMachine.rewrapGeneration.
func (machine *StateMachine) loadRewrapGeneration(store kv.Reader) error {
	progress, err := ReadRewrapRow(store, 0)
	machine.rewrapGeneration = progress.Generation
	return err
}
