package metadata

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const (
	// trashRowsPerAccount is the number of intervals into which the trash lifetime is divided.
	// Deletions of one interval share a row, which expires with the last of them.
	trashRowsPerAccount = 8
	// trashKeySize is the size of the table byte, an account ID and an expiry time.
	trashKeySize = 1 + 8 + 8
)

// ReadTrash returns, by account, the plaintext bytes of the deleted segments whose pieces are
// expected to still occupy nodes.
func ReadTrash(store kv.Reader) (map[uint64]uint64, error) {
	bytesByAccount := map[uint64]uint64{}
	err := kv.ScanPrefix(store, []byte{tableTrash}, func(key, value []byte) error {
		if len(key) != trashKeySize {
			return fmt.Errorf("trash key %x has %d bytes, expected %d", key, len(key), trashKeySize)
		}
		row, err := decodeRow[shardpb.TrashRow](key, value)
		bytesByAccount[binary.BigEndian.Uint64(key[1:])] += row.GetByteCount()
		return err
	})
	return bytesByAccount, err
}

// deleteSegment removes the record id, which may be retained.
func (apply *applier) deleteSegment(id ids.SegmentID) error {
	encoded, found, err := apply.store.Get(makeSegmentKey(id))
	if err != nil {
		return err
	}
	if !found {
		apply.store.Delete(makeRetainedSegmentKey(id))
		return nil
	}
	return apply.trashSegment(id, encoded)
}

// trashSegment removes the record encoded from tableSegment, and adds its size to the trash of its account.
func (apply *applier) trashSegment(id ids.SegmentID, encoded []byte) error {
	apply.store.Delete(makeSegmentKey(id))
	if observer := apply.config.GetObserver(); observer != nil {
		observer.RecordDeletion(apply.config.Shard, id)
	}
	if apply.trashLifetime <= 0 { // The lifetime is 0 before feature version 2.
		return nil
	}
	deleted, err := record.NewView(id, encoded)
	if err != nil {
		return err
	}
	return apply.addTrash(deleted.GetAccount(), uint64(deleted.GetPlaintextSize()))
}

// getTrashExpiry returns the expiry of a segment that the entry deletes.
func (apply *applier) getTrashExpiry() clustertime.Time {
	interval := clustertime.Time(max(apply.trashLifetime/trashRowsPerAccount, time.Nanosecond))
	return (apply.addTimeout(apply.trashLifetime)/interval + 1) * interval
}

// shortenTrashExpiries applies a lowered trashLifetime to the existing rows. Nodes collect and purge by the
// current settings, so the pieces of an earlier deletion last no longer than those of a deletion now.
func (apply *applier) shortenTrashExpiries() error {
	rows, _, err := readPrefix(apply.store, []byte{tableTrash}, math.MaxInt)
	if err != nil {
		return err
	}
	for _, row := range rows {
		expiresAt := clustertime.Time(binary.BigEndian.Uint64(row.key[trashKeySize-8:]))
		if expiresAt <= apply.getTrashExpiry() {
			continue
		}
		trash, err := decodeRow[shardpb.TrashRow](row.key, row.value)
		if err != nil {
			return err
		}
		apply.store.Delete(row.key)
		apply.store.Delete(makeTimerKey(expiresAt, timerTrashExpiry, row.key))
		if err := apply.addTrash(ids.AccountID(binary.BigEndian.Uint64(row.key[1:])), trash.GetByteCount()); err != nil {
			return err
		}
	}
	return nil
}

func (apply *applier) addTrash(account ids.AccountID, byteCount uint64) error {
	expiresAt := apply.getTrashExpiry()
	key := binary.BigEndian.AppendUint64([]byte{tableTrash}, uint64(account))
	key = binary.BigEndian.AppendUint64(key, uint64(expiresAt))
	row, err := readRow[shardpb.TrashRow](apply.store, key)
	if err != nil {
		return err
	}
	if row == nil {
		apply.store.Set(makeTimerKey(expiresAt, timerTrashExpiry, key), nil)
	}
	return writeRow(apply.store, key, &shardpb.TrashRow{ByteCount: row.GetByteCount() + byteCount})
}
