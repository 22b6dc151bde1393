package storage

import (
	"context"
	"fmt"
	"maps"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

var modelKeys = []string{"a", "b", "c"}

func expectPointReads(t *rapid.T, reader kv.Reader, expectedRows map[string]string) {
	for _, key := range modelKeys {
		value, found, err := reader.Get([]byte(key))
		if expected, exists := expectedRows[key]; err != nil || found != exists || string(value) != expected {
			t.Fatalf("Get(%q) returned %q, %t and error %v, expected %q and %t", key, value, found, err, expected, exists)
		}
	}
}

// writeRandomRow changes rows like transaction.
func writeRandomRow(t *rapid.T, transaction kv.Transaction, rows map[string]string) {
	key := rapid.SampledFrom(modelKeys).Draw(t, "key")
	if rapid.Bool().Draw(t, "isDeletion") {
		transaction.Delete([]byte(key))
		delete(rows, key)
		return
	}
	rows[key] = strconv.Itoa(rapid.Int().Draw(t, "value"))
	transaction.Set([]byte(key), []byte(rows[key]))
}

func TestPointReadsAreUnaffectedByFlushes(test *testing.T) {
	rapid.Check(test, func(t *rapid.T) {
		state, err := OpenState(vfs.NewMem(), "state", 2, 1<<20, discardLogger)
		testcheck.RequireNoError(test, err)
		createReplicas(test, state)
		rows := map[string]string{}
		rowsByView := map[*View]map[string]string{}
		defer func() {
			for view := range rowsByView {
				testcheck.RequireNoError(test, view.Close())
			}
			testcheck.RequireNoError(test, state.Close())
		}()
		t.Repeat(map[string]func(*rapid.T){
			"commit": func(t *rapid.T) {
				transaction := state.GetGroup(0).Begin()
				defer transaction.Close()
				writeRandomRow(t, transaction, rows)
				if rapid.Bool().Draw(t, "flushesBeforeCommit") {
					_, err := state.Flush()
					testcheck.RequireNoError(test, err)
				}
				expectPointReads(t, transaction, rows)
				testcheck.RequireNoError(test, transaction.Commit(&pb.AppliedState{}))
			},
			"flush": func(*rapid.T) {
				_, err := state.Flush()
				testcheck.RequireNoError(test, err)
			},
			"flush a full memtable": func(*rapid.T) { testcheck.RequireNoError(test, state.database.Flush()) },
			"open a view":           func(*rapid.T) { rowsByView[state.GetGroup(0).OpenView()] = maps.Clone(rows) },
			"replace the replica": func(*rapid.T) {
				createReplicas(test, state)
				clear(rows)
			},
			"": func(t *rapid.T) {
				for view, expectedRows := range rowsByView {
					expectPointReads(t, view, expectedRows)
				}
			},
		})
	})
}

// checkRowMatchesIndex reads the row that each commit sets to its index.
func checkRowMatchesIndex(store *GroupStore) error {
	view := store.OpenView()
	defer view.Close()
	expected := strconv.FormatUint(view.Record.State.Index, 10)
	for range 20 {
		if value, _, err := view.Get([]byte("key")); err != nil || string(value) != expected {
			return fmt.Errorf("the row is %q with error %v, expected %q", value, err, expected) //nolint:errorlint // err may be nil.
		}
	}
	return nil
}

func TestPointReadsMatchTheirViewDuringConcurrentFlushes(t *testing.T) {
	state := openTestState(t, vfs.NewMem())
	createReplicas(t, state)
	store := state.GetGroup(0)
	commitRow(t, store, 1, "key", "1")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var readers errgroup.Group
	readers.Go(func() (err error) {
		for err == nil && ctx.Err() == nil {
			err = checkRowMatchesIndex(store)
		}
		return err
	})
	for index := uint64(2); index < 200; index++ {
		commitRow(t, store, index, "key", strconv.FormatUint(index, 10))
		_, err := state.Flush()
		testcheck.RequireNoError(t, err)
	}
	cancel()
	testcheck.RequireNoError(t, readers.Wait())
}
