package rebuild

import (
	"cmp"
	"time"

	"github.com/nimbara/nimbara/internal/base/spillfile"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/worker/checkpoint"
)

const (
	// minCheckpointAge keeps the pieces that find a fast target off the disk.
	minCheckpointAge = time.Second
	// Each tick starts at most one batch, which bounds the disk traffic and the delivery's time. Its last piece can exceed
	// maxCheckpointBatchBytes.
	maxCheckpointBatchBytes = 4 << 20
	maxCheckpointBatchFiles = 256
	// checkpointRetryDelay follows a batch with an error.
	checkpointRetryDelay = time.Second
)

// checkpointState copies pending pieces of urgent segments to Config.Checkpoints, lowest health first. A segment gets as
// many copies as its health lacks to repair.urgent_threshold. No job and no write waits for that disk.
type checkpointState struct {
	// dueTasks are from the current review, in ascending order of health.
	dueTasks []*segmentTask
	// obsoleteFiles wait for their removal.
	obsoleteFiles []checkpoint.File
	// isWriting is set while a goroutine handles a batch, whose content is in buffer.
	isWriting          bool
	buffer             []byte
	failedAt, loggedAt time.Time
}

// checkpointWrite is one file of a batch.
type checkpointWrite struct {
	task   *segmentTask
	pieces []*piece
	// The content is the range from start to end of the batch's buffer.
	start, end int
	// spooledPieces have yet to be copied to the buffer.
	spooledPieces []spooledPiece
	file          checkpoint.File
	isWritten     bool
}

// spooledPiece has its data in the range from start to end of the batch's buffer.
type spooledPiece struct {
	entry      *spillfile.Entry
	start, end int
}

// listPiecesToCheckpoint returns the pieces of task that need a copy.
func (delivery *delivery) listPiecesToCheckpoint(task *segmentTask) (pieces []*piece) {
	missingCount := task.lease.urgentThreshold - task.health
	if missingCount <= 0 || !task.isRepair || delivery.now.Sub(task.rebuiltAt) < minCheckpointAge {
		return nil
	}
	for _, piece := range task.pieces {
		if piece.isCheckpointed {
			missingCount--
		}
	}
	for _, piece := range task.pieces {
		if len(pieces) < missingCount && !piece.isCheckpointed && !task.slots[piece.number].IsOnHealthyNode(delivery.view.Nodes) {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

// scheduleCheckpoint takes an assessed task of the current review.
func (delivery *delivery) scheduleCheckpoint(task *segmentTask) {
	if len(delivery.listPiecesToCheckpoint(task)) > 0 {
		delivery.checkpoints.dueTasks = append(delivery.checkpoints.dueTasks, task)
	}
}

// writeCheckpoints starts the next batch, unless one is in progress.
func (delivery *delivery) writeCheckpoints() {
	state := &delivery.checkpoints
	if state.isWriting || delivery.now.Sub(state.failedAt) < checkpointRetryDelay {
		return
	}
	writes := delivery.buildCheckpointBatch()
	if len(writes) == 0 && len(state.obsoleteFiles) == 0 {
		state.buffer = nil
		return
	}
	obsoleteFiles := state.obsoleteFiles
	state.obsoleteFiles = nil
	state.isWriting = true
	buffer := state.buffer
	// Run does not wait for a disk.
	go func() {
		err := delivery.worker.writeCheckpointBatch(obsoleteFiles, writes, buffer)
		delivery.postEvent(func() { delivery.handleCheckpointBatch(writes, err) })
	}()
}

// buildCheckpointBatch copies the pieces in memory to the buffer, so a hung disk holds none of the memory budget.
func (delivery *delivery) buildCheckpointBatch() (writes []checkpointWrite) {
	state := &delivery.checkpoints
	state.buffer = state.buffer[:0]
	for len(state.dueTasks) > 0 && len(writes) < maxCheckpointBatchFiles && len(state.buffer) < maxCheckpointBatchBytes {
		write := checkpointWrite{task: state.dueTasks[0], start: len(state.buffer)}
		pieces := delivery.listPiecesToCheckpoint(write.task)
		for len(pieces) > 0 && len(state.buffer) < maxCheckpointBatchBytes {
			state.buffer = write.appendPiece(state.buffer, pieces[0])
			pieces = pieces[1:]
		}
		write.end = len(state.buffer)
		if len(write.pieces) > 0 {
			writes = append(writes, write)
		}
		if len(pieces) == 0 {
			state.dueTasks = state.dueTasks[1:]
		}
	}
	return writes
}

func (write *checkpointWrite) appendPiece(buffer []byte, piece *piece) []byte {
	piece.isCheckpointed = true
	write.pieces = append(write.pieces, piece)
	pieceLength := write.task.layout.PieceLength
	buffer = checkpoint.AppendRecord(buffer, piece.number, &piece.path, pieceLength)
	offset := len(buffer) - pieceLength
	if piece.blocks == nil {
		write.spooledPieces = append(write.spooledPieces, spooledPiece{entry: piece.spoolEntry, start: offset, end: len(buffer)})
	}
	for _, block := range piece.blocks {
		offset += copy(buffer[offset:], block.Bytes)
	}
	return buffer
}

// writeCheckpointBatch sets the result of each of writes, and returns the first error of Config.Checkpoints.
func (worker *Worker) writeCheckpointBatch(obsoleteFiles []checkpoint.File, writes []checkpointWrite, buffer []byte) (firstError error) {
	for _, file := range obsoleteFiles {
		firstError = cmp.Or(firstError, worker.Checkpoints.RemoveFile(file))
	}
	for index := range writes {
		write := &writes[index]
		// A piece that has ended meanwhile has left the spool. The next review repeats the others.
		if write.readSpooledPieces(worker.Spool, buffer) != nil {
			continue
		}
		var err error
		write.file, err = worker.Checkpoints.WriteFile(write.task.segment.ID, buffer[write.start:write.end])
		if err != nil {
			return err
		}
		write.isWritten = true
	}
	return firstError
}

func (write *checkpointWrite) readSpooledPieces(spool Spool, buffer []byte) error {
	for _, spooled := range write.spooledPieces {
		if err := spool.ReadEntry(spooled.entry, [][]byte{buffer[spooled.start:spooled.end]}); err != nil {
			return err
		}
	}
	return nil
}

// handleCheckpointBatch takes the results of writeCheckpointBatch.
func (delivery *delivery) handleCheckpointBatch(writes []checkpointWrite, err error) {
	state := &delivery.checkpoints
	state.isWriting = false
	for _, write := range writes {
		switch {
		case !write.isWritten:
			for _, piece := range write.pieces {
				piece.isCheckpointed = false
			}
		case write.task.hasFinalCommit():
			state.obsoleteFiles = append(state.obsoleteFiles, write.file)
		default:
			write.task.lease.addCheckpoint(write.file)
		}
	}
	if err == nil {
		return
	}
	state.failedAt = delivery.now
	if delivery.now.Sub(state.loggedAt) >= failureLogInterval {
		state.loggedAt = delivery.now
		delivery.worker.Logger.Error("cannot write checkpoints, so a restart discards rebuilt pieces", "error", err)
	}
}

func (lease *lease) addCheckpoint(file checkpoint.File) {
	if lease.checkpointFiles == nil {
		lease.checkpointFiles = map[ids.SegmentID][]checkpoint.File{}
	}
	lease.checkpointFiles[file.Segment] = append(lease.checkpointFiles[file.Segment], file)
}

// takeObsoleteCheckpoints returns the files that a successful commit of tasks makes obsolete.
func (lease *lease) takeObsoleteCheckpoints(tasks []*segmentTask) (files []checkpoint.File) {
	for _, task := range tasks {
		if len(lease.checkpointFiles) > 0 && task.hasFinalCommit() {
			files = append(files, lease.checkpointFiles[task.segment.ID]...)
			delete(lease.checkpointFiles, task.segment.ID)
		}
	}
	return files
}
