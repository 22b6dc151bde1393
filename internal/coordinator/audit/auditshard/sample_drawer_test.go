package auditshard

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/checker"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/proto/auditpb"
)

func newSampleRequests(count int) (requests []*auditpb.SampleRequest) {
	for index := range count {
		requests = append(requests, &auditpb.SampleRequest{Alias: uint32(index + 1)})
	}
	return requests
}

// newEvenRows returns rowCount rows whose slots name nodeCount nodes in turn.
func newEvenRows(tb testing.TB, rowCount, nodeCount int) (rows []record.View) {
	for index := range rowCount {
		segment := &record.Segment{ShareSize: 4096, PlaintextSize: 1 << 20, PieceSize: 9 * 4096}
		binary.BigEndian.PutUint32(segment.ID[12:], uint32(index))
		for number := range segment.Slots {
			segment.Slots[number].Alias = ids.NodeAlias((index*ids.TotalPieces+number)%nodeCount + 1)
		}
		encoded, err := segment.Encode()
		testcheck.RequireNoError(tb, err)
		row, err := record.NewView(segment.ID, encoded)
		testcheck.RequireNoError(tb, err)
		rows = append(rows, row)
	}
	return rows
}

func drawFromRows(drawer *SampleDrawer, rows []record.View) {
	pass := drawer.BeginScan(checker.Scan{})
	if pass == nil {
		return
	}
	var holders record.Holders
	for _, row := range rows {
		row.ReadHolders(&holders)
		pass.ObserveSegment(row, holders.GetAliases())
	}
	pass.Complete()
}

func TestPartsAreBoundedAndLastFromTheFirstScanUntilTheSeal(t *testing.T) {
	for requestCount, expectedCount := range map[int]int{1: reputation.SampleSize, 3000: 8} {
		requests := newSampleRequests(requestCount)
		drawer := newSampleDrawer(replication.DefaultShardCount, func() []*auditpb.SampleRequest { return requests })
		drawFromRows(drawer, newEvenRows(t, 2000, max(requestCount, ids.TotalPieces)))
		drawFromRows(drawer, nil) // The exits have moved every piece.
		for _, request := range requests {
			if count := len(drawer.findPart(newSampleKey(request), 0).candidates); count != expectedCount {
				t.Fatalf("one of %d parts has %d candidates, expected %d", requestCount, count, expectedCount)
			}
		}
		requests = nil
		drawFromRows(drawer, nil)
		if len(drawer.parts) > 0 {
			t.Fatalf("%d samples have parts after their seal, expected 0", len(drawer.parts))
		}
	}
}

func BenchmarkSampleDraw(b *testing.B) {
	rows := newEvenRows(b, 200_000, 20_000)
	for _, requestCount := range []int{1, 3000} {
		b.Run(fmt.Sprint(requestCount), func(b *testing.B) {
			requests := newSampleRequests(requestCount)
			listRequests := func() []*auditpb.SampleRequest { return requests }
			for b.Loop() {
				drawFromRows(newSampleDrawer(replication.DefaultShardCount, listRequests), rows)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(rows)), "ns/row")
		})
	}
}
