package control

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/replication/kv"
)

// recordTable keeps all records of one type both in the store and in memory. A
// record is immutable once put: a change puts a modified clone. Only the applying
// goroutine writes; any goroutine may read.
type recordTable[Key cmp.Ordered, Record proto.Message] struct {
	// keyType is the second byte of the store keys, after TagCore.
	keyType byte
	getKey  func(Record) Key
	// getName, if set, returns a unique secondary key that never changes.
	getName func(Record) string
	// getOwner, if set, returns the ID of the owning account, which never changes.
	getOwner func(Record) uint64
	// getSize, if set, returns the part of a record in the total of its owner. It requires getOwner.
	getSize func(Record) int
	// subsets are kept current by each change.
	subsets []*recordSubset[Key, Record]

	mutex   sync.RWMutex
	byKey   map[Key]Record
	byName  map[string]Record
	byOwner map[uint64][]Key
	// sizeByOwner has no zeros.
	sizeByOwner map[uint64]int
}

// recordSubset has the records of a table that satisfy isMember, so that a frequent search for them does not hold the
// table's mutex for a pass over all others. That mutex guards byKey.
type recordSubset[Key cmp.Ordered, Record proto.Message] struct {
	isMember func(Record) bool
	byKey    map[Key]Record
}

// addSubset precedes the first load.
func (table *recordTable[Key, Record]) addSubset(isMember func(Record) bool) *recordSubset[Key, Record] {
	subset := &recordSubset[Key, Record]{isMember: isMember}
	table.subsets = append(table.subsets, subset)
	return subset
}

var deterministicEncoding = proto.MarshalOptions{Deterministic: true}

// encodeRecord panics on failure, which requires a string that is not UTF-8. Every
// string of a record comes from a decoded command.
func encodeRecord(record proto.Message) []byte {
	encoded, err := deterministicEncoding.Marshal(record)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", record, err))
	}
	return encoded
}

func (table *recordTable[Key, Record]) encodeKey(key Key) []byte {
	return fmt.Append([]byte{byte(TagCore), table.keyType}, key)
}

func (table *recordTable[Key, Record]) load(store kv.Reader) error {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.byKey = map[Key]Record{}
	table.byName = map[string]Record{}
	table.byOwner = map[uint64][]Key{}
	table.sizeByOwner = map[uint64]int{}
	for _, subset := range table.subsets {
		subset.byKey = map[Key]Record{}
	}
	return kv.ScanPrefix(store, []byte{byte(TagCore), table.keyType}, func(key, value []byte) error {
		var record Record
		record = record.ProtoReflect().New().Interface().(Record)
		if err := proto.Unmarshal(value, record); err != nil {
			return fmt.Errorf("decode %T at key %q: %w", record, key, err)
		}
		table.indexRecord(record)
		return nil
	})
}

func (table *recordTable[Key, Record]) indexRecord(record Record) {
	key := table.getKey(record)
	if _, exists := table.byKey[key]; !exists && table.getOwner != nil {
		owner := table.getOwner(record)
		table.byOwner[owner] = append(table.byOwner[owner], key)
	}
	table.addSize(key, -1)
	table.byKey[key] = record
	table.addSize(key, 1)
	for _, subset := range table.subsets {
		if subset.isMember(record) {
			subset.byKey[key] = record
		} else {
			delete(subset.byKey, key)
		}
	}
	if table.getName != nil {
		table.byName[table.getName(record)] = record
	}
}

// addSize adds the size of the record with key, if it exists, times factor to the total of its owner.
func (table *recordTable[Key, Record]) addSize(key Key, factor int) {
	if table.getSize == nil {
		return
	}
	if record, exists := table.byKey[key]; exists {
		owner := table.getOwner(record)
		table.sizeByOwner[owner] += factor * table.getSize(record)
		if table.sizeByOwner[owner] == 0 {
			delete(table.sizeByOwner, owner)
		}
	}
}

func (table *recordTable[Key, Record]) getOwnedSize(owner uint64) int {
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	return table.sizeByOwner[owner]
}

func (table *recordTable[Key, Record]) put(store kv.Transaction, record Record) {
	store.Set(table.encodeKey(table.getKey(record)), encodeRecord(record))
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.indexRecord(record)
}

func (table *recordTable[Key, Record]) remove(store kv.Transaction, record Record) {
	key := table.getKey(record)
	store.Delete(table.encodeKey(key))
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.addSize(key, -1)
	delete(table.byKey, key)
	for _, subset := range table.subsets {
		delete(subset.byKey, key)
	}
	if table.getName != nil {
		delete(table.byName, table.getName(record))
	}
	if table.getOwner != nil {
		owner := table.getOwner(record)
		table.byOwner[owner] = slices.DeleteFunc(table.byOwner[owner], func(owned Key) bool { return owned == key })
	}
}

// get returns nil for an unknown key.
func (table *recordTable[Key, Record]) get(key Key) Record {
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	return table.byKey[key]
}

// find returns nil for an unknown name.
func (table *recordTable[Key, Record]) find(name string) Record {
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	return table.byName[name]
}

// listAll returns the records in key order.
func (table *recordTable[Key, Record]) listAll() []Record {
	return table.listMatching(func(Record) bool { return true })
}

// listMatching returns the records that satisfy isMatch in key order.
func (table *recordTable[Key, Record]) listMatching(isMatch func(Record) bool) []Record {
	table.mutex.RLock()
	var records []Record
	for _, record := range table.byKey {
		if isMatch(record) {
			records = append(records, record)
		}
	}
	table.mutex.RUnlock()
	return table.sortByKey(records)
}

// listSubset returns the records of subset in key order.
func (table *recordTable[Key, Record]) listSubset(subset *recordSubset[Key, Record]) []Record {
	table.mutex.RLock()
	records := slices.Collect(maps.Values(subset.byKey))
	table.mutex.RUnlock()
	return table.sortByKey(records)
}

// listOwned returns the records of owner in key order.
func (table *recordTable[Key, Record]) listOwned(owner uint64) []Record {
	table.mutex.RLock()
	var records []Record
	for _, key := range table.byOwner[owner] {
		records = append(records, table.byKey[key])
	}
	table.mutex.RUnlock()
	return table.sortByKey(records)
}

func (table *recordTable[Key, Record]) sortByKey(records []Record) []Record {
	// Reading each key once avoids a cache miss per comparison.
	type keyedRecord struct {
		key    Key
		record Record
	}
	keyed := make([]keyedRecord, len(records))
	for index, record := range records {
		keyed[index] = keyedRecord{table.getKey(record), record}
	}
	slices.SortFunc(keyed, func(left, right keyedRecord) int { return cmp.Compare(left.key, right.key) })
	for index := range keyed {
		records[index] = keyed[index].record
	}
	return records
}

func (table *recordTable[Key, Record]) isEmpty() bool {
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	return len(table.byKey) == 0
}
