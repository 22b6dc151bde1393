package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nimbara/nimbara/internal/replication/kv"
)

// Scan is kv.ScanPrefix for a long range. It reads the tables into reusable buffers,
// whereas without cgo an iterator allocates every block and evicts the block cache;
// journal/scan-versus-reverse-index.md has the gain.
//
// The tables may be older or newer than the view. A key that no commit has written since
// the flush before the view has the same value in both, and every other key is read
// from the view.
func (v *View) Scan(prefix []byte, visit func(key, value []byte) error) error {
	scan, err := v.openTableScan(prefix)
	if err != nil {
		return fmt.Errorf("open the tables of group %s: %w", v.store.group, err)
	}
	if scan == nil {
		return kv.ScanPrefix(v, prefix, visit)
	}
	return errors.Join(v.mergeWrittenKeys(scan, prefix, visit), scan.close())
}

func (v *View) mergeWrittenKeys(scan *tableScan, prefix []byte, visit func(key, value []byte) error) error {
	// The keys are listed after the tables, so they include every write in the tables.
	written := v.store.listKeysAfter(v.flushed.keys, prefix)
	visitWrittenKey := func() error {
		key := written[0]
		written = written[1:]
		value, found, err := v.Get(key)
		if !found {
			return err
		}
		return visit(key, value)
	}
	err := scan.visitRows(func(key, value []byte) error {
		key = key[prefixSize:]
		for len(written) > 0 {
			order := bytes.Compare(written[0], key)
			if order > 0 {
				break
			}
			if err := visitWrittenKey(); err != nil || order == 0 {
				return err
			}
		}
		return visit(key, value)
	})
	for err == nil && len(written) > 0 {
		err = visitWrittenKey()
	}
	return err
}

// openTableScan returns nil if only an iterator can read the range.
func (v *View) openTableScan(prefix []byte) (*tableScan, error) {
	if v.flushed.generation != v.generation {
		return nil, nil
	}
	state := v.store.state
	lower := v.encodeKey(prefix)
	upper := kv.PrefixEnd(lower)
	listTables := func() [][]pebble.SSTableInfo {
		// After an error levels is nil, and the scan uses an iterator.
		levels, _ := state.database.SSTables(pebble.WithKeyRangeFilter(lower, upper))
		return levels
	}
	// An iterator keeps the tables of its creation from being deleted. Those are the
	// listed ones if the lists before and after it are equal.
	levels := listTables()
	pin, err := state.database.NewIter(nil)
	if err != nil {
		return nil, err
	}
	scan := &tableScan{state: state, pin: pin, lower: lower, upper: upper}
	isSameLevel := func(left, right []pebble.SSTableInfo) bool {
		return slices.EqualFunc(left, right, func(left, right pebble.SSTableInfo) bool { return left.FileNum == right.FileNum })
	}
	if levels != nil && slices.EqualFunc(levels, listTables(), isSameLevel) {
		var isSupported bool
		if isSupported, err = scan.addLevels(levels); isSupported {
			return scan, nil
		}
	}
	return nil, errors.Join(err, scan.close())
}
