package archive

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestPartialPointIsNamedAndRestoredOnlyOnRequest(t *testing.T) {
	const laggingGroup = 2
	model := newModelBackup(t)
	wholeTime := model.addPoint()
	model.laggingGroups = []uint32{laggingGroup}
	model.completeUntil = wholeTime.UnixNano()
	// This dump has a row that the stream never receives, so no partial point may start from it.
	model.writeRow(laggingGroup, "unfetched", "value")
	model.addDump(laggingGroup)
	model.unfetchedRows[laggingGroup] = nil
	model.indexes[laggingGroup]--
	delete(model.rows[laggingGroup], "unfetched")

	var partialTime time.Time
	for !partialTime.After(wholeTime.Add(MaxPointInterval + testPointInterval)) {
		model.writeRow(1, "later", model.now.String())
		partialTime = model.addPoint()
		listing, err := List(model.directory)
		testcheck.RequireNoError(t, err)
		for _, warnings := range [][]string{model.requirePoint(time.Time{}, wholeTime), listing.Warnings} {
			isNamed := slices.ContainsFunc(warnings, func(warning string) bool {
				return strings.Contains(warning, "except for shard-1") && strings.Contains(warning, "since "+FormatTime(wholeTime))
			})
			if expected := partialTime.Sub(wholeTime) > MaxPointInterval; isNamed != expected {
				t.Errorf("the warnings are %q after %s, expected the shard in them to be %t", warnings, partialTime.Sub(wholeTime), expected)
			}
		}
	}
	model.acceptsPartialPoint = true
	model.requirePoint(time.Time{}, partialTime)
}

func TestWholePointIsRecentWhileAShardHasNoLeader(t *testing.T) {
	model := newModelBackup(t)
	wholeTime := model.addPoint()
	model.laggingGroups = []uint32{2}
	model.completeUntil = wholeTime.UnixNano()
	newestTime := wholeTime
	for newestTime.Sub(wholeTime) <= MaxPointInterval {
		model.writeRow(1, "later", model.now.String())
		newestTime = model.addPoint()
	}
	bug := testcheck.KnownBug{Name: "K5", ExpectedError: errors.New("the restore loses the writes of over MaxPointInterval")}
	testcheck.ExpectFailure(t, bug, func() error {
		pointTime, _, err := model.loadPoint(time.Time{})
		if err == nil && newestTime.Sub(pointTime) > MaxPointInterval {
			return bug.ExpectedError
		}
		return err
	})
}
