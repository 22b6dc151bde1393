package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// tableScan merges the newest value of each key in lower <= key < upper from a fixed set
// of tables.
type tableScan struct {
	state        *State
	pin          *pebble.Iterator
	lower, upper []byte
	buffers      block.BufferPool
	runs         []*tableRun
}

// tableRun iterates over tables that are in key order, with one of them open at a time.
type tableRun struct {
	scan            *tableScan
	unopened        []pebble.SSTableInfo
	reader          *sstable.Reader
	iterator        sstable.Iterator
	readAheadBuffer []byte
	// key and value are the current entry, if isValid.
	key     *pebble.InternalKey
	value   []byte
	isValid bool
}

// addLevels reports whether the tables have only point keys within the range, and are
// whole files.
func (s *tableScan) addLevels(levels [][]pebble.SSTableInfo) (isSupported bool, err error) {
	s.buffers.Init(len(levels))
	for level, tables := range levels {
		for index, table := range tables {
			if table.Virtual {
				return false, nil
			}
			if hasDeletion, err := s.hasRangeDeletion(table); hasDeletion || err != nil {
				return false, err
			}
			if level == 0 { // Only the tables of level 0 overlap each other.
				s.runs = append(s.runs, &tableRun{scan: s, unopened: tables[index : index+1]})
			}
		}
		if level > 0 {
			s.runs = append(s.runs, &tableRun{scan: s, unopened: tables})
		}
	}
	return true, nil
}

func (s *tableScan) getReadEnvironment() sstable.ReadEnv {
	return sstable.ReadEnv{Block: block.ReadEnv{BufferPool: &s.buffers}}
}

func (s *State) getTablePath(table pebble.SSTableInfo) string {
	return s.options.FS.PathJoin(s.directory, table.BackingSSTNum.String()+".sst")
}

func (s *tableScan) openTable(table pebble.SSTableInfo, readAheadBuffer []byte) (*sstable.Reader, error) {
	options := s.state.options
	file, err := options.FS.Open(s.state.getTablePath(table))
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(&readAheadFile{File: file, buffer: readAheadBuffer[:0]})
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open table %s: %w", table.FileNum, err), readable.Close())
	}
	return reader, nil
}

func (s *tableScan) hasRangeDeletion(table pebble.SSTableInfo) (hasDeletion bool, err error) {
	reader, err := s.openTable(table, nil)
	if err != nil {
		return false, err
	}
	defer reader.Close()
	deletions, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, s.getReadEnvironment())
	if deletions == nil || err != nil {
		return false, err
	}
	defer deletions.Close()
	span, err := deletions.SeekGE(s.lower) // The first span that ends after s.lower.
	return span != nil && bytes.Compare(span.Start, s.upper) < 0, err
}

func (s *tableScan) close() (err error) {
	for _, run := range s.runs {
		err = errors.Join(err, run.closeTable())
	}
	s.buffers.Release()
	return errors.Join(err, s.pin.Close())
}

// visitRows calls visit in key order. key and value are valid during the call.
func (s *tableScan) visitRows(visit func(key, value []byte) error) error {
	for _, run := range s.runs {
		if err := run.advance(); err != nil {
			return err
		}
	}
	var previousKey []byte
	for first, second := s.selectRuns(); first != nil; first, second = s.selectRuns() {
		// Most rows are in the lowest level, so one run usually stays first for many.
		for first.isValid && (second == nil || !second.precedes(first)) {
			if key := first.key.UserKey; !bytes.Equal(key, previousKey) {
				previousKey = append(previousKey[:0], key...)
				if err := first.visitEntry(visit); err != nil {
					return err
				}
			}
			if err := first.advance(); err != nil {
				return err
			}
		}
	}
	return nil
}

// selectRuns returns the two runs with the lowest entries, or nil for those that do not exist.
func (s *tableScan) selectRuns() (first, second *tableRun) {
	for _, run := range s.runs {
		switch {
		case !run.isValid:
		case first == nil || run.precedes(first):
			first, second = run, first
		case second == nil || run.precedes(second):
			second = run
		}
	}
	return first, second
}

// precedes orders entries by key, and the entries of one key from the newest.
func (r *tableRun) precedes(other *tableRun) bool {
	order := bytes.Compare(r.key.UserKey, other.key.UserKey)
	return order < 0 || order == 0 && r.key.SeqNum() > other.key.SeqNum()
}

func (r *tableRun) visitEntry(visit func(key, value []byte) error) error {
	switch kind := r.key.Kind(); kind {
	case pebble.InternalKeyKindSet, pebble.InternalKeyKindSetWithDelete:
		return visit(r.key.UserKey, r.value)
	case pebble.InternalKeyKindDelete, pebble.InternalKeyKindDeleteSized:
		return nil
	default:
		return fmt.Errorf("key %x has an entry of kind %s, expected a value or a deletion", r.key.UserKey, kind)
	}
}

// advance moves to the next entry, or to the first one.
func (r *tableRun) advance() (err error) {
	if r.iterator != nil {
		if entry := r.iterator.Next(); entry != nil {
			r.key = &entry.K
			r.value, _, err = entry.Value(nil)
			return err
		}
	}
	for {
		if err := r.closeTable(); err != nil || len(r.unopened) == 0 {
			return err
		}
		if err := r.openNextTable(); err != nil {
			return err
		}
		if entry := r.iterator.SeekGE(r.scan.lower, 0); entry != nil {
			r.key, r.isValid = &entry.K, true
			r.value, _, err = entry.Value(nil)
			return err
		}
	}
}

func (r *tableRun) openNextTable() (err error) {
	table := r.unopened[0]
	r.unopened = r.unopened[1:]
	if r.readAheadBuffer == nil {
		r.readAheadBuffer = make([]byte, readAheadSize)
	}
	if r.reader, err = r.scan.openTable(table, r.readAheadBuffer); err != nil {
		return err
	}
	options := sstable.IterOptions{
		Lower: r.scan.lower, Upper: r.scan.upper, FilterBlockSizeLimit: sstable.NeverUseFilterBlock,
		Env: r.scan.getReadEnvironment(), ReaderProvider: sstable.MakeTrivialReaderProvider(r.reader),
	}
	if table.SmallestSeqNum == table.LargestSeqNum { // An ingested table stores no sequence numbers.
		options.Transforms.SyntheticSeqNum = sstable.SyntheticSeqNum(table.SmallestSeqNum)
	}
	iterator, err := r.reader.NewPointIter(context.Background(), options)
	if err == nil {
		r.iterator = iterator
	}
	return err
}

// closeTable returns the error, if any, that ended the iteration of the table.
func (r *tableRun) closeTable() (err error) {
	if r.iterator != nil {
		err = errors.Join(r.iterator.Error(), r.iterator.Close())
	}
	if r.reader != nil {
		err = errors.Join(err, r.reader.Close())
	}
	r.iterator, r.reader, r.isValid = nil, nil, false
	return err
}
