package storage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

func drawKey(random *rand.Rand) string {
	return fmt.Sprintf("%c%03d", 'a'+random.IntN(3), random.IntN(300))
}

func commitRandomRows(t *testing.T, random *rand.Rand, store *GroupStore) {
	transaction := store.Begin()
	defer transaction.Close()
	for range random.IntN(60) {
		if key := []byte(drawKey(random)); random.IntN(3) == 0 {
			transaction.Delete(key)
		} else {
			transaction.Set(key, []byte(strings.Repeat(fmt.Sprint(random.Uint32()), random.IntN(100))))
		}
	}
	testcheck.RequireNoError(t, transaction.Commit(&pb.AppliedState{}))
}

// expectScanEqualsIterator calls interleave once during the scan, and reports whether
// the scan could read the tables.
func expectScanEqualsIterator(t *testing.T, view *View, prefix string, interleave func()) (hasReadTables bool) {
	t.Helper()
	scan, err := view.openTableScan([]byte(prefix))
	testcheck.RequireNoError(t, err)
	if scan != nil {
		testcheck.RequireNoError(t, scan.close())
	}
	var expected, actual []string
	testcheck.RequireNoError(t, kv.ScanPrefix(view, []byte(prefix), func(key, value []byte) error {
		expected = append(expected, string(key)+"="+string(value))
		return nil
	}))
	testcheck.RequireNoError(t, view.Scan([]byte(prefix), func(key, value []byte) error {
		if actual = append(actual, string(key)+"="+string(value)); len(actual) == 1 {
			interleave()
		}
		return nil
	}))
	if !slices.Equal(actual, expected) {
		t.Fatalf("Scan(%q) returned %d rows that differ from the %d of an iterator", prefix, len(actual), len(expected))
	}
	return scan != nil
}

func TestScanEqualsIteratorAcrossFlushesCompactionsAndInstalls(t *testing.T) {
	tableScanCount, iteratorScanCount := 0, 0
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, state := rand.New(rand.NewPCG(seed, 0)), openTestState(t, vfs.NewMem())
			createReplicas(t, state)
			changeState := func() {
				switch group, choice := ids.GroupID(random.IntN(2)), random.IntN(40); {
				case choice == 0:
					keys := []string{drawKey(random), drawKey(random), "b150", "d"}
					slices.Sort(keys)
					rows, err := stageDump(t, state, encodeDump(t, slices.Compact(keys)...))
					testcheck.RequireNoError(t, err)
					testcheck.RequireNoError(t, rows.Amend(func(transaction kv.Transaction) error {
						transaction.Delete([]byte("b150"))
						return nil
					}))
					testcheck.RequireNoError(t, state.Install(Replacement{Group: group, ReplicaID: 1, State: &pb.AppliedState{}, Rows: rows}))
				case choice < 3:
					testcheck.RequireNoError(t, state.database.Compact(t.Context(), encodePrefix(0), encodePrefix(emptyGeneration), false))
				case choice < 7: // Pebble also flushes by itself.
					testcheck.RequireNoError(t, state.database.Flush())
				case choice < 13:
					_, err := state.Flush()
					testcheck.RequireNoError(t, err)
				default:
					commitRandomRows(t, random, state.GetGroup(group))
				}
			}
			views := make([]*View, 4)
			for index := range views {
				views[index] = state.GetGroup(0).OpenView()
				defer func() { _ = views[index].Close() }()
			}
			for range 200 {
				changeState()
				index := random.IntN(len(views))
				if random.IntN(3) == 0 {
					testcheck.RequireNoError(t, views[index].Close())
					views[index] = state.GetGroup(ids.GroupID(random.IntN(2))).OpenView()
				}
				if expectScanEqualsIterator(t, views[index], []string{"", "a", "b", "c1"}[random.IntN(4)], changeState) {
					tableScanCount++
				} else {
					iteratorScanCount++
				}
			}
		})
	}
	if tableScanCount < iteratorScanCount {
		t.Errorf("%d scans read tables and %d used an iterator, expected mostly the former", tableScanCount, iteratorScanCount)
	}
}

func TestScanFailsOnDamagedTable(t *testing.T) {
	directory := t.TempDir()
	state, err := OpenState(vfs.Default, directory, 2, 1<<20, discardLogger)
	testcheck.RequireNoError(t, err)
	defer state.Close()
	var keys []string
	for index := range 20_000 {
		keys = append(keys, fmt.Sprintf("a%05d", index))
	}
	rows, err := stageDump(t, state, encodeDump(t, keys...))
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, state.Install(Replacement{ReplicaID: 1, State: &pb.AppliedState{}, Rows: rows}))
	view := state.GetGroup(0).OpenView()
	defer view.Close()
	scan, err := view.openTableScan(nil)
	testcheck.RequireNoError(t, err)
	index := slices.IndexFunc(scan.runs, func(run *tableRun) bool { return len(run.unopened) > 0 })
	table := scan.runs[index].unopened[0]
	testcheck.RequireNoError(t, scan.close())

	file, err := os.OpenFile(state.getTablePath(table), os.O_WRONLY, 0)
	testcheck.RequireNoError(t, err)
	_, err = file.WriteAt([]byte("damage"), int64(table.Size/2))
	testcheck.RequireNoError(t, errors.Join(err, file.Close()))
	rowCount := 0
	err = view.Scan(nil, func(_, _ []byte) error {
		rowCount++
		return nil
	})
	if err == nil || rowCount == 0 || !strings.Contains(err.Error(), "checksum") {
		t.Errorf("Scan returned %v after %d rows, expected a checksum error in the middle", err, rowCount)
	}
}

func TestScanOmitsAbandonedRowsOfAReusedGeneration(t *testing.T) {
	state := openTestState(t, vfs.NewMem())
	rows, err := stageDump(t, state, encodeDump(t, "abandoned"))
	testcheck.RequireNoError(t, err)
	// A snapshot below the range deletion keeps compactions from applying it.
	defer state.database.NewSnapshot().Close()
	testcheck.RequireNoError(t, rows.Discard())
	state.lastGeneration.Store(rows.generation - 1) // As after a restart.
	createReplicas(t, state)
	commitRow(t, state.GetGroup(0), 2, "key", "value")
	view := state.GetGroup(0).OpenView()
	defer view.Close()
	expectScanEqualsIterator(t, view, "", func() {})
}
