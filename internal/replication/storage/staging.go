package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

// StagedRows are rows that no group refers to yet. Unless they are passed to
// State.Install, Discard or the next OpenState deletes them.
type StagedRows struct {
	state      *State
	generation uint32
	// index is nil if the rows are not indexed.
	index *kv.Index
}

// Stage stores the rows of dump. It writes tables directly, so only their index entries pass
// the memtable and compactions. It needs a constant amount of memory.
func (s *State) Stage(ctx context.Context, dump *DumpReader) (*StagedRows, error) {
	index := s.getGroupIndex(ids.GroupID(dump.Header.Group))
	rows := &StagedRows{state: s, generation: s.lastGeneration.Add(1), index: index}
	for hasRow := dump.Next(); hasRow; {
		firstKey := bytes.Clone(dump.Key())
		var err error
		hasRow, err = rows.ingestTable(ctx, dump)
		if err == nil && index != nil {
			err = s.updateEntries(rows.generation, firstKey, (*Transaction).setIndexEntry)
		}
		if err != nil {
			return nil, errors.Join(fmt.Errorf("stage rows: %w", err), rows.Discard())
		}
	}
	if err := dump.GetError(); err != nil {
		return nil, errors.Join(err, rows.Discard())
	}
	return rows, nil
}

// ingestTable writes the current row of dump and its successors, up to tableSize.
func (r *StagedRows) ingestTable(ctx context.Context, dump *DumpReader) (hasRow bool, err error) {
	options := r.state.options
	path := options.FS.PathJoin(r.state.stagingDirectory, fmt.Sprintf("%d.sst", r.generation))
	file, err := options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false, err
	}
	// Incremental writeback keeps the final sync from stalling the log's syncs.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: options.BytesPerSync})
	writer := sstable.NewWriter(
		objstorageprovider.NewFileWritable(file), options.MakeWriterOptions(0, r.state.database.TableFormat()),
	)
	var key []byte
	hasRow = true
	for byteCount := 0; hasRow && err == nil && byteCount < tableSize; hasRow = dump.Next() {
		key = rowReader{generation: r.generation}.appendKey(key[:0], dump.Key())
		err = writer.Set(key, dump.Value())
		byteCount += len(key) + len(dump.Value())
	}
	if err = errors.Join(err, writer.Close()); err == nil {
		err = r.state.database.Ingest(ctx, []string{path}) // Ingest removes the file.
	}
	if err != nil {
		return false, errors.Join(err, options.FS.Remove(path))
	}
	return hasRow, nil
}

// Discard deletes the rows.
func (r *StagedRows) Discard() error { return r.state.removeGeneration(r.generation) }

// Amend applies the writes of modify to the rows. State.Install makes them durable.
func (r *StagedRows) Amend(modify func(kv.Transaction) error) error {
	transaction := r.state.newTransaction(r.state.database.NewIndexedBatch(), r.generation, r.index)
	defer transaction.Close()
	if err := modify(transaction); err != nil {
		return err
	}
	return transaction.commitBatch()
}
