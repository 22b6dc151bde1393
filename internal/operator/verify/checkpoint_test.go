package verify_test

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/operator/verify"
)

func TestInterruptedVerificationResumesWithTheSameReport(t *testing.T) {
	config := startCluster(t)
	var segments []record.View
	for pieceCount := 30; pieceCount < 36; pieceCount++ {
		segments = append(segments, newRecord(t, config, pieceCount))
	}
	visitedCount := 0
	newSource := func(lastSegment ids.SegmentID) verify.PageSource {
		return func(_ context.Context, visit func([]record.View) error) (err error) {
			visitedCount = 0
			for page := range slices.Chunk(segments, 1) {
				if page[0].GetID()[0] > lastSegment[0] && err == nil {
					visitedCount++
					err = visit(page)
				}
			}
			return err
		}
	}
	runVerification := func(parameters string) verify.Report {
		report, err := verify.VerifyFromCheckpoint(t.Context(), config, parameters, newSource)
		testcheck.RequireNoError(t, err)
		for index := range report.Nodes {
			report.Nodes[index].LastError = ""
		}
		return report
	}
	expected := runVerification("first")

	config.Checkpoint = &verify.CheckpointFile{Path: filepath.Join(t.TempDir(), "checkpoint"), Log: io.Discard}
	// The third page fails after the later ones have been read, so no checkpoint may include those.
	interruptVerification := func() {
		var otherPages sync.WaitGroup
		otherPages.Add(len(segments) - 1)
		interrupted, errInterrupted := config, errors.New("interrupted")
		interrupted.ObservePage = func(string, []record.View) { otherPages.Done() }
		interrupted.ReportDefects = func(_ context.Context, page []record.View, _ []verify.Defects) error {
			switch index := int(page[0].GetID()[0] - segments[0].GetID()[0]); {
			case index == 2:
				otherPages.Wait()
				return errInterrupted
			case index > 2:
				otherPages.Done()
			}
			return nil
		}
		if _, err := verify.VerifyFromCheckpoint(t.Context(), interrupted, "first", newSource); !errors.Is(err, errInterrupted) {
			t.Fatalf("the verification returned %v, expected %v", err, errInterrupted)
		}
	}
	for parameters, expectedCount := range map[string]int{"first": len(segments) - 2, "other": len(segments)} {
		interruptVerification()
		if actual := runVerification(parameters); visitedCount != expectedCount || !reflect.DeepEqual(actual, expected) {
			t.Errorf("parameters %q read %d segments for %+v, expected %d for %+v", parameters, visitedCount, actual, expectedCount, expected)
		}
		if _, err := os.Stat(config.Checkpoint.Path); err == nil {
			t.Error("the checkpoint exists after a complete run")
		}
	}
}
