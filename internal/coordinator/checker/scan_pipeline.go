package checker

import (
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
)

const (
	// rowsPerBatch is about 2 ms of each stage of a scanPipeline, in 2.4 MB. Each batch may run on another core, whose
	// cache lacks the counters. With 512 rows, that cost a tenth more CPU time.
	rowsPerBatch = 2048
	// maxBatchDuration keeps a pause of the process out of Summary.Duration.
	maxBatchDuration = 50 * time.Millisecond
)

// assessedRow is one record of a scan.
type assessedRow struct {
	segment    record.View
	holders    record.Holders
	assessment ranking.Assessment
}

func (row *assessedRow) assessSegment(assessor *ranking.Assessor, segment record.View) {
	row.segment = segment
	segment.ReadHolders(&row.holders)
	row.assessment = assessor.AssessRecordWithHolders(segment, &row.holders)
}

// rowBatch has the first rowCount elements of rows, whose records are in encoded.
type rowBatch struct {
	rows     [rowsPerBatch]assessedRow
	rowCount int
	encoded  []byte
}

var rowBatches = sync.Pool{New: func() any { return new(rowBatch) }}

// scanPipeline divides a scan into two stages of similar cost. Its caller reads and assesses the rows. observeRow
// receives them in order and one at a time, and runs on another goroutine while cores has room for one.
// It is not safe for concurrent use.
type scanPipeline struct {
	assessor   *ranking.Assessor
	observeRow func(*assessedRow)
	// cores is Checker.cores, or nil for a scan that must use one core.
	cores chan struct{}

	// The other goroutine owns observed and helperDuration until helper is done.
	filled, observed *rowBatch
	helper           sync.WaitGroup
	helperDuration   time.Duration
}

func newScanPipeline(assessor *ranking.Assessor, cores chan struct{}, observeRow func(*assessedRow)) *scanPipeline {
	return &scanPipeline{
		assessor: assessor, observeRow: observeRow, cores: cores,
		filled: rowBatches.Get().(*rowBatch), observed: rowBatches.Get().(*rowBatch),
	}
}

// addSegment copies segment.
func (pipeline *scanPipeline) addSegment(segment record.View) {
	batch := pipeline.filled
	segment, batch.encoded = segment.CopyTo(batch.encoded)
	batch.rows[batch.rowCount].assessSegment(pipeline.assessor, segment)
	batch.rowCount++
	if batch.rowCount == rowsPerBatch {
		pipeline.submitBatch()
	}
}

func (pipeline *scanPipeline) submitBatch() {
	pipeline.helper.Wait()
	select {
	case pipeline.cores <- struct{}{}:
		pipeline.filled, pipeline.observed = pipeline.observed, pipeline.filled
		pipeline.helper.Go(func() {
			startedAt := time.Now()
			pipeline.observeBatch(pipeline.observed)
			pipeline.helperDuration += min(time.Since(startedAt), maxBatchDuration)
			<-pipeline.cores
		})
	default:
		pipeline.observeBatch(pipeline.filled)
	}
}

// observeBatch empties batch.
func (pipeline *scanPipeline) observeBatch(batch *rowBatch) {
	for index := range batch.rowCount {
		pipeline.observeRow(&batch.rows[index])
	}
	batch.rowCount = 0
	batch.encoded = batch.encoded[:0]
}

// finish must be the last call. It returns once observeRow has received every row, with the time that other
// goroutines have worked.
func (pipeline *scanPipeline) finish() (helperDuration time.Duration) {
	pipeline.helper.Wait()
	pipeline.observeBatch(pipeline.filled)
	rowBatches.Put(pipeline.filled)
	rowBatches.Put(pipeline.observed)
	return pipeline.helperDuration
}
