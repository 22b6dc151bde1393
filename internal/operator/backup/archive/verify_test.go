package archive

import (
	"bytes"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/backuppb"
)

func TestTruncatedDumpIsNeitherListedNorContinued(t *testing.T) {
	t.Parallel()
	model := newModelBackup(t)
	testcheck.RequireNoError(t, os.Truncate(model.listPaths(".1.*" + dumpSuffix)[0], 30))
	if dumps, err := ListDumps(model.directory); err != nil || dumps[1] != (Dump{}) || dumps[0] == (Dump{}) {
		t.Errorf("ListDumps returned %v and %v, expected every dump except that of group 1", dumps, err)
	}
	if listing, err := List(model.directory); err != nil || len(listing.Spans) > 0 || len(listing.Warnings) == 0 {
		t.Errorf("List returned %+v and %v, expected a warning and no restore point", listing, err)
	}
}

func TestFindDamageNamesTheDumpsThatDependOnAFlippedBit(t *testing.T) {
	t.Parallel()
	model := newModelBackup(t)
	model.addWrittenPoint(0)
	changesPosition := model.writer.GetEnd() - model.writer.changes.start - 1
	renewedOffset := model.addDump(2).Offset
	model.addWrittenPoint(0)
	requireDamageAfterFlip := func(path string, position int64, expected ...int64) {
		t.Helper()
		content, err := os.ReadFile(path)
		testcheck.RequireNoError(t, err)
		content[position] ^= 1
		testcheck.RequireNoError(t, os.WriteFile(path, content, 0o600))
		if damage, err := FindDamage(t.Context(), model.directory); err != nil || !slices.Equal(damage.DumpOffsets, expected) {
			t.Errorf("FindDamage returned %+v and %v, expected the offsets %v", damage, err, expected)
		}
	}
	changesPath := model.listPaths(changesSuffix)[0]
	requireDamageAfterFlip(changesPath, changesPosition, model.chainStarts[0], model.chainStarts[1], 0)
	requireDamageAfterFlip(changesPath, changesPosition, 0, 0, 0)
	requireDamageAfterFlip(model.listPaths(".2.*" + dumpSuffix)[1], 50, 0, 0, renewedOffset)
}

func TestRemovedTailLeavesTheLastRestorePoint(t *testing.T) {
	t.Parallel()
	model := newModelBackup(t)
	pointTime := model.addWrittenPoint(0)
	size := model.getSize()
	end, err := ReadEnd(model.directory)
	testcheck.RequireNoError(t, err)
	end.Checkpoint.IsRestorePoint = false
	for range 3 {
		model.addDump(1)
		testcheck.RequireNoError(t, model.writer.AppendCheckpoint(end.Checkpoint, Limits{}))
		model.reopen()
	}
	end, err = ReadEnd(model.directory)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, RemoveTail(model.directory, end.RestorePoint))
	if actual := model.getSize(); actual != size {
		t.Errorf("the archive has %d bytes, expected %d", actual, size)
	}
	model.requirePoint(time.Time{}, pointTime)
	model.reopen()
	model.requirePoint(time.Time{}, model.addWrittenPoint(0))
}

func (model *modelBackup) getSize() int64 {
	listing, err := List(model.directory)
	testcheck.RequireNoError(model.t, err)
	return listing.SizeBytes
}

func TestDamagedCheckpointHidesNoLaterOne(t *testing.T) {
	t.Parallel()
	for _, position := range []int64{0, 3, 5, 20} { // The size, the checksum and the payload.
		model := newModelBackup(t)
		model.addWrittenPoint(0)
		lastTime := model.addWrittenPoint(0)
		path := model.listPaths(pointsSuffix)[0]
		content, err := os.ReadFile(path)
		testcheck.RequireNoError(t, err)
		content[firstCheckpointPosition+position] ^= 1
		testcheck.RequireNoError(t, os.WriteFile(path, content, 0o600))
		model.requirePoint(time.Time{}, lastTime)
		model.reopen()
		model.requirePoint(time.Time{}, lastTime)
	}
}

func TestControlStateAfterTheLastRestorePointIsVisited(t *testing.T) {
	t.Parallel()
	model := newModelBackup(t)
	end, err := ReadEnd(model.directory)
	testcheck.RequireNoError(t, err)
	model.writeRow(ids.ControlGroup, "key", "revoked")
	// Group 1 has no leader, and its chain has ended.
	checkpoint := &backuppb.Checkpoint{
		ChainStarts: []int64{model.chainStarts[0], 0, model.chainStarts[2]}, Indexes: []uint64{model.indexes[0], 0, model.indexes[2]},
		RecoveryEpochs: end.Checkpoint.RecoveryEpochs, Incarnation: end.Checkpoint.Incarnation,
	}
	testcheck.RequireNoError(t, model.writer.AppendChanges(ids.ControlGroup, model.unfetchedRows[ids.ControlGroup]))
	testcheck.RequireNoError(t, model.writer.AppendCheckpoint(checkpoint, Limits{}))

	point, err := Load(t.Context(), model.directory, LoadOptions{TemporaryDirectory: t.TempDir()})
	testcheck.RequireNoError(t, err)
	defer point.Close()
	var dump bytes.Buffer
	err = point.VisitLaterControlStates(t.Context(), func(later *Point, _ bool) error { return later.WriteDump(&dump, ids.ControlGroup) })
	if err != nil || !bytes.Contains(dump.Bytes(), []byte("revoked")) {
		t.Errorf("the later control state is %q (%v), expected the row after the restore point", dump.Bytes(), err)
	}
}

func TestDamageAfterTheRestorePointIsNamedAsALossOfRevocations(t *testing.T) {
	t.Parallel()
	for _, damagedSuffix := range []string{"", changesSuffix, pointsSuffix} {
		model := newModelBackup(t)
		until := model.addWrittenPoint(0)
		model.addWrittenPoint(0)
		model.writeRow(ids.ControlGroup, "key", "revoked")
		model.addPoint()
		if damagedSuffix != "" {
			path := model.listPaths(damagedSuffix)[0]
			content, err := os.ReadFile(path)
			testcheck.RequireNoError(t, err)
			content[len(content)-1] ^= 1
			testcheck.RequireNoError(t, os.WriteFile(path, content, 0o600))
		}
		point, err := Load(t.Context(), model.directory, LoadOptions{Until: until, TemporaryDirectory: t.TempDir()})
		testcheck.RequireNoError(t, err)
		testcheck.RequireNoError(t, point.VisitLaterControlStates(t.Context(), func(*Point, bool) error { return nil }))
		if expected := damagedSuffix != ""; slices.Contains(point.Warnings, laterDamageWarning) != expected {
			t.Errorf("with damage in %q the warnings are %q, expected laterDamageWarning to be %t", damagedSuffix, point.Warnings, expected)
		}
		testcheck.RequireNoError(t, point.Close())
	}
}
