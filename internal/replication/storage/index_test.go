package storage

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const indexedShardCount = 3

var testIndex = &kv.Index{
	Format: "test", Tables: []byte("ov"),
	AppendValue: func(buffer, _, value []byte) []byte { return append(buffer, value...) },
}

type fatalReporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func requireNoError(t fatalReporter, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// indexedStore is a State with the expected rows of each shard. A shard without a replica has a nil map.
type indexedStore struct {
	t          fatalReporter
	fileSystem *vfs.MemFS
	state      *State
	rows       [indexedShardCount]map[string]string
	// history has the rows of each shard by applied index, for the state after a crash.
	history   map[uint64]map[string]string
	lastIndex uint64
}

func newIndexedStore(t fatalReporter) *indexedStore {
	store := &indexedStore{t: t, fileSystem: vfs.NewCrashableMem(), history: map[uint64]map[string]string{}}
	store.openState(testIndex)
	for shard := range ids.ShardID(indexedShardCount) {
		store.installRows(shard, nil, map[string]string{})
	}
	return store
}

func (store *indexedStore) openState(index *kv.Index) {
	var err error
	store.state, err = OpenIndexedState(store.fileSystem, "state", indexedShardCount+1, 1<<20, index, discardLogger)
	requireNoError(store.t, err)
	for shard := range ids.ShardID(indexedShardCount) {
		store.rows[shard] = store.history[store.state.GetGroup(shard.Group()).GetRecord().GetState().GetIndex()]
	}
}

func (store *indexedStore) closeState() { requireNoError(store.t, store.state.Close()) }

func (store *indexedStore) recordRows(shard ids.ShardID, rows map[string]string) *pb.AppliedState {
	store.lastIndex++
	store.rows[shard] = rows
	store.history[store.lastIndex] = rows
	return &pb.AppliedState{Index: store.lastIndex}
}

func applyChanges(transaction kv.Transaction, rows, changes map[string]string) {
	for key, value := range changes {
		if value == "" {
			transaction.Delete([]byte(key))
			delete(rows, key)
		} else {
			transaction.Set([]byte(key), []byte(value))
			rows[key] = value
		}
	}
}

// commitChanges deletes the keys with an empty value.
func (store *indexedStore) commitChanges(shard ids.ShardID, changes map[string]string) {
	if store.rows[shard] == nil {
		return
	}
	transaction := store.state.GetGroup(shard.Group()).Begin()
	defer transaction.Close()
	rows := maps.Clone(store.rows[shard])
	applyChanges(transaction, rows, changes)
	requireNoError(store.t, transaction.Commit(store.recordRows(shard, rows)))
}

func (store *indexedStore) stageRows(shard ids.ShardID, changes map[string]string) (*StagedRows, map[string]string) {
	source := kv.NewMemory()
	rows := map[string]string{}
	applyChanges(source, rows, changes)
	var encoded bytes.Buffer
	header := &pb.SnapshotHeader{Group: uint32(shard.Group()), State: &pb.AppliedState{}}
	requireNoError(store.t, WriteDump(&encoded, header, source))
	dump, err := NewDumpReader(&encoded)
	requireNoError(store.t, err)
	staged, err := store.state.Stage(context.Background(), dump)
	requireNoError(store.t, err)
	return staged, rows
}

func (store *indexedStore) installRows(shard ids.ShardID, staged *StagedRows, rows map[string]string) {
	replacement := Replacement{Group: shard.Group(), ReplicaID: 1, Rows: staged, State: store.recordRows(shard, rows)}
	requireNoError(store.t, store.state.Install(replacement))
}

// writeDeletedKeys leaves enough deletion markers from key number first on for an empty range that survives a split.
func (store *indexedStore) writeDeletedKeys(shard ids.ShardID, first int) {
	changes := map[string]string{}
	for index := range 4 * minDeletedKeyCount {
		changes[fmt.Sprintf("o%02d-%04d", first+index/minDeletedKeyCount, index)] = ""
	}
	store.commitChanges(shard, changes)
}

// listRows returns the rows of shards from lower to before upper, after a seek to start.
func (store *indexedStore) listRows(shards []ids.ShardID, lower, upper, start string) (rows []string) {
	view, err := store.state.OpenShardsView(shards)
	requireNoError(store.t, err)
	defer view.Close()
	iterator, err := view.NewIterator([]byte(lower), []byte(upper))
	requireNoError(store.t, err)
	iterator.First()
	for isValid := iterator.SeekGE([]byte(start)); isValid; isValid = iterator.Next() {
		rows = append(rows, fmt.Sprintf("%s=%s", iterator.Key(), iterator.Value()))
	}
	requireNoError(store.t, iterator.Close())
	return rows
}

func (store *indexedStore) checkRows(shards []ids.ShardID, lower, upper, start string) {
	var expected []string
	for _, shard := range shards {
		for key, value := range store.rows[shard] {
			if max(lower, start) <= key && key < upper {
				expected = append(expected, key+"="+value)
			}
		}
	}
	slices.Sort(expected)
	actual := store.listRows(shards, lower, upper, start)
	compareKeys := func(left, right string) int { return strings.Compare(left[:len("o00-0000")], right[:len("o00-0000")]) }
	if !slices.IsSortedFunc(actual, compareKeys) || !slices.Equal(slices.Sorted(slices.Values(actual)), expected) {
		store.t.Fatalf("shards %v have %q in [%q, %q) from %q, expected %q", shards, actual, lower, upper, start, expected)
	}
}

// checkEntryCount finds entries that outlive their rows.
func (store *indexedStore) checkEntryCount() {
	expectedCount := 0
	for _, rows := range store.rows {
		for key := range rows {
			expectedCount += bytes.Count(testIndex.Tables, []byte(key[:1]))
		}
	}
	entryCount := 0
	entries := store.state.newRowReader(store.state.database, indexGeneration)
	requireNoError(store.t, kv.ScanRange(entries, []byte{0}, nil, func(_, _ []byte) error {
		entryCount++
		return nil
	}))
	if entryCount != expectedCount {
		store.t.Fatalf("the index has %d entries, expected %d", entryCount, expectedCount)
	}
}

func drawKey(t *rapid.T, table string) string {
	return fmt.Sprintf("%s%02d-%04d", table, rapid.IntRange(0, 9).Draw(t, "group"), rapid.IntRange(0, 2).Draw(t, "number"))
}

func drawChanges(t *rapid.T) map[string]string {
	changes := map[string]string{}
	for range rapid.IntRange(1, 6).Draw(t, "changeCount") {
		key := drawKey(t, rapid.SampledFrom([]string{"o", "o", "o", "s", "v"}).Draw(t, "table"))
		changes[key] = rapid.SampledFrom([]string{"", "a", "b"}).Draw(t, "value")
	}
	return changes
}

func (store *indexedStore) checkRandomRange(t *rapid.T) {
	isRemoved := func(shard ids.ShardID) bool { return store.rows[shard] == nil }
	shards := rapid.SliceOfDistinct(rapid.SampledFrom([]ids.ShardID{0, 1, 2}), rapid.ID).Draw(t, "shards")
	shards = slices.DeleteFunc(shards, isRemoved)
	table := rapid.SampledFrom([]string{"o", "o", "v"}).Draw(t, "table")
	if len(shards) > 0 && store.state.index != nil {
		store.checkRows(shards, table, table+"~", "")
		store.checkRows(shards, drawKey(t, table), drawKey(t, table), drawKey(t, table)+"\x00")
	}
}

func TestIndexEqualsTheRowsOfItsShards(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store := newIndexedStore(t)
		defer func() { store.closeState() }()
		drawShard := func(t *rapid.T) ids.ShardID {
			return ids.ShardID(rapid.IntRange(0, indexedShardCount-1).Draw(t, "shard"))
		}
		commitChanges := func(t *rapid.T) { store.commitChanges(drawShard(t), drawChanges(t)) }
		t.Repeat(map[string]func(*rapid.T){
			"":                store.checkRandomRange,
			"commit":          commitChanges,
			"commit again":    commitChanges,
			"delete a range":  func(t *rapid.T) { store.writeDeletedKeys(drawShard(t), rapid.IntRange(0, 6).Draw(t, "first")) },
			"finish removals": func(*rapid.T) { store.state.backgroundTasks.Wait() },
			"write a run": func(t *rapid.T) {
				changes := map[string]string{}
				for number := range 3 * entriesPerSeek {
					changes[fmt.Sprintf("o05-%04d", number)] = "run"
				}
				store.commitChanges(drawShard(t), changes)
			},
			"receive a snapshot": func(t *rapid.T) {
				shard := drawShard(t)
				staged, rows := store.stageRows(shard, drawChanges(t))
				requireNoError(t, staged.Amend(func(transaction kv.Transaction) error {
					applyChanges(transaction, rows, drawChanges(t))
					return nil
				}))
				switch rapid.SampledFrom([]string{"install", "discard", "abandon"}).Draw(t, "outcome") {
				case "install":
					store.installRows(shard, staged, rows)
				case "discard":
					requireNoError(t, staged.Discard())
				}
			},
			"remove a replica": func(t *rapid.T) {
				shard := drawShard(t)
				requireNoError(t, store.state.Install(Replacement{Group: shard.Group(), Tombstone: &pb.Configuration{}}))
				store.rows[shard] = nil
			},
			"restart": func(t *rapid.T) {
				crashed := store.fileSystem.CrashClone(vfs.CrashCloneCfg{})
				store.closeState()
				if rapid.Bool().Draw(t, "hasCrashed") {
					store.fileSystem = crashed
				}
				store.openState(rapid.SampledFrom([]*kv.Index{testIndex, testIndex, nil}).Draw(t, "index"))
				if store.state.index != nil {
					store.checkEntryCount()
				}
			},
		})
	})
}

func countSteps(t *testing.T, store *indexedStore) int {
	view, err := store.state.OpenShardsView([]ids.ShardID{0, 1, 2})
	requireNoError(t, err)
	defer view.Close()
	iterator, err := view.NewIterator([]byte("o"), []byte("p"))
	requireNoError(t, err)
	for isValid := iterator.First(); isValid; {
		isValid = iterator.Next()
	}
	stepCount := iterator.(*indexIterator).entries.iterator.Stats().ForwardStepCount[pebble.InternalIterCall]
	requireNoError(t, iterator.Close())
	store.state.backgroundTasks.Wait()
	return stepCount
}

func TestOnlyTheFirstIteratorStepsOverDeletedKeys(t *testing.T) {
	store := newIndexedStore(t)
	defer store.closeState()
	store.commitChanges(0, map[string]string{"o00-0000": "first", "o09-0000": "last"})
	store.writeDeletedKeys(1, 2)
	if stepCount := countSteps(t, store); stepCount < 4*minDeletedKeyCount {
		t.Fatalf("the first iterator took %d steps, expected one per deleted key", stepCount)
	}
	store.commitChanges(2, map[string]string{"o04-0000": "inserted"})
	if stepCount := countSteps(t, store); stepCount > 10 {
		t.Errorf("the second iterator took %d steps, expected at most 10", stepCount)
	}
	store.checkRows([]ids.ShardID{0, 1, 2}, "o", "p", "")
}

// Each round races an insertion with the confirmation of the range around it.
func TestEmptyRangeHidesNoConcurrentInsertion(t *testing.T) {
	store := newIndexedStore(t)
	defer store.closeState()
	random := rand.New(rand.NewPCG(1, 0))
	for range 3000 {
		key := fmt.Sprintf("o%02d-0000", random.IntN(10))
		candidate := emptyRange{
			lower: encodeIndexBound([]byte("o")), upper: encodeIndexBound([]byte("p")), deletedKeyCount: 1 << 20,
		}
		store.state.recordEmptyRanges([]emptyRange{candidate})
		store.commitChanges(0, map[string]string{key: "inserted"})
		store.checkRows([]ids.ShardID{0}, "o", "p", "")
		store.state.backgroundTasks.Wait()
		store.checkRows([]ids.ShardID{0}, "o", "p", "")
		store.commitChanges(0, map[string]string{key: ""})
		store.state.backgroundTasks.Wait()
		store.state.emptyRanges.list.Store(nil)
	}
}
