package kv

import (
	"bytes"

	"github.com/google/btree"
)

// memoryTreeDegree is small because every write after a Clone copies one node
// per level.
const memoryTreeDegree = 8

type memoryRow struct{ key, value []byte }

// Memory is an in-memory store for tests and simulation. Reads may run
// concurrently with each other; Set, Delete and Clone need exclusive access.
type Memory struct {
	tree *btree.BTreeG[memoryRow]
}

// NewMemory returns an empty store.
func NewMemory() *Memory {
	return &Memory{tree: btree.NewG(memoryTreeDegree, func(left, right memoryRow) bool {
		return bytes.Compare(left.key, right.key) < 0
	})}
}

// Clone returns an independent copy in constant time. The two stores may then be
// used concurrently.
func (m *Memory) Clone() *Memory { return &Memory{tree: m.tree.Clone()} }

// GetRowCount returns the number of keys.
func (m *Memory) GetRowCount() int { return m.tree.Len() }

// Get implements Reader.
func (m *Memory) Get(key []byte) ([]byte, bool, error) {
	row, found := m.tree.Get(memoryRow{key: key})
	return bytes.Clone(row.value), found, nil
}

// Set implements Transaction.
func (m *Memory) Set(key, value []byte) {
	m.tree.ReplaceOrInsert(memoryRow{key: bytes.Clone(key), value: append([]byte{}, value...)})
}

// Delete implements Transaction.
func (m *Memory) Delete(key []byte) { m.tree.Delete(memoryRow{key: key}) }

// NewIterator implements Reader.
func (m *Memory) NewIterator(lower, upper []byte) (Iterator, error) {
	return &memoryIterator{tree: m.tree, lower: bytes.Clone(lower), upper: bytes.Clone(upper)}, nil
}

type memoryIterator struct {
	tree         *btree.BTreeG[memoryRow]
	lower, upper []byte
	row          memoryRow
	isValid      bool
}

func (i *memoryIterator) First() bool { return i.seek(i.lower, true) }

func (i *memoryIterator) SeekGE(key []byte) bool {
	if bytes.Compare(key, i.lower) < 0 {
		key = i.lower
	}
	return i.seek(key, true)
}

func (i *memoryIterator) Next() bool { return i.isValid && i.seek(i.row.key, false) }

func (i *memoryIterator) seek(key []byte, isInclusive bool) bool {
	i.isValid = false
	i.tree.AscendGreaterOrEqual(memoryRow{key: key}, func(row memoryRow) bool {
		if !isInclusive && bytes.Equal(row.key, key) {
			return true
		}
		i.row = row
		i.isValid = i.upper == nil || bytes.Compare(row.key, i.upper) < 0
		return false
	})
	return i.isValid
}

func (i *memoryIterator) Key() []byte   { return i.row.key }
func (i *memoryIterator) Value() []byte { return i.row.value }
func (i *memoryIterator) Close() error  { return nil }
