package checker

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
)

// BenchmarkTableScan refills the table of a shard of 8 million segments with a health of 52 to 80, and then
// again after a loss of 6 to 14 pieces of each.
func BenchmarkTableScan(b *testing.B) {
	const segmentCount = 8_000_000
	random := rand.New(rand.NewPCG(1, 2))
	template := encodeView(b, newRandomSegment(random, 50_000, 64, 1))
	holders := readHolders(template)
	scanTable := func(table *healthTable, lossFactor int) time.Duration {
		random := rand.New(rand.NewPCG(1, 2))
		startTime := readCPUTime(b)
		scan := table.beginScan(&fleetState{})
		defer scan.end()
		for index := range uint64(segmentCount) {
			var id ids.SegmentID
			binary.BigEndian.PutUint64(id[:], index)
			segment, err := record.NewView(id, template.GetBytes())
			if err != nil {
				testcheck.RequireNoError(b, err)
			}
			scan.addSegment(segment, holders, 52+random.IntN(29)-lossFactor*(6+random.IntN(9)))
		}
		scan.complete()
		return readCPUTime(b) - startTime
	}
	var firstTime, periodicTime, lossTime time.Duration
	for b.Loop() {
		table := newHealthTable()
		firstTime += scanTable(table, 0)
		scanTable(table, 0)
		periodicTime += scanTable(table, 0)
		lossTime += scanTable(table, 1)
	}
	b.ReportMetric(float64(firstTime)/float64(b.N)/segmentCount, "first-cpu-ns/row")
	b.ReportMetric(float64(periodicTime)/float64(b.N)/segmentCount, "periodic-cpu-ns/row")
	b.ReportMetric(float64(lossTime)/float64(b.N)/segmentCount, "loss-cpu-ns/row")
}

// BenchmarkObserveSegment is a scan without the store, the table and the queue, after a loss of 15% of the nodes.
func BenchmarkObserveSegment(b *testing.B) {
	const rowCount = 1 << 14
	random := rand.New(rand.NewPCG(1, 2))
	rows := make([]record.View, rowCount)
	for index := range rows {
		rows[index] = encodeView(b, newRandomSegment(random, benchmarkNodeCount, 66, 60_000))
	}
	view := fleet.View{Nodes: newOfflineTable(benchmarkNodeCount, benchmarkOfflineCount)}
	var row assessedRow
	counter := newAggregator(Scan{Fleet: view}, ranking.NewAssessor(view),
		func(record.View, *record.Holders, *ranking.Assessment) bool { return false })
	startTime := readCPUTime(b)
	for index := 0; b.Loop(); index++ {
		observeSegment(counter, &row, rows[index%rowCount])
	}
	b.ReportMetric(float64(readCPUTime(b)-startTime)/float64(b.N), "cpu-ns/row")
}
