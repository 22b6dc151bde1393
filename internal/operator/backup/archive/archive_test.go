package archive

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/replication/storage"
	"github.com/nimbara/nimbara/proto/backuppb"
	"github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	testGroupCount    = 3
	testPointInterval = 2 * time.Second
)

var testStartTime = time.Unix(1_900_000_000, 0).UTC()

type clusterRows [testGroupCount]map[string]string

// modelBackup writes the archive of a simulated cluster, and remembers the rows at each restore point.
type modelBackup struct {
	t         *testing.T
	directory string
	writer    *Writer
	limits    Limits
	now       time.Time
	// clockError is that of the restore points' wall times.
	clockError time.Duration
	// omitsIncarnation gives the checkpoints of release v0.4.0.
	omitsIncarnation bool
	// laggingGroups makes the points partial.
	laggingGroups       []uint32
	completeUntil       int64
	acceptsPartialPoint bool

	clusterID, incarnation, epoch uint64

	rows clusterRows
	// unfetchedRows has the changes since the last restore point.
	unfetchedRows [testGroupCount][]byte
	indexes       [testGroupCount]uint64
	chainStarts   [testGroupCount]int64
	points        map[time.Time]clusterRows
}

func newModelBackup(t *testing.T) *modelBackup {
	model := &modelBackup{t: t, directory: t.TempDir(), now: testStartTime, points: map[time.Time]clusterRows{}}
	model.reopen()
	t.Cleanup(func() { model.writer.Close() })
	for group := range ids.GroupID(testGroupCount) {
		model.rows[group] = map[string]string{}
		model.writeRow(group, "initial", "value")
		model.loseChanges(group)
	}
	model.addPoint()
	return model
}

func (model *modelBackup) reopen() {
	if model.writer != nil {
		testcheck.RequireNoError(model.t, model.writer.Close())
	}
	end, err := ReadEnd(model.directory)
	testcheck.RequireNoError(model.t, err)
	model.writer, err = OpenWriter(model.directory, end.Checkpoint)
	testcheck.RequireNoError(model.t, err)
}

// writeRow deletes key if value is "deleted".
func (model *modelBackup) writeRow(group ids.GroupID, key, value string) {
	change := kv.Change{Key: []byte(key), Value: []byte(value), IsDeletion: value == "deleted"}
	model.rows[group][key] = value
	if change.IsDeletion {
		delete(model.rows[group], key)
	}
	model.unfetchedRows[group] = kv.AppendChange(model.unfetchedRows[group], change)
	model.indexes[group]++
}

// addDump has changes that the stream receives only afterwards.
func (model *modelBackup) addDump(group ids.GroupID) Dump {
	file, err := model.writer.CreateDump(group)
	testcheck.RequireNoError(model.t, err)
	store := kv.NewMemory()
	for key, value := range model.rows[group] {
		store.Set([]byte(key), []byte(value))
	}
	header := &replicationpb.SnapshotHeader{Group: uint32(group), State: &replicationpb.AppliedState{
		Index: model.indexes[group], ClusterId: model.clusterID, Configuration: &replicationpb.Configuration{Epoch: model.epoch},
	}}
	dump, err := file.Finish(storage.WriteDump(file, header, store))
	testcheck.RequireNoError(model.t, err)
	return dump
}

func (model *modelBackup) loseChanges(group ids.GroupID) {
	model.unfetchedRows[group] = nil
	model.chainStarts[group] = model.addDump(group).Offset
}

func (model *modelBackup) addPoint() time.Time {
	model.now = model.now.Add(testPointInterval)
	var rows clusterRows
	for group := range ids.GroupID(testGroupCount) {
		testcheck.RequireNoError(model.t, model.writer.AppendChanges(group, model.unfetchedRows[group]))
		model.unfetchedRows[group] = nil
		rows[group] = maps.Clone(model.rows[group])
	}
	pointTime := model.now.Add(model.clockError)
	model.points[pointTime] = rows
	checkpoint := &backuppb.Checkpoint{
		ClusterId: model.clusterID, WallTime: pointTime.UnixNano(), ControlTime: model.now.UnixNano(), IsRestorePoint: model.laggingGroups == nil,
		LaggingGroups: model.laggingGroups, CompleteUntil: model.completeUntil,
		ChainStarts: model.chainStarts[:], Indexes: model.indexes[:],
		RecoveryEpochs: slices.Repeat([]uint64{model.epoch}, testGroupCount), TimeOffsets: make([]int64, testGroupCount),
	}
	if !model.omitsIncarnation {
		checkpoint.Incarnation = new(model.incarnation)
	}
	testcheck.RequireNoError(model.t, model.writer.AppendCheckpoint(checkpoint, model.limits))
	return pointTime
}

// crash leaves an incomplete frame in both files, and a complete dump, after the last checkpoint.
func (model *modelBackup) crash() {
	wrongRows := kv.AppendChange(nil, kv.Change{Key: []byte("uncommitted")})
	testcheck.RequireNoError(model.t, model.writer.AppendChanges(1, wrongRows))
	file, err := model.writer.CreateDump(1)
	testcheck.RequireNoError(model.t, err)
	_, finishError := file.Finish(nil)
	_, changesError := model.writer.changes.WriteString("torn")
	_, pointsError := model.writer.points.WriteString("torn")
	testcheck.RequireNoError(model.t, errors.Join(finishError, changesError, pointsError))
	model.reopen()
}

// loadPoint fails the test if the loaded rows are not those of the point that Load names.
func (model *modelBackup) loadPoint(until time.Time) (pointTime time.Time, warnings []string, err error) {
	model.t.Helper()
	point, err := Load(model.t.Context(), model.directory, LoadOptions{Until: until, AcceptsPartialPoint: model.acceptsPartialPoint, TemporaryDirectory: model.directory})
	if err != nil {
		return time.Time{}, nil, err
	}
	defer point.Close()
	pointTime = GetWallTime(point.Checkpoint)
	for group, expected := range model.points[pointTime] {
		var dump bytes.Buffer
		testcheck.RequireNoError(model.t, point.WriteDump(&dump, ids.GroupID(group)))
		actual := map[string]string{}
		_, err := replication.ReadDump(&dump, func(key, value []byte) error {
			actual[string(key)] = string(value)
			return nil
		})
		testcheck.RequireNoError(model.t, err)
		if expected == nil || !maps.Equal(actual, expected) {
			model.t.Fatalf("group %d has the rows %v at %s, expected %v", group, actual, pointTime, expected)
		}
	}
	return pointTime, point.Warnings, nil
}

func (model *modelBackup) requirePoint(until, expected time.Time) (warnings []string) {
	model.t.Helper()
	actual, warnings, err := model.loadPoint(until)
	if err != nil || !actual.Equal(expected) {
		model.t.Fatalf("Load until %s returned the point of %s and %v, expected that of %s", until, actual, err, expected)
	}
	return warnings
}

func (model *modelBackup) listPaths(suffix string) []string {
	paths, err := filepath.Glob(filepath.Join(model.directory, "*"+suffix))
	testcheck.RequireNoError(model.t, err)
	return paths
}

func (model *modelBackup) runRandomHistory(source *rapid.T) {
	for range rapid.IntRange(1, 8).Draw(source, "pointCount") {
		for range rapid.IntRange(0, 8).Draw(source, "stepCount") {
			group := ids.GroupID(rapid.IntRange(0, testGroupCount-1).Draw(source, "group"))
			switch rapid.IntRange(0, 9).Draw(source, "step") {
			case 0:
				model.addDump(group)
			case 1:
				model.loseChanges(group)
			default:
				key := rapid.SampledFrom([]string{"", "a", "ab", "b"}).Draw(source, "key")
				model.writeRow(group, key, rapid.SampledFrom([]string{"", "1", "2", "deleted"}).Draw(source, "value"))
			}
		}
		model.addPoint()
		if rapid.IntRange(0, 2).Draw(source, "crash") == 0 {
			model.crash()
		}
	}
}

func TestEveryRetainedPointHasItsRows(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(source *rapid.T) {
		model := newModelBackup(t)
		model.runRandomHistory(source)
		retention := time.Duration(rapid.IntRange(1, 20).Draw(source, "retention")) * time.Second
		_, err := Prune(model.directory, Limits{Retention: retention})
		testcheck.RequireNoError(t, err)
		for pointTime := range model.points {
			if model.now.Sub(pointTime) < retention+testPointInterval {
				model.requirePoint(pointTime.Add(time.Second), pointTime)
			}
		}
	})
}

func TestDamageNeverGivesWrongRowsOrASilentLoss(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(source *rapid.T) {
		model := newModelBackup(t)
		model.runRandomHistory(source)
		model.addPoint()
		paths := model.listPaths("")
		path := paths[rapid.IntRange(0, len(paths)-1).Draw(source, "file")]
		content, err := os.ReadFile(path)
		testcheck.RequireNoError(t, err)
		index := rapid.IntRange(0, len(content)-1).Draw(source, "index")
		switch rapid.IntRange(0, 2).Draw(source, "damage") {
		case 0:
			err = os.Remove(path)
		case 1:
			err = os.Truncate(path, int64(index))
		default:
			content[index] ^= 1 << rapid.IntRange(0, 7).Draw(source, "bit")
			err = os.WriteFile(path, content, 0o600)
		}
		testcheck.RequireNoError(t, err)
		pointTime, warnings, err := model.loadPoint(time.Time{})
		if err != nil && !errors.Is(err, ErrNoRestorePoint) || err == nil && pointTime.Before(model.now) && len(warnings) == 0 {
			source.Fatalf("Load returned the point of %s, %q and %v, expected that of %s or a warning", pointTime, warnings, err, model.now)
		}
	})
}

func TestTruncatedArchiveRestoresItsLastWholePoint(t *testing.T) {
	t.Parallel()
	for _, suffix := range []string{changesSuffix, pointsSuffix} {
		model := newModelBackup(t)
		model.writeRow(1, "key", "whole")
		wholeTime := model.addPoint()
		model.writeRow(1, "key", "truncated")
		model.addPoint()
		path := model.listPaths(suffix)[0]
		info, err := os.Stat(path)
		testcheck.RequireNoError(t, err)
		testcheck.RequireNoError(t, os.Truncate(path, info.Size()-1))
		if warnings := model.requirePoint(model.now, wholeTime); len(warnings) == 0 {
			t.Errorf("the truncation of %s caused no warning", path)
		}
	}
}

func TestDamagedDumpIsReplacedByAnEarlierOne(t *testing.T) {
	t.Parallel()
	model := newModelBackup(t)
	model.writeRow(1, "key", "value")
	model.addDump(1)
	lastTime := model.addPoint()
	damagedPath := model.listPaths(".1.*" + dumpSuffix)[1]
	testcheck.RequireNoError(t, os.Truncate(damagedPath, 40))
	if warnings := model.requirePoint(lastTime, lastTime); len(warnings) != 1 || !strings.Contains(warnings[0], damagedPath) {
		t.Errorf("the warnings are %q, expected one about %s", warnings, damagedPath)
	}
}

func TestWriterNeedsNewDumpsAfterATruncation(t *testing.T) {
	t.Parallel()
	model := newModelBackup(t)
	model.writeRow(1, "key", "value")
	model.addPoint()
	testcheck.RequireNoError(t, os.Truncate(model.listPaths(changesSuffix)[0], model.writer.GetEnd()-model.writer.changes.start-1))
	if model.writer.CheckFiles() == nil {
		t.Error("CheckFiles accepted a truncated file")
	}
	model.reopen()
	dumps, err := ListDumps(model.directory)
	if err != nil || !slices.Equal(dumps, make([]Dump, testGroupCount)) {
		t.Fatalf("ListDumps returned %v and %v, expected no usable dump", dumps, err)
	}
	for group := range ids.GroupID(testGroupCount) {
		model.addDump(group)
	}
	lastTime := model.addPoint()
	model.requirePoint(lastTime, lastTime)
}

func TestTimeOutsideTheArchiveIsRefusedWithItsRange(t *testing.T) {
	t.Parallel()
	model := newModelBackup(t)
	firstTime := model.now
	model.now = model.now.Add(time.Hour)
	lastTime := model.addPoint()
	expected := fmt.Sprintf("from %s to %s", FormatTime(firstTime), FormatTime(lastTime))
	for until, isInside := range map[time.Time]bool{
		firstTime.Add(-time.Millisecond): false, firstTime.Add(time.Minute): true,
		lastTime.Add(MaxPointInterval): true, lastTime.Add(MaxPointInterval + time.Second): false,
	} {
		point, err := Load(t.Context(), model.directory, LoadOptions{Until: until, TemporaryDirectory: t.TempDir()})
		if err == nil {
			point.Close()
		}
		if isInside != (err == nil) || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("Load until %s returned %v, expected %q only outside the range", until, err, expected)
		}
	}
	listing, err := List(model.directory)
	if err != nil || len(listing.Spans) != 2 || listing.Spans[1].First != lastTime {
		t.Errorf("List returned %+v and %v, expected a second span from %s", listing, err, lastTime)
	}
}

func TestLimitsBoundTheSize(t *testing.T) {
	t.Parallel()
	const maxSize = 64 << 10
	for _, limits := range []Limits{{MaxSize: maxSize}, {Retention: 20 * testPointInterval}} {
		model := newModelBackup(t)
		model.limits = Limits{MaxSize: maxSize} // The segments are then small.
		for round := range 200 {
			model.writeRow(1, "key", strings.Repeat(fmt.Sprint(round%10), 1000))
			model.addDump(ids.GroupID(round % testGroupCount))
			model.addPoint()
			if size, err := Prune(model.directory, limits); err != nil || size > maxSize {
				t.Fatalf("Prune(%+v) returned %d bytes and %v in round %d, expected at most %d", limits, size, err, round, maxSize)
			}
		}
		listing, err := List(model.directory)
		if err != nil || listing.SizeBytes > maxSize || len(listing.Warnings) > 0 || listing.Spans[0].PointCount <= 20 {
			t.Fatalf("List returned %+v and %v, expected over 20 restore points within %d bytes", listing, err, maxSize)
		}
		model.requirePoint(listing.Spans[0].First, listing.Spans[0].First)
	}
}

func TestJumpOfOneClockRemovesNoPoint(t *testing.T) {
	t.Parallel()
	limits := Limits{Retention: time.Hour}
	for _, newest := range []*backuppb.Checkpoint{{WallTime: int64(2 * time.Hour)}, {ControlTime: int64(2 * time.Hour)}} {
		if limits.isExpired(&backuppb.Checkpoint{}, newest) {
			t.Errorf("a restore point at time 0 has expired at {%v}", newest)
		}
	}
}

func TestOverlayMergesManyRuns(t *testing.T) {
	t.Parallel()
	overlay, err := NewOverlay(t.TempDir(), 1)
	testcheck.RequireNoError(t, err)
	defer overlay.Close()
	overlay.runSize = 100
	base, expected := kv.NewMemory(), kv.NewMemory()
	for number := range 1000 {
		change := kv.Change{Key: fmt.Append(nil, number*number%101), Value: fmt.Append(nil, number), IsDeletion: number%3 == 0}
		if number < 50 {
			base.Set(change.Key, change.Value)
			change.IsDeletion = false
		} else {
			overlay.AddRows(0, kv.AppendChange(nil, change))
		}
		expected.Set(change.Key, change.Value)
		if change.IsDeletion {
			expected.Delete(change.Key)
		}
	}
	header := &replicationpb.SnapshotHeader{State: &replicationpb.AppliedState{}}
	var baseDump, expectedDump, actualDump bytes.Buffer
	testcheck.RequireNoError(t, errors.Join(
		overlay.Seal(), storage.WriteDump(&baseDump, header, base), storage.WriteDump(&expectedDump, header, expected)))
	rows, err := storage.NewDumpReader(&baseDump)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, overlay.MergeDump(&actualDump, 0, header.State, rows))
	if runCount := len(overlay.groups[0].runs); runCount < 10 || !bytes.Equal(actualDump.Bytes(), expectedDump.Bytes()) {
		t.Errorf("the merge of %d runs is %q, expected %q", runCount, actualDump.Bytes(), expectedDump.Bytes())
	}
}

// A tool that updates a copy of the archive without deleting files keeps the dumps that OpenWriter has removed.
func TestCopyWithARemovedDumpHasEveryRow(t *testing.T) {
	t.Parallel()
	for markerCount := range 8 {
		model := newModelBackup(t)
		for range markerCount {
			model.addDump(2)
		}
		model.addDump(0)
		path := model.listPaths(".0.*" + dumpSuffix)[1]
		content, err := os.ReadFile(path)
		testcheck.RequireNoError(t, err)
		model.reopen()
		testcheck.RequireNoError(t, os.WriteFile(path, content, 0o600))
		model.writeRow(0, "key", strings.Repeat("written while the backup was stopped", 8))
		pointTime := model.addPoint()
		if warnings := model.requirePoint(pointTime, pointTime); len(warnings) != 1 || !strings.Contains(warnings[0], path) {
			t.Errorf("the warnings are %q, expected one that names %s", warnings, path)
		}
	}
}
