package archive

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/replication/storage"
	"github.com/nimbara/nimbara/proto/backuppb"
	"github.com/nimbara/nimbara/proto/replicationpb"
)

// FuzzLoad gives the payloads valid checksums unless areFramed is set, so that the input reaches every parser.
func FuzzLoad(f *testing.F) {
	const firstOffset = int64(len(changesMagic))
	markers := appendFrame(nil, firstOffset, changeFrame{id: 1}.encodePayload())
	secondOffset := firstOffset + int64(len(markers))
	markers = appendFrame(markers, secondOffset, changeFrame{id: 2, previousID: 1, group: 1}.encodePayload())
	changesOffset := firstOffset + int64(len(markers))

	rows := kv.AppendChange(kv.AppendChange(nil, kv.Change{Key: []byte("a"), Value: []byte("1")}), kv.Change{IsDeletion: true})
	changesSeed := changeFrame{id: 3, previousID: 2, group: 1, rows: rows}.encodePayload()
	checkpointSeed, err := proto.Marshal(&backuppb.Checkpoint{
		IsRestorePoint: true, ChangesEnd: changesOffset + int64(frameHeaderSize+len(changesSeed)),
		LastFrameOffset: changesOffset, LastFrameId: 3,
		ChainStarts: []int64{firstOffset, secondOffset}, RecoveryEpochs: []uint64{0, 0}, Indexes: []uint64{1, 2}, TimeOffsets: []int64{0, 0},
	})
	testcheck.RequireNoError(f, err)
	f.Add(changesSeed, checkpointSeed, false)
	f.Add(appendFrame(nil, changesOffset, changesSeed), appendFrame(nil, int64(len(pointsMagic)), checkpointSeed), true)

	f.Fuzz(func(t *testing.T, changes, checkpoint []byte, areFramed bool) {
		isSeed := bytes.Equal(changes, changesSeed) && bytes.Equal(checkpoint, checkpointSeed) && !areFramed
		if !areFramed {
			changes = appendFrame(nil, changesOffset, changes)
			checkpoint = appendFrame(nil, int64(len(pointsMagic)), checkpoint)
		}
		directory := t.TempDir()
		for name, content := range map[string][]byte{
			formatFileName(0, changesSuffix):                   append(append([]byte(changesMagic), markers...), changes...),
			formatFileName(0, pointsSuffix):                    append([]byte(pointsMagic), checkpoint...),
			formatDumpName(0, frameReference{firstOffset, 1}):  encodeEmptyDump(t, 0),
			formatDumpName(1, frameReference{secondOffset, 2}): encodeEmptyDump(t, 1),
		} {
			testcheck.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
		}
		_, listError := List(directory)
		_, pruneError := Prune(directory, Limits{MaxSize: 1})
		testcheck.RequireNoError(t, errors.Join(listError, pruneError))
		point, err := Load(t.Context(), directory, LoadOptions{TemporaryDirectory: directory})
		if errors.Is(err, ErrNoRestorePoint) && !isSeed {
			return
		}
		testcheck.RequireNoError(t, err)
		defer point.Close()
		for group := range ids.GroupID(len(point.Checkpoint.Indexes)) {
			var dump bytes.Buffer
			writeError := point.WriteDump(&dump, group)
			_, readError := replication.ReadDump(&dump, nil)
			testcheck.RequireNoError(t, errors.Join(writeError, readError))
		}
	})
}

func encodeEmptyDump(t *testing.T, group uint32) []byte {
	var dump bytes.Buffer
	header := &replicationpb.SnapshotHeader{Group: group, State: &replicationpb.AppliedState{}}
	testcheck.RequireNoError(t, storage.WriteDump(&dump, header, kv.NewMemory()))
	return dump.Bytes()
}
