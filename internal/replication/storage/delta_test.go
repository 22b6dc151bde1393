package storage

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

func TestDeltasProduceTheLastView(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	header := &pb.SnapshotHeader{State: &pb.AppliedState{}}
	rows := kv.NewMemory()
	rows.Set([]byte{5}, []byte("dumped"))
	var snapshot bytes.Buffer
	testcheck.RequireNoError(t, WriteDump(&snapshot, header, rows))
	state := openTestState(t, vfs.NewMem())
	installSnapshot := func(encoded []byte) error {
		dump, err := NewDumpReader(bytes.NewReader(encoded))
		testcheck.RequireNoError(t, err)
		staged, err := state.Stage(t.Context(), dump)
		testcheck.RequireNoError(t, err)
		lastHeader, err := staged.ApplyDeltas(dump)
		if err != nil {
			return err
		}
		return state.Install(Replacement{ReplicaID: 1, State: lastHeader.State, Rows: staged})
	}
	for range 10 {
		previous := rows.Clone()
		for range 10 {
			rows.Delete([]byte{byte(random.IntN(20))})
			value := bytes.Repeat([]byte{byte(random.IntN(2))}, random.IntN(3)*deltaBatchBytes/6)
			rows.Set([]byte{byte(random.IntN(20))}, value)
		}
		header.State.Index++
		testcheck.RequireNoError(t, WriteDelta(&snapshot, header, previous, rows))
		testcheck.RequireNoError(t, installSnapshot(snapshot.Bytes()))

		var expected, actual bytes.Buffer
		view := state.GetGroup(0).OpenView()
		testcheck.RequireNoError(t, errors.Join(WriteDump(&expected, header, rows),
			WriteDump(&actual, &pb.SnapshotHeader{State: view.Record.State}, view), view.Close()))
		if !bytes.Equal(actual.Bytes(), expected.Bytes()) {
			t.Fatalf("the store after delta %d differs from its source", header.State.Index)
		}
	}
	if err := installSnapshot(snapshot.Bytes()[:snapshot.Len()-1]); !errors.Is(err, ErrCorruptDump) {
		t.Errorf("a truncated delta returned %v, expected %v", err, ErrCorruptDump)
	}
}
