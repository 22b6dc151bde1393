package archive

import (
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/restorepb"
)

// modelCluster is the state of one history.
type modelCluster struct {
	clusterID, incarnation, epoch uint64
	rows                          clusterRows
	indexes                       [testGroupCount]uint64
}

func (model *modelBackup) copyCluster() modelCluster {
	cluster := modelCluster{clusterID: model.clusterID, incarnation: model.incarnation, epoch: model.epoch, indexes: model.indexes}
	for group, rows := range model.rows {
		cluster.rows[group] = maps.Clone(rows)
	}
	return cluster
}

func (model *modelBackup) dumpAllGroups() {
	for group := range ids.GroupID(testGroupCount) {
		model.loseChanges(group)
	}
}

// followCluster makes the backup continue with a copy of cluster.
func (model *modelBackup) followCluster(cluster modelCluster) {
	model.clusterID, model.incarnation, model.epoch = cluster.clusterID, cluster.incarnation, cluster.epoch
	model.indexes = cluster.indexes
	for group, rows := range cluster.rows {
		model.rows[group] = maps.Clone(rows)
	}
	model.reopen()
	model.dumpAllGroups()
}

// recoverCluster returns the history that a restore or an override starts from cluster.
func (model *modelBackup) recoverCluster(cluster modelCluster, isOverride bool) modelCluster {
	cluster.incarnation = uint64(model.now.Unix())
	if isOverride {
		cluster.epoch = cluster.incarnation
	} else {
		cluster.clusterID = ^cluster.incarnation // A later history has a lower one.
		cluster.epoch = 0
	}
	row, err := proto.Marshal(&restorepb.Incarnation{Number: cluster.incarnation})
	testcheck.RequireNoError(model.t, err)
	cluster.rows[ids.ControlGroup] = maps.Clone(cluster.rows[ids.ControlGroup])
	cluster.rows[ids.ControlGroup][string([]byte{byte(control.TagIncarnation), '#'})] = string(row)
	return cluster
}

// addWrittenPoint gives each restore point other rows and another size.
func (model *modelBackup) addWrittenPoint(valueSize int) time.Time {
	model.writeRow(1, "key", model.now.String()+strings.Repeat("v", valueSize+100*len(model.points)))
	return model.addPoint()
}

// offsiteModel is a backup whose directory is copied without deletions.
type offsiteModel struct {
	*modelBackup
	offsite fileContents
	// snapshot is the state of the directory to which its host may be reverted, and snapshotCluster that of the cluster then.
	snapshot            fileContents
	snapshotChainStarts [testGroupCount]int64
	snapshotCluster     modelCluster
	// superseded has the earlier histories, and newest is the restore point that a restore must select.
	superseded []modelCluster
	newest     time.Time
}

func (model *offsiteModel) takeSnapshot() {
	model.reopen()
	model.snapshot = model.readFiles("")
	model.snapshotChainStarts = model.chainStarts
	model.snapshotCluster = model.copyCluster()
}

// revertHost continues with the buffered changes if keepsChains is set and the history is the same.
func (model *offsiteModel) revertHost(keepsChains bool) {
	maps.Copy(model.offsite, model.readFiles(""))
	model.removeFiles("")
	model.writeFiles(model.snapshot)
	model.reopen()
	if keepsChains && model.snapshotCluster.incarnation == model.incarnation {
		model.chainStarts = model.snapshotChainStarts
	} else {
		model.dumpAllGroups()
	}
}

func (model *offsiteModel) runRandomStep(source *rapid.T) {
	switch rapid.IntRange(0, 7).Draw(source, "step") {
	case 0:
		model.takeSnapshot()
	case 1:
		model.revertHost(rapid.Bool().Draw(source, "keepsChains"))
	case 2:
		model.superseded = append(model.superseded, model.copyCluster())
		base := rapid.SampledFrom(append(slices.Clone(model.superseded), model.snapshotCluster)).Draw(source, "base")
		model.followCluster(model.recoverCluster(base, rapid.Bool().Draw(source, "isOverride")))
	case 3: // Release v0.4.0 follows a superseded cluster, and a reverted host forgets the newer one.
		if len(model.superseded) > 0 {
			current := model.copyCluster()
			index := rapid.IntRange(0, len(model.superseded)-1).Draw(source, "superseded")
			model.followCluster(model.superseded[index])
			model.addWrittenPoint(0)
			model.superseded[index] = model.copyCluster()
			if rapid.Bool().Draw(source, "staysSuperseded") {
				maps.Copy(model.offsite, model.readFiles(""))
				return
			}
			model.followCluster(current)
		}
	case 4:
		// The milliseconds keep the times of all points distinct.
		hours := rapid.IntRange(-1, 1).Draw(source, "clockErrorHours")
		model.clockError = time.Duration(hours) * (time.Hour + time.Millisecond)
	case 5:
		model.dumpAllGroups()
	default:
		model.reopen()
	}
	model.newest = model.addWrittenPoint(rapid.IntRange(0, 99).Draw(source, "valueSize"))
}

func TestRestoreListAndPruneAgreeOnTheNewestPointOfTheNewestHistory(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(source *rapid.T) {
		model := &offsiteModel{modelBackup: newModelBackup(t), offsite: fileContents{}}
		model.newest = model.now
		model.takeSnapshot()
		legacyStepCount := rapid.IntRange(0, 8).Draw(source, "legacyStepCount")
		for step := range rapid.IntRange(1, 10).Draw(source, "stepCount") {
			model.omitsIncarnation = step < legacyStepCount
			incarnation := model.incarnation
			if model.runRandomStep(source); model.incarnation < incarnation {
				break
			}
		}
		maps.Copy(model.offsite, model.readFiles(""))
		model.writeFiles(model.offsite)

		model.requirePoint(time.Time{}, model.newest)
		listing, err := List(model.directory)
		if err != nil || !listing.Spans[len(listing.Spans)-1].Last.Equal(model.newest) {
			source.Fatalf("List returned %+v and %v, expected the last restore point at %s", listing, err, model.newest)
		}
		_, err = Prune(model.directory, Limits{MaxSize: 1})
		testcheck.RequireNoError(t, err)
		model.requirePoint(time.Time{}, model.newest)
	})
}

// The first continuation is longer, and has later segments.
func TestMergedCopyRestoresTheLaterContinuation(t *testing.T) {
	t.Parallel()
	for _, keepsChains := range []bool{false, true} {
		model := &offsiteModel{modelBackup: newModelBackup(t), offsite: fileContents{}}
		model.takeSnapshot()
		for range 8 {
			model.addWrittenPoint(0)
			model.reopen()
			model.dumpAllGroups()
		}
		model.addWrittenPoint(0)
		model.revertHost(keepsChains)
		model.addWrittenPoint(0)
		model.reopen()
		newest := model.addWrittenPoint(0)
		maps.Copy(model.offsite, model.readFiles(""))
		model.writeFiles(model.offsite)
		model.requirePoint(time.Time{}, newest)

		model.reopen() // A backup that continues in the merged copy keeps that point.
		model.requirePoint(time.Time{}, newest)
	}
}

func TestMergedContinuationsThatEndAtOneOffsetAreToldApart(t *testing.T) {
	t.Parallel()
	model := &offsiteModel{modelBackup: newModelBackup(t), offsite: fileContents{}}
	addPoint := func(valueSize int) (segmentEnd int64) {
		model.writeRow(1, "key", strings.Repeat("v", valueSize))
		model.newest = model.addPoint()
		return model.writer.GetEnd()
	}
	model.takeSnapshot()
	addPoint(200)
	model.reopen()
	abandonedEnd := addPoint(200)
	paths := model.listPaths(changesSuffix)
	abandonedPath := paths[len(paths)-1]

	model.revertHost(true)
	start := model.writer.GetEnd()
	overhead := addPoint(200) - start - 200
	model.revertHost(true)
	if end := addPoint(int(abandonedEnd - start - overhead)); end != abandonedEnd {
		t.Fatalf("the second continuation ends at %d, expected %d", end, abandonedEnd)
	}
	model.reopen()
	addPoint(200)
	maps.Copy(model.offsite, model.readFiles(""))
	model.writeFiles(model.offsite)
	testcheck.RequireNoError(t, os.Chtimes(abandonedPath, time.Time{}, time.Now().Add(time.Hour)))
	model.requirePoint(time.Time{}, model.newest)
}

func TestSupersededHistoryIsRestoredOnlyByItsExactTime(t *testing.T) {
	t.Parallel()
	for _, omitsIncarnation := range []bool{false, true} {
		model := newModelBackup(t)
		model.omitsIncarnation = omitsIncarnation
		oldCluster := model.copyCluster()
		model.followCluster(model.recoverCluster(oldCluster, false))
		restoredIncarnation := model.incarnation
		restoredTime := model.addWrittenPoint(0)
		restoredDump := model.listPaths(".1.*" + dumpSuffix)[1]
		model.followCluster(oldCluster)
		model.now = model.now.Add(time.Minute)
		supersededTime := model.addWrittenPoint(0)

		if end, err := ReadEnd(model.directory); err != nil || uint64(end.Incarnation) != restoredIncarnation {
			t.Errorf("ReadEnd returned incarnation %d and %v, expected %d", end.Incarnation, err, restoredIncarnation)
		}
		model.requirePoint(time.Time{}, restoredTime)
		model.requireRefusal(supersededTime.Add(time.Second), FormatTime(restoredTime))
		testcheck.RequireNoError(t, os.Remove(restoredDump))
		model.requireRefusal(time.Time{}, "--until "+FormatTime(supersededTime))
		model.requirePoint(supersededTime, supersededTime)
	}
}

func (model *modelBackup) requireRefusal(until time.Time, expectedText string) {
	model.t.Helper()
	if pointTime, _, err := model.loadPoint(until); err == nil || !strings.Contains(err.Error(), expectedText) {
		model.t.Errorf("Load until %s returned the point of %s and %v, expected an error with %q", until, pointTime, err, expectedText)
	}
}

func TestWrongClockHidesNoRestorePoint(t *testing.T) {
	t.Parallel()
	for _, clockError := range []time.Duration{-time.Hour, time.Hour} {
		model := newModelBackup(t)
		pointTimes := []time.Time{model.addWrittenPoint(0), model.addWrittenPoint(0)}
		model.clockError = clockError
		model.addWrittenPoint(0)
		model.requirePoint(time.Time{}, model.now.Add(clockError))
		model.clockError = 0
		model.now = model.now.Add(MaxPointInterval)
		pointTimes = append(pointTimes, model.addWrittenPoint(0), model.addWrittenPoint(0))
		for _, pointTime := range pointTimes {
			model.requirePoint(pointTime.Add(time.Second), pointTime)
		}
	}
}

func TestTimeThatTwoStatesHaveIsRefused(t *testing.T) {
	t.Parallel()
	model := newModelBackup(t)
	firstTime := model.addWrittenPoint(0)
	model.addWrittenPoint(0)
	model.clockError = -2*testPointInterval + time.Millisecond
	repeatedTime := model.addWrittenPoint(0)
	model.requireRefusal(firstTime.Add(time.Second), FormatTime(firstTime)+", "+FormatTime(repeatedTime))
	model.requirePoint(firstTime, firstTime)
}

// An upgrade raises the incarnation without a new dump, and the backup's program is then rolled back.
func TestPointsOfBothReleasesKeepTheirOrder(t *testing.T) {
	t.Parallel()
	model := newModelBackup(t)
	for step, omitsIncarnation := range []bool{true, false, false, true, false} {
		model.reopen()
		model.omitsIncarnation = omitsIncarnation
		model.incarnation = uint64(step / 2)
		model.requirePoint(time.Time{}, model.addWrittenPoint(0))
	}
	if listing, err := List(model.directory); err != nil || len(listing.Spans) != 1 {
		t.Errorf("List returned %+v and %v, expected one span", listing, err)
	}
}

func TestPointThatIsAddedDuringASearchIsNoDamage(t *testing.T) {
	t.Parallel()
	model := newModelBackup(t)
	files, err := readInventory(model.directory)
	testcheck.RequireNoError(t, err)
	model.addWrittenPoint(0)
	points, err := files.listPoints()
	if warnings := files.newListing(points).Warnings; err != nil || len(warnings) > 0 {
		t.Errorf("the listing has the warnings %q and the error %v, expected none", warnings, err)
	}
}
