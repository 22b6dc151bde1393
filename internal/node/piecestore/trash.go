package piecestore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// A trash file has the magic and the time of the last filter, then rows of piece
	// ID, log number, offset and trash time. A row applies only to the record at
	// that location, so a later put of the piece invalidates it.
	trashMagic      = "NBT\x01"
	trashHeaderSize = len(trashMagic) + 8
	trashRowSize    = pieceIDSize + 4 + 4 + 8
	trashNameFormat = "shard-%05d.trash"
	// purgedTime is the trash time of a purged record.
	purgedTime clustertime.Time = math.MinInt64
	// restoringMatchCount consecutive filters that contain a trashed piece show that the
	// filter which trashed it was wrong. At a false positive rate of 3%, chance produces
	// such a run once in 10^9 filters.
	restoringMatchCount = 6
)

// Filter is the set of a node's pieces in one snapshot of one shard.
type Filter struct {
	Shard ids.ShardID
	// Time is the shard's time at the snapshot.
	Time clustertime.Time
	// Retention is the least shard time for which a piece stays in the trash.
	Retention time.Duration
	// HistoryID changes when the metadata returns to an earlier state. 0 means unknown.
	HistoryID uint64
	// Contains must be true for every piece that the snapshot lists. It runs with
	// the store locked.
	Contains func(ids.PieceID) bool
}

// FilterResult counts the pieces that a filter changed.
type FilterResult struct {
	TrashedCount, RestoredCount, PurgedCount int
}

// ApplyFilter collects the garbage of one shard:
//
//   - A live piece is trashed if the filter lacks it and its commit deadline is
//     before the filter's time.
//   - A trashed piece is restored if the filter contains it, and either may be the
//     first of its HistoryID or is the last of restoringMatchCount such filters.
//     Within one history the metadata never lists a trashed piece again, so any
//     other match is a false positive, which must not restart the retention.
//   - A trashed piece is purged if the filter lacks it and is at least Retention
//     newer than the filter that trashed it.
//
// A filter that is not newer than the shard's last one changes nothing. After an
// error the changes are in effect, and the next Compact saves them.
func (store *Store) ApplyFilter(filter Filter) (result FilterResult, err error) {
	store.maintenanceMutex.Lock()
	defer store.maintenanceMutex.Unlock()
	store.mutex.Lock()
	shard := store.getShard(filter.Shard)
	isStale := filter.Time <= shard.filterTime
	shard.filterTime = max(shard.filterTime, filter.Time)
	store.mutex.Unlock()
	if isStale {
		return result, nil
	}

	isSameHistory := filter.HistoryID != 0 && filter.HistoryID == shard.historyID
	matchCounts := map[ids.PieceID]int{}
	store.visitShard(shard, func(stored *entry) {
		isListed := filter.Contains(stored.getID())
		isTrashed := stored.trashEpoch != 0
		switch {
		case isListed && isTrashed:
			matchCount := shard.matchCounts[stored.getID()] + 1
			if isSameHistory && matchCount < restoringMatchCount {
				matchCounts[stored.getID()] = matchCount
				return
			}
			store.setTrashEpoch(stored, 0)
			result.RestoredCount++
		case isListed || stored.commitDeadline >= filter.Time:
		case !isTrashed:
			if result.TrashedCount == 0 {
				shard.trashTimes = append(shard.trashTimes, filter.Time)
			}
			store.setTrashEpoch(stored, len(shard.trashTimes))
			result.TrashedCount++
		case filter.Time.Sub(shard.trashTimes[stored.trashEpoch-1]) >= filter.Retention:
			store.purgeEntry(stored)
			result.PurgedCount++
		}
	})
	shard.historyID = filter.HistoryID
	shard.matchCounts = matchCounts
	if result == (FilterResult{}) && shard.trashFileSize == 0 {
		return result, nil // Applying this filter again after a restart is harmless.
	}
	shard.isTrashFileStale = true
	err = store.writeTrashFile(filter.Shard, shard)
	if result.PurgedCount > 0 || err != nil {
		store.requestMaintenance()
	}
	return result, err
}

// purgeEntry removes an entry. The caller holds maintenanceMutex and mutex.
func (store *Store) purgeEntry(stored *entry) {
	shard := store.shards[stored.segment.Shard()]
	shard.unsavedPurgedRows = appendTrashRow(shard.unsavedPurgedRows, stored, purgedTime)
	shard.isTrashFileStale = true
	store.removeEntry(stored)
}

// Purge removes pieces at once, without the trash. Unknown pieces are ignored.
func (store *Store) Purge(pieces []ids.PieceID) error {
	store.maintenanceMutex.Lock()
	defer store.maintenanceMutex.Unlock()
	store.mutex.Lock()
	for _, id := range pieces {
		if stored := store.findEntry(id); stored != nil {
			store.purgeEntry(stored)
		}
	}
	store.mutex.Unlock()
	store.requestMaintenance()
	return store.writeStaleTrashFiles()
}

// GetFilterTimes returns the time of the last filter of each shard that has one.
func (store *Store) GetFilterTimes() map[ids.ShardID]clustertime.Time {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	times := map[ids.ShardID]clustertime.Time{}
	for id, shard := range store.shards {
		if shard.filterTime != 0 {
			times[id] = shard.filterTime
		}
	}
	return times
}

// setTrashEpoch moves an entry into or out of the trash. The caller holds mutex.
func (store *Store) setTrashEpoch(stored *entry, epoch int) {
	store.countEntry(stored, -1)
	stored.trashEpoch = uint32(epoch)
	store.countEntry(stored, 1)
}

func getTrashFileName(shard ids.ShardID) string { return fmt.Sprintf(trashNameFormat, shard) }

func parseTrashFileName(name string) (shard ids.ShardID, valid bool) {
	_, err := fmt.Sscanf(name, trashNameFormat, &shard)
	return shard, err == nil && getTrashFileName(shard) == name
}

func appendTrashRow(rows []byte, stored *entry, trashTime clustertime.Time) []byte {
	rows = appendPieceID(rows, stored.getID())
	rows = binary.LittleEndian.AppendUint32(rows, uint32(stored.location.log))
	rows = binary.LittleEndian.AppendUint32(rows, stored.location.offset)
	return binary.LittleEndian.AppendUint64(rows, uint64(trashTime))
}

func parseTrashRow(row []byte) (ids.PieceID, location, clustertime.Time) {
	fields := row[pieceIDSize:]
	at := location{log: logNumber(binary.LittleEndian.Uint32(fields)), offset: binary.LittleEndian.Uint32(fields[4:])}
	return parsePieceID(row), at, clustertime.Time(binary.LittleEndian.Uint64(fields[8:]))
}

func (store *Store) readTrashFile(shard ids.ShardID, size int64) ([]byte, error) {
	return store.readDerivedFile(getTrashFileName(shard), size, trashMagic, trashHeaderSize, trashRowSize)
}

// writeStaleTrashFiles requires that the caller holds maintenanceMutex.
func (store *Store) writeStaleTrashFiles() error {
	store.mutex.RLock()
	shards := maps.Clone(store.shards)
	store.mutex.RUnlock()
	var errs []error
	for _, id := range slices.Sorted(maps.Keys(shards)) {
		if shards[id].isTrashFileStale {
			errs = append(errs, store.writeTrashFile(id, shards[id]))
		}
	}
	return errors.Join(errs...)
}

// writeTrashFile records the shard's trash, and the purged records whose logs still
// exist. The caller holds maintenanceMutex.
func (store *Store) writeTrashFile(id ids.ShardID, shard *shardState) error {
	rows := shard.unsavedPurgedRows
	// Without the earlier rows a restart only makes purged pieces live again.
	if previous, err := store.readTrashFile(id, shard.trashFileSize); err == nil {
		rows = append(previous[trashHeaderSize:], rows...)
	}
	content := binary.LittleEndian.AppendUint64([]byte(trashMagic), uint64(shard.filterTime))
	store.mutex.RLock()
	for row := range slices.Chunk(rows, trashRowSize) {
		if _, at, trashTime := parseTrashRow(row); trashTime == purgedTime && store.logs[at.log] != nil {
			content = append(content, row...)
		}
	}
	store.mutex.RUnlock()
	store.visitShard(shard, func(stored *entry) {
		if stored.trashEpoch != 0 {
			content = appendTrashRow(content, stored, shard.trashTimes[stored.trashEpoch-1])
		}
	})
	if err := store.writeDerivedFile(getTrashFileName(id), content, &shard.trashFileSize); err != nil {
		return err
	}
	shard.unsavedPurgedRows = nil
	shard.isTrashFileStale = false
	return nil
}

// loadTrashFile applies a trash file to the recovered index.
func (store *Store) loadTrashFile(id ids.ShardID, size int64) error {
	shard := store.getShard(id)
	store.resizeFile(&shard.trashFileSize, max(size, 0))
	content, err := store.readTrashFile(id, size)
	if err != nil {
		return err
	}
	shard.filterTime = clustertime.Time(binary.LittleEndian.Uint64(content[len(trashMagic):]))
	epochs := map[clustertime.Time]int{}
	for row := range slices.Chunk(content[trashHeaderSize:], trashRowSize) {
		piece, at, trashTime := parseTrashRow(row)
		switch stored := shard.index.findEntry(piece); {
		case stored == nil || stored.location != at:
		case trashTime == purgedTime:
			store.removeEntry(stored)
		default:
			if epochs[trashTime] == 0 {
				shard.trashTimes = append(shard.trashTimes, trashTime)
				epochs[trashTime] = len(shard.trashTimes)
			}
			store.setTrashEpoch(stored, epochs[trashTime])
		}
	}
	return nil
}
