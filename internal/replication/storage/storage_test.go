package storage

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/replication/kv/kvtest"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

var discardLogger = slog.New(slog.DiscardHandler)

func openTestState(t testing.TB, fileSystem vfs.FS) *State {
	state, err := OpenState(fileSystem, "state", 2, 1<<20, discardLogger)
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { testcheck.RequireNoError(t, state.Close()) })
	return state
}

func createReplicas(t testing.TB, state *State) {
	for group := range ids.GroupID(2) {
		testcheck.RequireNoError(
			t, state.Install(Replacement{Group: group, ReplicaID: 1, State: &pb.AppliedState{Index: 1}}),
		)
	}
}

func commitRow(t testing.TB, store *GroupStore, index uint64, key, value string) {
	transaction := store.Begin()
	defer transaction.Close()
	transaction.Set([]byte(key), []byte(value))
	testcheck.RequireNoError(t, transaction.Commit(&pb.AppliedState{Index: index}))
}

// expectView closes view.
func expectView(t *testing.T, view *View, expectedIndex uint64, expectedRows ...string) {
	t.Helper()
	defer view.Close()
	var rows []string
	testcheck.RequireNoError(t, kv.ScanPrefix(view, nil, func(key, value []byte) error {
		rows = append(rows, fmt.Sprintf("%s=%s", key, value))
		return nil
	}))
	if index := view.Record.State.GetIndex(); index != expectedIndex || !slices.Equal(rows, expectedRows) {
		t.Errorf("view has index %d and rows %q, expected %d and %q", index, rows, expectedIndex, expectedRows)
	}
}

func encodeDump(t testing.TB, keys ...string) []byte {
	rows := kv.NewMemory()
	for _, key := range keys {
		rows.Set([]byte(key), []byte("dumped"))
	}
	var dump bytes.Buffer
	testcheck.RequireNoError(t, WriteDump(&dump, &pb.SnapshotHeader{State: &pb.AppliedState{Index: 9}}, rows))
	return dump.Bytes()
}

func stageDump(t testing.TB, state *State, encoded []byte) (*StagedRows, error) {
	dump, err := NewDumpReader(bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	return state.Stage(t.Context(), dump)
}

func installDump(t testing.TB, state *State, keys ...string) {
	rows, err := stageDump(t, state, encodeDump(t, keys...))
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(
		t, state.Install(Replacement{Group: 0, ReplicaID: 2, State: &pb.AppliedState{Index: 9}, Rows: rows}),
	)
}

func simulatePowerLoss(fileSystem *vfs.MemFS) *vfs.MemFS {
	return fileSystem.CrashClone(vfs.CrashCloneCfg{})
}

func TestTransactionConformsBesideAnotherGroup(t *testing.T) {
	state := openTestState(t, vfs.NewMem())
	createReplicas(t, state)
	commitRow(t, state.GetGroup(1), 2, "", "other group")
	transaction := state.GetGroup(0).Begin()
	roundCount := 0
	kvtest.CheckTransaction(t, func() kv.Transaction {
		testcheck.RequireNoError(t, transaction.Commit(&pb.AppliedState{}))
		transaction.Close()
		if roundCount++; roundCount%50 == 0 {
			_, err := state.Flush()
			testcheck.RequireNoError(t, err)
		}
		transaction = state.GetGroup(0).Begin()
		return transaction
	})
	transaction.Close()
	expectView(t, state.GetGroup(1).OpenView(), 2, "=other group")
}

func TestViewIsUnaffectedByCommitInstallAndDeletion(t *testing.T) {
	state := openTestState(t, vfs.NewMem())
	createReplicas(t, state)
	store := state.GetGroup(0)
	commitRow(t, store, 2, "a", "first")
	first := store.OpenView()
	commitRow(t, store, 3, "b", "second")
	second := store.OpenView()
	installDump(t, state, "c")
	third := store.OpenView()
	testcheck.RequireNoError(t, state.Install(Replacement{Group: 0, Tombstone: &pb.Configuration{Index: 10}}))
	testcheck.RequireNoError(t, state.database.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	expectView(t, first, 2, "a=first")
	expectView(t, second, 3, "a=first", "b=second")
	expectView(t, third, 9, "c=dumped")
	expectView(t, store.OpenView(), 0)
}

func TestPowerLossRevertsRowsAndRecordToLastFlush(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	state := openTestState(t, fileSystem)
	createReplicas(t, state)
	commitRow(t, state.GetGroup(0), 2, "a", "flushed")
	records, err := state.Flush()
	testcheck.RequireNoError(t, err)
	commitRow(t, state.GetGroup(0), 3, "b", "unflushed")
	expectView(
		t, openTestState(t, simulatePowerLoss(fileSystem)).GetGroup(0).OpenView(), records[0].State.Index, "a=flushed",
	)
}

func TestInstallIsAtomicUnderPowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	state := openTestState(t, fileSystem)
	createReplicas(t, state)
	installDump(t, state, "old")
	_, err := stageDump(t, state, encodeDump(t, "abandoned"))
	testcheck.RequireNoError(t, err)

	fileSystem = simulatePowerLoss(fileSystem)
	state = openTestState(t, fileSystem)
	expectView(t, state.GetGroup(0).OpenView(), 9, "old=dumped")
	installDump(t, state, "new") // This reuses the generation of the abandoned rows.
	expectView(t, openTestState(t, simulatePowerLoss(fileSystem)).GetGroup(0).OpenView(), 9, "new=dumped")
}

func TestEveryTruncationAndBitFlipOfDumpIsRejected(t *testing.T) {
	state := openTestState(t, vfs.NewMem())
	encoded := encodeDump(t, "", "a", "b")
	for offset := range encoded {
		flipped := bytes.Clone(encoded)
		flipped[offset] ^= 0x10
		for _, damaged := range [][]byte{encoded[:offset], flipped} {
			if _, err := stageDump(t, state, damaged); !errors.Is(err, ErrCorruptDump) {
				t.Fatalf("staging a dump damaged at offset %d returned %v, expected %v", offset, err, ErrCorruptDump)
			}
		}
	}
}

func FuzzDumpReader(f *testing.F) {
	f.Add(encodeDump(f))
	f.Add(encodeDump(f, "", "a", "b"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		dump, err := NewDumpReader(bytes.NewReader(encoded))
		if err == nil {
			var keys []string
			for dump.Next() {
				keys = append(keys, string(dump.Key()))
			}
			if !slices.IsSorted(keys) {
				t.Errorf("keys %q are not in ascending order", keys)
			}
			err = dump.GetError()
		}
		if err != nil && !errors.Is(err, ErrCorruptDump) {
			t.Errorf("reading returned %v, expected nil or %v", err, ErrCorruptDump)
		}
	})
}

func TestLogSurvivesPowerLossAfterEveryWrite(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	log, err := OpenLog(fileSystem, "log", discardLogger)
	testcheck.RequireNoError(t, err)
	defer log.Close()
	newEntries := func(term uint64, indexes ...uint64) (entries []*raftpb.Entry) {
		for _, index := range indexes {
			entries = append(
				entries,
				&raftpb.Entry{Term: new(term), Index: new(index), Data: fmt.Appendf(nil, "%d/%d", term, index)},
			)
		}
		return entries
	}
	for _, step := range []struct {
		write    consensus.LogWrite
		expected []string
	}{
		{consensus.LogWrite{Entries: newEntries(1, 2, 3, 4, 5), Header: &pb.LogHeader{BaseIndex: 1, LastIndex: 5}}, []string{"1/2", "1/3", "1/4", "1/5"}},
		{consensus.LogWrite{Entries: newEntries(2, 4), Header: &pb.LogHeader{BaseIndex: 1, LastIndex: 4}}, []string{"1/2", "1/3", "2/4"}},
		{consensus.LogWrite{DeleteThrough: 3, Header: &pb.LogHeader{BaseIndex: 3, LastIndex: 4}}, []string{"2/4"}},
		{consensus.LogWrite{DeleteThrough: math.MaxUint64, Header: &pb.LogHeader{BaseIndex: 2, LastIndex: 2}}, nil},
		{consensus.LogWrite{Entries: newEntries(3, 3), Header: &pb.LogHeader{BaseIndex: 2, LastIndex: 3}}, []string{"3/3"}},
	} {
		otherGroup := consensus.LogWrite{Group: 1, DeleteThrough: math.MaxUint64, Header: &pb.LogHeader{}}
		testcheck.RequireNoError(t, log.Write([]consensus.LogWrite{step.write, otherGroup}))
		recovered, err := OpenLog(simulatePowerLoss(fileSystem), "log", discardLogger)
		testcheck.RequireNoError(t, err)
		_, entries, err := recovered.Load(0)
		testcheck.RequireNoError(t, errors.Join(err, recovered.Close()))
		var actual []string
		for _, entry := range entries {
			if label := fmt.Sprintf("%d/%d", entry.GetTerm(), entry.GetIndex()); label == string(entry.Data) {
				actual = append(actual, label)
			}
		}
		if !slices.Equal(actual, step.expected) {
			t.Fatalf("after header %v the log is %q, expected %q", step.write.Header, actual, step.expected)
		}
	}
}
