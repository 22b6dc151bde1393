package archive

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// fileContents is a copy of an archive, keyed by path.
type fileContents map[string][]byte

func (model *modelBackup) readFiles(suffix string) fileContents {
	contents := fileContents{}
	for _, path := range model.listPaths(suffix) {
		content, err := os.ReadFile(path)
		testcheck.RequireNoError(model.t, err)
		contents[path] = content
	}
	return contents
}

func (model *modelBackup) writeFiles(contents fileContents) {
	for path, content := range contents {
		testcheck.RequireNoError(model.t, os.WriteFile(path, content, 0o600))
	}
}

func (model *modelBackup) removeFiles(suffix string) {
	for _, path := range model.listPaths(suffix) {
		testcheck.RequireNoError(model.t, os.Remove(path))
	}
}

// A restarted backup begins a dump at the offset of one that it has removed, and the copy has only the removed one.
func TestCopyWithAStaleDumpAtTheSameOffsetHasNoWrongRows(t *testing.T) {
	t.Parallel()
	model := newModelBackup(t)
	firstTime := model.now
	model.reopen()
	model.loseChanges(1)
	staleDumps := model.readFiles(dumpSuffix)
	model.reopen()
	model.writeRow(1, "key", "written while the backup was stopped")
	model.loseChanges(1)
	lastTime := model.addPoint()
	currentDumps := model.readFiles(dumpSuffix)

	model.removeFiles(dumpSuffix)
	model.writeFiles(staleDumps)
	if warnings := model.requirePoint(lastTime, firstTime); len(warnings) == 0 {
		t.Error("the stale dump caused no warning")
	}
	model.writeFiles(currentDumps)
	model.requirePoint(lastTime, lastTime)
}

// A restarted backup writes other rows at the offsets of a removed tail, and the copy has only the removed tail.
func TestCopyWithStaleChangesHasNoWrongRows(t *testing.T) {
	t.Parallel()
	model := newModelBackup(t)
	firstTime := model.now
	model.reopen()
	model.writeRow(1, "key", "1")
	model.addPoint()
	staleChanges := model.readFiles(changesSuffix)
	testcheck.RequireNoError(t, os.Remove(model.listPaths(pointsSuffix)[1]))
	model.reopen()
	model.writeRow(1, "key", "2")
	lastTime := model.addPoint()

	model.writeFiles(staleChanges)
	if warnings := model.requirePoint(lastTime, firstTime); len(warnings) == 0 {
		t.Error("the stale changes caused no warning")
	}
}

func TestCopyOfAnEmptiedAndRefilledArchiveRestoresTheNewestPoint(t *testing.T) {
	t.Parallel()
	model := newModelBackup(t)
	model.reopen()
	for group := range ids.GroupID(testGroupCount) {
		model.addDump(group)
	}
	oldTime := model.addPoint()
	oldFiles := model.readFiles("")
	model.removeFiles("")
	model.reopen()
	for group := range ids.GroupID(testGroupCount) {
		model.writeRow(group, "key", "new")
		model.loseChanges(group)
	}
	lastTime := model.addPoint()
	newFiles := model.readFiles("")

	model.writeFiles(oldFiles)
	model.writeFiles(newFiles)
	model.requirePoint(lastTime, lastTime)
	model.requirePoint(oldTime, oldTime)
}

// runUniformHistory uses few sizes, so that the offsets of two histories often coincide.
func (model *modelBackup) runUniformHistory(source *rapid.T) {
	for range rapid.IntRange(1, 3).Draw(source, "pointCount") {
		model.reopen()
		model.writeRow(1, "key", rapid.StringMatching(`[a-z]`).Draw(source, "value"))
		if rapid.Bool().Draw(source, "losesChanges") {
			model.loseChanges(1)
		}
		model.addPoint()
	}
}

// Two backups continue the same archive, and each file of the copy is that of either, or missing.
func TestAnyMixOfTwoContinuationsHasNoWrongRows(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(source *rapid.T) {
		model := newModelBackup(t)
		commonFiles := model.readFiles("")
		commonChainStarts := model.chainStarts
		var continuations [2]fileContents
		for index := range continuations {
			model.writeFiles(commonFiles)
			model.chainStarts = commonChainStarts
			model.runUniformHistory(source)
			continuations[index] = model.readFiles("")
			model.removeFiles("")
		}
		for _, contents := range continuations {
			for _, path := range slices.Sorted(maps.Keys(contents)) {
				if rapid.IntRange(0, 3).Draw(source, "copy "+filepath.Ext(path)) > 0 {
					model.writeFiles(fileContents{path: contents[path]})
				}
			}
		}
		model.writeFiles(commonFiles)
		if _, _, err := model.loadPoint(time.Time{}); err != nil {
			source.Fatalf("Load returned %v, expected at least the common restore point", err)
		}
	})
}
