package checker

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
)

func TestPipelineDeliversEveryRowInOrderWhileCoresComeAndGo(t *testing.T) {
	const nodeCount, rowCount = 300, 12*rowsPerBatch + 7
	random := rand.New(rand.NewPCG(1, 2))
	assessor := ranking.NewAssessor(fleet.View{Nodes: newOfflineTable(nodeCount, 40)})
	segments := make([]record.View, rowCount)
	for index := range segments {
		segment := newRandomSegment(random, nodeCount, 70, 5)
		binary.BigEndian.PutUint64(segment.ID[:], uint64(index))
		segments[index] = encodeView(t, segment)
	}
	observedCount := 0
	cores := make(chan struct{}, 1)
	pipeline := newScanPipeline(assessor, cores, func(row *assessedRow) {
		expected := segments[observedCount]
		if row.segment.GetID() != expected.GetID() || !slices.Equal(row.segment.GetBytes(), expected.GetBytes()) ||
			row.assessment != assessor.AssessRecord(expected) {
			t.Errorf("row %d is segment %s with %+v, expected %s", observedCount, row.segment.GetID(), row.assessment, expected.GetID())
		}
		observedCount++
	})
	var buffer []byte // Like an iterator, the test overwrites each record with the next.
	for index, segment := range segments {
		switch index {
		case 4 * rowsPerBatch:
			cores <- struct{}{}
		case 8 * rowsPerBatch:
			<-cores
		}
		buffer = append(buffer[:0], segment.GetBytes()...)
		borrowed, err := record.NewView(segment.GetID(), buffer)
		testcheck.RequireNoError(t, err)
		pipeline.addSegment(borrowed)
	}
	if helperDuration := pipeline.finish(); observedCount != rowCount || len(cores) != 0 || helperDuration == 0 {
		t.Errorf("observed %d rows, %s on other goroutines, and kept %d cores, expected %d, some time and 0",
			observedCount, helperDuration, len(cores), rowCount)
	}
}
