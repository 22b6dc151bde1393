package rebuild

import (
	"errors"
	"fmt"
	"sync"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
	"github.com/nimbara/nimbara/internal/rpc/workwire"
)

var rebuilders = sync.Pool{New: func() any { return new(segment.Rebuilder) }}

// startReads requests all ranges that the phases of jobs need.
func (group *jobGroup) startReads(jobs []*job) {
	view, _ := group.worker.Fleet.GetView()
	var reads []*transfer.Read
	for _, job := range jobs {
		switch job.phase {
		case phaseCopying:
			for output := range job.allOutputs {
				node := view.Nodes.GetNode(job.record.GetSlot(output.number).Alias)
				holders := []transfer.Holder{{Node: node, Number: output.number}}
				reads = job.appendReads(reads, job.layout.GetFullRange(), holders, 1)
			}
		case phaseProbing:
			doubtfulHolders, requiredCount := job.listDoubtfulHolders(view.Nodes)
			reads = job.appendReads(reads, merkle.StripeRange{Count: 1}, doubtfulHolders, requiredCount)
		case phaseRebuilding:
			reads = job.appendReads(reads, job.layout.GetFullRange(), job.listHolders(view.Nodes), ids.RequiredPieces)
		case phaseWriting, phaseFinished:
		}
	}
	group.session.AddReads(reads...)
}

func (job *job) appendReads(
	reads []*transfer.Read, stripes merkle.StripeRange, holders []transfer.Holder, requiredCount int,
) []*transfer.Read {
	for _, part := range transfer.SplitStripes(stripes) {
		reads = append(reads, &transfer.Read{
			Segment:       &job.segment,
			Stripes:       part,
			Holders:       holders,
			RequiredCount: requiredCount,
			Traffic:       &job.lease.bytesRead,
			Tag:           job,
		})
	}
	return reads
}

// listHolders returns every online holder. Any may serve, since every range is verified.
func (job *job) listHolders(nodes *fleet.Table) []transfer.Holder {
	holders := make([]transfer.Holder, 0, ids.TotalPieces)
	for number := range ids.PieceNumber(ids.TotalPieces) {
		slot := job.getSlot(number)
		holder := transfer.Holder{Node: nodes.GetNode(slot.Alias), Number: number}
		switch {
		case holder.Node == nil || !holder.Node.Facts.IsReachable():
			continue
		case slot.Lost || !holder.Node.Facts.IsRetrievable():
			holder.Tier = transfer.TierLastResort
		case !holder.Node.Facts.IsHealthy():
			holder.Tier = transfer.TierFallback
		}
		holders = append(holders, holder)
	}
	return holders
}

// listDoubtfulHolders returns the online holders that are not expected to serve, and how many of
// them the segment needs. Asking them first keeps a hopeless attempt from reading whole pieces.
func (job *job) listDoubtfulHolders(nodes *fleet.Table) (holders []transfer.Holder, requiredCount int) {
	requiredCount = ids.RequiredPieces
	for _, holder := range job.listHolders(nodes) {
		if holder.Tier != transfer.TierLastResort {
			requiredCount--
		} else {
			holders = append(holders, holder)
		}
	}
	return holders, max(requiredCount, 0)
}

// handleReads turns ended reads into outputs, releases them, and returns their jobs.
func (group *jobGroup) handleReads(reads []*transfer.Read) (jobs []*job) {
	for _, read := range reads {
		job := read.Tag.(*job)
		if len(job.endedReads) == 0 {
			jobs = append(jobs, job)
		}
		job.endedReads = append(job.endedReads, read)
	}
	group.worker.cores.forEachJob(jobs, group.isUrgent(), func(job *job) {
		for _, read := range job.endedReads {
			group.handleRead(job, read)
			read.Release()
		}
		job.endedReads = nil
	})
	return jobs
}

func (group *jobGroup) handleRead(reader *job, read *transfer.Read) {
	group.recordFailures(reader, read)
	switch {
	case reader.phase == phaseCopying:
		group.handleCopiedRange(reader, read)
	case reader.phase >= phaseWriting || reader.countOutputs(outputFailed) > 0:
		// Another range has failed.
	case !read.IsComplete():
		reader.failReadingOutputs(classifyFailedRead(read))
	case reader.phase == phaseProbing:
		reader.phase = phaseRebuilding
		group.startReads([]*job{reader})
	default:
		err := reader.rebuildRange(read)
		if errors.Is(err, segment.ErrInconsistentUpload) {
			group.worker.Logger.Warn("segment was coded inconsistently by its uploader", "segment", reader.segment.ID)
			reader.failReadingOutputs(resultInconsistent)
		} else if err != nil {
			panic(fmt.Sprintf("rebuild segment %s from verified ranges: %v", reader.segment.ID, err))
		}
	}
}

// recordFailures marks the pieces that are missing or corrupt as lost, and reports suspects. A
// timeout alone marks nothing.
func (group *jobGroup) recordFailures(job *job, read *transfer.Read) {
	for _, failure := range read.Failures {
		holder := failure.Holder
		if job.getSlot(holder.Number).Lost {
			continue // It has been accounted for.
		}
		switch failure.Outcome {
		case transfer.OutcomeMissing, transfer.OutcomeCorrupt:
			job.isFoundLost[holder.Number] = true
			job.lostSlots = workwire.AppendSlot(job.lostSlots, job.getExpectedSlot(holder.Number))
			job.lostFirstStripes = append(job.lostFirstStripes, uint32(read.Stripes.First))
		case transfer.OutcomeRejected, transfer.OutcomeUnanswered:
		default:
			continue
		}
		group.worker.ReportSuspect(holder.Node.Alias, ids.PieceID{Segment: job.segment.ID, Number: holder.Number})
	}
}

// classifyFailedRead returns resultUnanswered if a holder that was expected to answer did not.
func classifyFailedRead(read *transfer.Read) jobResult {
	for _, failure := range read.Failures {
		if isUnanswered(failure.Outcome, failure.Err) && failure.Holder.Tier != transfer.TierLastResort {
			return resultUnanswered
		}
	}
	return resultTooFewSources
}

func isUnanswered(outcome transfer.Outcome, err error) bool {
	if outcome == transfer.OutcomeLocal {
		return !errors.Is(err, transfer.ErrNodeOffline)
	}
	return outcome == transfer.OutcomeUnanswered
}

// rebuildRange computes one range of every output. After the last range it verifies the outputs.
func (job *job) rebuildRange(read *transfer.Read) error {
	if job.rebuilder == nil {
		job.startRebuilder()
	}
	var inputs, outputs segment.Ranges
	// The paths lie in 29 responses. Copying them first overlaps their cache misses.
	var sourcePaths [ids.RequiredPieces][merkle.PathSize]byte
	for index := range sourcePaths {
		copy(sourcePaths[index][:], read.Ranges[index].Path)
	}
	for index, input := range read.Ranges[:len(sourcePaths)] {
		inputs[input.Number] = input.Data
		if err := job.rebuilder.AddSource(input.Number, input.PieceRoot, sourcePaths[index][:]); err != nil {
			return err
		}
	}
	for output := range job.allOutputs {
		outputs[output.number] = job.allocateBlock(output, read.Stripes)
	}
	if err := job.rebuilder.RebuildRange(read.Stripes, &inputs, &outputs); err != nil {
		return err
	}
	job.rebuiltRangeCount++
	if job.rebuiltRangeCount < job.getRangeCount() {
		return nil
	}

	paths, err := job.rebuilder.VerifyOutputs()
	rebuilders.Put(job.rebuilder)
	job.rebuilder = nil
	if err != nil {
		return err
	}
	for index := range job.outputs {
		job.outputs[index].path = paths[index*merkle.PathSize:][:merkle.PathSize]
		job.outputs[index].state = outputUnsent
	}
	return nil
}

// startRebuilder fixes the outputs. The pieces that have been found lost until now join them.
func (job *job) startRebuilder() {
	for number := range ids.PieceNumber(ids.TotalPieces) {
		if job.isFoundLost[number] && job.findOutput(number) == nil {
			job.outputs = append(job.outputs, output{number: number})
		}
	}
	numbers := make([]ids.PieceNumber, 0, len(job.outputs))
	for output := range job.allOutputs {
		numbers = append(numbers, output.number)
	}
	job.rebuilder = rebuilders.Get().(*segment.Rebuilder)
	job.rebuilder.Reset(job.segment.Root, job.layout, numbers)
}

// allocateBlock returns the memory of one range of output.
func (job *job) allocateBlock(output *output, stripes merkle.StripeRange) []byte {
	if output.blocks == nil {
		output.blocks = make([]*bufferpool.Buffer, job.getRangeCount())
	}
	_, length := job.layout.GetByteRange(stripes)
	block := bufferpool.Get(length)
	output.blocks[stripes.First/transfer.RangeStripeCount] = block
	return block.Bytes
}
