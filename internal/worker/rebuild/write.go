package rebuild

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/transfer"
	"github.com/nimbara/nimbara/internal/rpc/workwire"
)

// maxWritesPerPiece bounds the targets that one piece is sent to. They tend to be in one region,
// whose last free nodes may all be faulty.
const maxWritesPerPiece = 8

// startWrites sends every unsent output of the group. Those for one node share calls.
func (group *jobGroup) startWrites() {
	if len(group.writableJobs) == 0 {
		return
	}
	jobs := slices.Collect(maps.Keys(group.writableJobs))
	clear(group.writableJobs)
	group.confirmTargets(jobs)
	var writes []*transfer.Write
	for _, job := range jobs {
		writes = append(writes, job.createWrites()...)
	}
	group.session.AddWrites(writes...)
	group.advanceJobs(jobs)
}

// createWrites returns a write for each unsent output that has a target.
func (job *job) createWrites() []*transfer.Write {
	previousCount := len(job.writes)
	job.writes = slices.Grow(job.writes, job.countOutputs(outputUnsent))
	for output := range job.allOutputs {
		switch {
		case output.state != outputUnsent:
		case output.target != nil && output.writeCount < maxWritesPerPiece:
			output.state = outputSent
			output.writeCount++
			output.activeWriteCount++
			job.writes = append(job.writes, job.newWrite(output))
		case output.activeWriteCount > 0:
			output.state = outputSent // The straggler is its only chance.
			output.target = nil
		default:
			job.failure = cmp.Or(job.failure, resultTooFewTargets)
			output.state = outputFailed
			output.releaseBlocks()
		}
	}
	return job.writes[previousCount:]
}

func (job *job) newWrite(output *output) *transfer.Write {
	write := &transfer.Write{
		Segment:        &job.segment,
		Number:         output.number,
		Node:           output.target,
		CommitDeadline: job.lease.commitDeadline,
		Path:           output.path,
		Data:           output.blocks[0].Bytes,
		Traffic:        &job.lease.bytesWritten,
		Tag:            job,
	}
	for _, block := range output.blocks[1:] {
		write.Blocks = append(write.Blocks, block.Bytes)
	}
	return write
}

// handleWrites records the receipts of ended writes, and marks the outputs of failed writes and of
// stragglers as unsent. It returns the jobs that it has changed.
func (group *jobGroup) handleWrites(ended, stragglers []*transfer.Write) []*job {
	changedJobs := map[*job]struct{}{}
	for _, write := range stragglers {
		job := write.Tag.(*job)
		changedJobs[job] = struct{}{}
		job.findOutput(write.Number).requestOtherTarget(write)
	}
	for _, write := range ended {
		job := write.Tag.(*job)
		changedJobs[job] = struct{}{}
		output := job.findOutput(write.Number)
		output.activeWriteCount--
		if write.Outcome != transfer.OutcomeOK {
			output.requestOtherTarget(write)
		} else if output.state != outputStored {
			group.recordReceipt(job, output, write)
		}
		if isUnanswered(write.Outcome, write.Err) {
			job.failure = resultUnanswered
		}
		if output.state == outputStored && output.activeWriteCount == 0 {
			output.releaseBlocks()
		}
	}
	return slices.Collect(maps.Keys(changedJobs))
}

// requestOtherTarget handles a failed or straggling write, unless a later write has replaced it.
func (output *output) requestOtherTarget(write *transfer.Write) {
	if output.state == outputSent && (output.target == write.Node || output.activeWriteCount == 0) {
		output.state = outputUnsent
		output.target = nil
	}
}

func (group *jobGroup) recordReceipt(job *job, output *output, write *transfer.Write) {
	output.state = outputStored
	output.target = write.Node
	if job.phase == phaseWriting {
		job.receiptDelaySum += time.Since(job.writingSince)
	}
	if job.replacements == nil {
		job.lease.hasStoredPiece.Store(true)
		job.replacements = make([]byte, 0, len(job.outputs)*workwire.ReplacementSize)
		job.storedTargets = slices.Grow(job.storedTargets, len(job.outputs))
	}
	job.storedTargets = append(job.storedTargets, write.Node.Alias)
	job.replacements = workwire.AppendReplacement(job.replacements, workwire.Replacement{
		Slot:       job.getExpectedSlot(write.Number),
		Target:     write.Node.Alias,
		KeyVersion: write.Node.KeyVersion,
		MAC:        write.ReceiptMAC,
	})
	if output.activeWriteCount == 0 {
		return
	}
	for _, duplicate := range job.writes {
		if duplicate.Number == write.Number {
			group.session.CancelWrite(duplicate)
		}
	}
}
