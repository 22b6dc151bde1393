package archive

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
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
