package storage

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

func formatVersionKey(index int) []byte { return fmt.Appendf(nil, "v%06d", index) }

func openTestGroup(t *testing.T) *GroupStore {
	state := openTestState(t, vfs.NewMem())
	createReplicas(t, state)
	return state.GetGroup(1)
}

func commitTransaction(t *testing.T, store *GroupStore, modify func(*Transaction)) {
	transaction := store.Begin()
	defer transaction.Close()
	modify(transaction)
	testcheck.RequireNoError(t, transaction.Commit(&pb.AppliedState{}))
}

// countStepsToEnd requires that the table of formatVersionKey has no row from lower on.
func countStepsToEnd(t *testing.T, transaction *Transaction, lower []byte) int {
	iterator, err := transaction.NewIterator(lower, []byte("w"))
	testcheck.RequireNoError(t, err)
	if iterator.First() {
		t.Fatalf("the seek from %q found %q, expected no row", lower, iterator.Key())
	}
	stepCount := iterator.(*transactionIterator).entries.moveCount
	testcheck.RequireNoError(t, iterator.Close())
	return stepCount
}

// The sequence is that of a delete marker in a suspended bucket, after all versions of its key were removed.
func TestSeekDoesNotStepOverRowsThatEarlierEntriesDeleted(t *testing.T) {
	const rowCount = 20_000
	for name, getDeletedIndex := range map[string]func(int) int{
		"ascending":  func(step int) int { return 1 + step },
		"descending": func(step int) int { return rowCount - step },
	} {
		t.Run(name, func(t *testing.T) {
			store := openTestGroup(t)
			commitTransaction(t, store, func(transaction *Transaction) {
				for step := range rowCount {
					transaction.Set(formatVersionKey(1+step), nil)
				}
			})
			for first := 0; first < rowCount; first += 1000 {
				commitTransaction(t, store, func(transaction *Transaction) {
					for step := first; step < first+1000; step++ {
						transaction.Delete(formatVersionKey(getDeletedIndex(step)))
					}
				})
			}
			commitTransaction(t, store, func(transaction *Transaction) {
				stepCount := 0
				for range 20 {
					transaction.Set(formatVersionKey(0), nil)
					transaction.Delete(formatVersionKey(0))
					stepCount += countStepsToEnd(t, transaction, formatVersionKey(0))
				}
				if stepCount > 4*deletionsPerProbe {
					t.Errorf("20 seeks took %d steps, expected at most %d", stepCount, 4*deletionsPerProbe)
				}
			})
		})
	}
}

// deleteRows creates the rows from index 1000 on, and deletes them in batches. order is a permutation of their offsets.
func deleteRows(t *testing.T, store *GroupStore, order []int) {
	createRows(t, store, len(order))
	deleteOffsets(t, store, order)
}

func createRows(t *testing.T, store *GroupStore, rowCount int) {
	commitTransaction(t, store, func(transaction *Transaction) {
		for offset := range rowCount {
			transaction.Set(formatVersionKey(1000+offset), nil)
		}
	})
	// The snapshot keeps the deleted rows from being dropped, as an older table with their values does.
	snapshot := store.database.NewSnapshot()
	t.Cleanup(func() { testcheck.RequireNoError(t, snapshot.Close()) })
}

func deleteOffsets(t *testing.T, store *GroupStore, order []int) {
	for batch := range slices.Chunk(order, 1000) {
		commitTransaction(t, store, func(transaction *Transaction) {
			for _, offset := range batch {
				transaction.Delete(formatVersionKey(1000 + offset))
			}
		})
	}
}

func listOffsets(count int) (offsets []int) {
	for offset := range count {
		offsets = append(offsets, offset)
	}
	return offsets
}

func expectShortSeek(t *testing.T, store *GroupStore) {
	commitTransaction(t, store, func(transaction *Transaction) {
		if stepCount := countStepsToEnd(t, transaction, formatVersionKey(1000)); stepCount > 4*deletionsPerProbe {
			t.Errorf("the seek took %d steps, expected at most %d", stepCount, 4*deletionsPerProbe)
		}
	})
}

func TestSeekDoesNotStepOverRowsThatWereDeletedBeforeARestart(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	state := openTestState(t, fileSystem)
	createReplicas(t, state)
	deleteRows(t, state.GetGroup(1), listOffsets(2*deletionsPerSample))
	revived := formatVersionKey(1000 + deletionsPerSample - 1) // It is a sample.
	commitTransaction(t, state.GetGroup(1), func(transaction *Transaction) { transaction.Set(revived, nil) })
	_, err := state.Flush()
	testcheck.RequireNoError(t, err)

	store := openTestState(t, fileSystem.CrashClone(vfs.CrashCloneCfg{})).GetGroup(1)
	commitTransaction(t, store, func(transaction *Transaction) {
		if _, found, err := transaction.Get(revived); !found || err != nil {
			t.Errorf("Get(%q) returned %v and %v, expected true and nil", revived, found, err)
		}
		transaction.Delete(revived)
	})
	expectShortSeek(t, store)
}

// The samples are the first keys, and the last deletions are too few for a probe.
func TestSeekDoesNotStepOverRowsWhoseDeletionARestartInterrupted(t *testing.T) {
	const rowCount, stride = 4 * deletionsPerSample, 200
	var earlyOffsets, lateOffsets []int
	for offset := range rowCount {
		if offset%stride == 0 {
			lateOffsets = append(lateOffsets, offset)
		} else {
			earlyOffsets = append(earlyOffsets, offset)
		}
	}
	for index := range len(earlyOffsets) / deletionsPerSample {
		sampleIndex := (index+1)*deletionsPerSample - 1
		earlyOffsets[index], earlyOffsets[sampleIndex] = earlyOffsets[sampleIndex], earlyOffsets[index]
	}
	fileSystem := vfs.NewCrashableMem()
	state := openTestState(t, fileSystem)
	createReplicas(t, state)
	createRows(t, state.GetGroup(1), rowCount)
	deleteOffsets(t, state.GetGroup(1), earlyOffsets)
	_, err := state.Flush()
	testcheck.RequireNoError(t, err)

	store := openTestState(t, fileSystem.CrashClone(vfs.CrashCloneCfg{})).GetGroup(1)
	deleteOffsets(t, store, lateOffsets)
	expectShortSeek(t, store)
}

func TestInsertionsAtOneEndKeepADeletedRange(t *testing.T) {
	store := openTestGroup(t)
	deleteRows(t, store, listOffsets(2*deletionsPerSample))
	commitTransaction(t, store, func(transaction *Transaction) {
		for index := range 40 {
			transaction.Set(formatVersionKey(index), nil)
		}
	})
	expectShortSeek(t, store)
}

// In both orders, the gaps between the remaining rows join only in the last entries.
func TestSeekDoesNotStepOverRowsThatWereDeletedOutOfOrder(t *testing.T) {
	const rowCount, stride = 50_000, 100
	strided := listOffsets(rowCount)
	slices.SortStableFunc(strided, func(left, right int) int { return min(right%stride, 1) - min(left%stride, 1) })
	for name, order := range map[string][]int{"random": rand.New(rand.NewPCG(1, 2)).Perm(rowCount), "strided": strided} {
		t.Run(name, func(t *testing.T) {
			store := openTestGroup(t)
			deleteRows(t, store, order)
			transaction := store.Begin()
			defer transaction.Close()
			if stepCount := countStepsToEnd(t, transaction, formatVersionKey(0)); stepCount > rowCount/2 {
				t.Errorf("the seek took %d steps, expected at most %d", stepCount, rowCount/2)
			}
		})
	}
}

// A sixteenth of the rows is written again, in the gaps that the probes have recorded.
func TestProbedGapsHideNoRow(t *testing.T) {
	const rowCount = 20_000
	store := openTestGroup(t)
	random := rand.New(rand.NewPCG(5, 6))
	rows := map[string]bool{}
	commitTransaction(t, store, func(transaction *Transaction) {
		for index := range rowCount {
			transaction.Set(formatVersionKey(index), nil)
			rows[string(formatVersionKey(index))] = true
		}
	})
	order := random.Perm(rowCount)
	for batch := range slices.Chunk(slices.Concat(order, order), 400) {
		commitTransaction(t, store, func(transaction *Transaction) {
			for _, index := range batch {
				transaction.Delete(formatVersionKey(index))
				delete(rows, string(formatVersionKey(index)))
				if len(rows) < rowCount/16 && random.IntN(16) == 0 {
					key := formatVersionKey(random.IntN(rowCount))
					transaction.Set(key, nil)
					rows[string(key)] = true
				}
			}
			if len(rows) < rowCount/8 {
				expectRowsInRange(t, transaction, rows, formatVersionKey(random.IntN(100)), []byte("w"))
			}
		})
	}
}

func TestDeletedRangesOfAllGroupsHaveAMemoryLimit(t *testing.T) {
	store := openTestGroup(t)
	store.state.deletedRangeBytes.Store(maxTotalRangeBytes + 1)
	longest := newKeyRange([]byte("longest"), 1<<20)
	commitTransaction(t, store, func(transaction *Transaction) {
		transaction.deletedRanges.addRange(longest)
		for index := range minGroupRangeBytes / rangeOverheadBytes {
			transaction.deletedRanges.addRange(newKeyRange(formatVersionKey(index), index))
		}
	})
	_, hasLongest := store.deletedRanges.findContaining(longest.lower)
	if store.deletedRangeBytes > minGroupRangeBytes || !hasLongest {
		t.Errorf("the ranges have %d bytes, and the longest: %v; expected at most %d bytes with it",
			store.deletedRangeBytes, hasLongest, minGroupRangeBytes)
	}
}

func TestRemovedReplicaReleasesItsDeletedRanges(t *testing.T) {
	store := openTestGroup(t)
	commitTransaction(t, store, func(transaction *Transaction) {
		transaction.deletedRanges.addRange(newKeyRange([]byte("key"), minDeletedRowCount))
	})
	testcheck.RequireNoError(t, store.state.Install(Replacement{Group: store.group, Tombstone: &pb.Configuration{}}))
	if byteCount := store.state.deletedRangeBytes.Load(); byteCount != 0 {
		t.Errorf("the ranges of all groups have %d bytes, expected 0", byteCount)
	}
}

func TestGetDoesNotStepOverEarlierValuesOfDeletedKey(t *testing.T) {
	const cycleCount = 2000
	commitTransaction(t, openTestGroup(t), func(transaction *Transaction) {
		key := []byte("index")
		for range cycleCount {
			transaction.Set(key, nil)
			transaction.Delete(key)
			if _, found, err := transaction.Get(key); found || err != nil {
				t.Fatalf("Get of a deleted key returned %v and %v, expected false and nil", found, err)
			}
		}
		stepCount := transaction.pointIterator.Stats().ForwardStepCount[pebble.InternalIterCall]
		if stepCount > cycleCount*minDeletedRowCount {
			t.Errorf("%d calls took %d steps, expected at most %d each", cycleCount, stepCount, minDeletedRowCount)
		}
	})
}

func expectRowsInRange(t *testing.T, transaction *Transaction, rows map[string]bool, lower, upper []byte) {
	var actualKeys []string
	testcheck.RequireNoError(t, kv.ScanRange(transaction, lower, upper, func(key, _ []byte) error {
		actualKeys = append(actualKeys, string(key))
		return nil
	}))
	expectedKeys := slices.DeleteFunc(slices.Sorted(maps.Keys(rows)), func(key string) bool {
		return key < string(lower) || key >= string(upper)
	})
	if !slices.Equal(actualKeys, expectedKeys) {
		t.Fatalf("the keys from %q to %q are %q, expected %q", lower, upper, actualKeys, expectedKeys)
	}
}

func TestDeletedRangesHideNoRow(t *testing.T) {
	store := openTestGroup(t)
	random := rand.New(rand.NewPCG(3, 4))
	drawKey := func(index int) []byte { return append(formatVersionKey(index), make([]byte, random.IntN(2))...) }
	committedRows := map[string]bool{}
	for range 150 {
		rows := maps.Clone(committedRows)
		transaction := store.Begin()
		for range 12 {
			first := random.IntN(200)
			key := drawKey(first)
			switch random.IntN(4) {
			case 0:
				transaction.Set(key, nil)
				rows[string(key)] = true
			case 1:
				stride := random.IntN(2)
				for offset := range random.IntN(100) {
					key = drawKey(first + offset*stride)
					transaction.Delete(key)
					delete(rows, string(key))
				}
			case 2:
				expectRowsInRange(t, transaction, rows, key, drawKey(first+random.IntN(100)))
			}
			if _, found, err := transaction.Get(key); err != nil || found != rows[string(key)] {
				t.Fatalf("Get(%q) returned %v and %v, expected %v", key, found, err, rows[string(key)])
			}
		}
		if random.IntN(10) > 0 {
			testcheck.RequireNoError(t, transaction.Commit(&pb.AppliedState{}))
			committedRows = rows
		}
		transaction.Close()
	}
}

func TestIteratorRecordsNoRangeAfterALaterSet(t *testing.T) {
	commitTransaction(t, openTestGroup(t), func(transaction *Transaction) {
		for index := range 2 * minDeletedRowCount {
			transaction.Delete(formatVersionKey(index))
		}
		iterator, err := transaction.NewIterator(nil, nil)
		testcheck.RequireNoError(t, err)
		transaction.Set(formatVersionKey(1), nil)
		iterator.First()
		testcheck.RequireNoError(t, iterator.Close())
		expectRowsInRange(t, transaction, map[string]bool{string(formatVersionKey(1)): true}, nil, []byte("w"))
	})
}
