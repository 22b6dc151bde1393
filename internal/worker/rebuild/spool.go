package rebuild

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/base/spillfile"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

const (
	// spoolBytesPerSecond is the rate of a hard disk. A job waits for the pending pieces as long as spooling its size
	// would take, so targets that are faster than that in total cause no disk traffic.
	spoolBytesPerSecond = 100 << 20
	// minSpoolAge keeps the pieces that are about to be sent in memory.
	minSpoolAge = 500 * time.Millisecond
	// One write to the spool frees at least the budget divided by spoolBatchDivisor.
	spoolBatchDivisor = 16
	// spoolTimeout is the time without a written piece, or the wait for a reader, from which the spool counts as failing.
	spoolTimeout = 5 * time.Second
	// A written piece counts as the progress of at most maxSpoolPieceDelay plus its size at minSpoolBytesPerSecond. A slower
	// disk would keep jobs waiting for minutes.
	maxSpoolPieceDelay     = 10 * time.Millisecond
	minSpoolBytesPerSecond = 2 << 20
	// hungReadAge is the time without a finished read from which the spooled pieces are rebuilt instead of awaited.
	hungReadAge = 2 * spoolTimeout
	// maxSpoolReaders bounds the memory that reads from a hung disk hold.
	maxSpoolReaders = 8
	// dropInterval is the time that a job waits before pieces are dropped for it, and the time between two such drops.
	dropInterval = time.Second
	// spoolProblemLifetime is the time for which GetSpoolProblem returns a problem.
	spoolProblemLifetime = 5 * time.Minute
)

var (
	errTooManyPendingPieces = errors.New("the index of the pending pieces fills memory_budget")
	errSpoolWriteHangs      = fmt.Errorf("a write to the spool has taken over %s", spoolTimeout)
	errSpoolReadHangs       = fmt.Errorf("a read from the spool has taken over %s", spoolTimeout)
)

// Spool has the methods of *spillfile.Spool.
type Spool interface {
	GetCapacity() int64
	GetSize() int64
	AddEntry(blocks [][]byte) (*spillfile.Entry, error)
	ReadEntry(entry *spillfile.Entry, blocks [][]byte) error
	RemoveEntry(entry *spillfile.Entry)
}

type spoolState struct {
	readers *semaphore.Weighted
	// readerCount goroutines wait for the disk. readProgressAt is when the first began, or when one last read a piece.
	readerCount    atomic.Int32
	readProgressAt atomic.Pointer[time.Time]
	// residentTasks includes each task that has a piece with memoryWaiting that is not being spooled.
	residentTasks map[*segmentTask]struct{}
	// write is nil unless a goroutine writes pieces.
	write *spoolWrite
	// writeError is the result of the last such goroutine, which ended at writtenAt.
	writeError error
	writtenAt  time.Time
	droppedAt  time.Time
	problem    atomic.Pointer[spoolProblem]
	loggedAt   time.Time
}

func (spool *spoolState) areReadsHung(now time.Time) bool {
	progressAt := spool.readProgressAt.Load()
	return spool.readerCount.Load() > 0 && progressAt != nil && now.Sub(*progressAt) >= hungReadAge
}

// spoolWrite is the pieces that one goroutine moves to the spool, in order. It is safe for concurrent use.
type spoolWrite struct {
	mutex sync.Mutex
	// The first len(entries) of pieces have been written, and the goroutine references only the next.
	pieces     []*piece
	entries    []*spillfile.Entry
	progressAt time.Time
}

// writePieces returns when every piece has an entry, or at the first error. current is the first piece.
func (write *spoolWrite) writePieces(spool Spool, current *piece) error {
	for current != nil {
		entry, err := spool.AddEntry(listBlockBytes(current.blocks))
		if err != nil {
			return err
		}
		write.mutex.Lock()
		write.entries = append(write.entries, entry)
		allowance := maxSpoolPieceDelay + time.Duration(current.task.pieceMemory)*time.Second/minSpoolBytesPerSecond
		write.progressAt = write.progressAt.Add(min(allowance, time.Since(write.progressAt)))
		current = nil
		if len(write.entries) < len(write.pieces) {
			current = write.pieces[len(write.entries)]
		}
		write.mutex.Unlock()
	}
	return nil
}

// withdrawIfHung removes and returns all pieces but the one being written, if the write is spoolTimeout late. The first of
// them have entries.
func (write *spoolWrite) withdrawIfHung(now time.Time) (pieces []*piece, entries []*spillfile.Entry, isHung bool) {
	write.mutex.Lock()
	defer write.mutex.Unlock()
	index := len(write.entries)
	if index == len(write.pieces) || now.Sub(write.progressAt) < spoolTimeout {
		return nil, nil, false
	}
	pieces = slices.Concat(write.pieces[:index], write.pieces[index+1:])
	entries = write.entries
	write.pieces = []*piece{write.pieces[index]}
	write.entries = nil
	return pieces, entries, true
}

type spoolProblem struct {
	description string
	occurredAt  time.Time
}

// GetSpoolProblem returns why pending pieces have recently found no room in the spool, or "".
func (worker *Worker) GetSpoolProblem() string {
	problem := worker.delivery.spool.problem.Load()
	if problem == nil || time.Since(problem.occurredAt) > spoolProblemLifetime {
		return ""
	}
	return problem.description
}

func (delivery *delivery) reportSpoolProblem(err error) {
	spool := &delivery.spool
	spool.problem.Store(&spoolProblem{description: err.Error(), occurredAt: delivery.now})
	spoolErrorsTotal.Inc()
	if delivery.now.Sub(spool.loggedAt) >= failureLogInterval {
		spool.loggedAt = delivery.now
		delivery.worker.Logger.Error("cannot spool rebuilt pieces", "error", err)
	}
}

// freeMemory makes room for the first job that waits. It spools pending pieces, then restarts the reads of healthier
// segments, and drops their pending pieces last.
func (delivery *delivery) freeMemory() {
	spool := &delivery.spool
	memory := delivery.worker.memory
	status := memory.getStatus()
	waitDuration := delivery.now.Sub(status.blockedSince)
	if status.missingBytes <= 0 || waitDuration.Seconds()*spoolBytesPerSecond < float64(status.waiterSize) {
		return
	}
	var err error
	if delivery.now.Sub(spool.writtenAt) < dropInterval {
		err = spool.writeError
	}
	switch {
	case spool.write != nil:
		if pieces, entries, isHung := spool.write.withdrawIfHung(delivery.now); isHung {
			err = errSpoolWriteHangs
			delivery.endSpooling(pieces, entries)
		}
	case spool.areReadsHung(delivery.now):
		err = errSpoolReadHangs
	default:
		delivery.spoolPieces(max(status.missingBytes, delivery.worker.MemoryBudget/spoolBatchDivisor))
	}
	if err == nil && delivery.memoryBytes[memoryWaiting] >= status.missingBytes {
		return
	}
	memory.recallSlowReads(delivery.now)

	// The pieces that cannot be spooled leave the jobs at least a quarter of the budget.
	excessBytes := status.pendingBytes + max(status.waiterSize, delivery.worker.MemoryBudget/4) - memory.limits.shared
	excessBytes -= delivery.getBorrowedBytes()
	if err == nil {
		excessBytes -= delivery.memoryBytes[memoryWaiting]
	}
	if excessBytes > 0 && waitDuration >= dropInterval && delivery.now.Sub(spool.droppedAt) >= dropInterval {
		spool.droppedAt = delivery.now
		err = cmp.Or(err, errTooManyPendingPieces)
		delivery.reportSpoolProblem(err)
		delivery.dropHealthiestPieces(excessBytes, status.waiterHealth, err)
	}
}

// dropHealthiestPieces frees at least byteCount, if it can, for a job of waiterHealth. A job that is not urgent displaces
// only the pieces of segments with minRepairedHealth.
func (delivery *delivery) dropHealthiestPieces(byteCount int64, waiterHealth int, cause error) {
	byteCount += delivery.worker.MemoryBudget / spoolBatchDivisor
	minHealth := min(waiterHealth+1, minRepairedHealth)
	isSpoolFull := errors.Is(cause, spillfile.ErrSpoolFull)
	for _, task := range slices.Backward(sortByHealth(delivery.tasks)) {
		if byteCount <= 0 || task.health < minHealth {
			return
		}
		delivery.assessTask(task)
		if task.isUnrecoverable || task.health < minHealth {
			continue
		}
		droppedCount := delivery.dropPieces(task, func(piece *piece) bool {
			if len(piece.writes) > 0 {
				return false
			}
			byteCount -= pendingPieceOverhead
			if piece.blocks != nil || isSpoolFull {
				byteCount -= task.pieceMemory
			}
			return true
		})
		droppedPiecesTotal.Add(float64(droppedCount))
		if droppedCount > 0 && len(task.pieces) == 0 {
			byteCount -= taskOverhead
		}
	}
}

// spoolPieces starts to move byteCount of waiting pieces to the spool, those of the healthiest segments first.
func (delivery *delivery) spoolPieces(byteCount int64) {
	spool := &delivery.spool
	var pieces []*piece
	for _, task := range slices.Backward(sortByHealth(spool.residentTasks)) {
		if byteCount <= 0 {
			break
		}
		if delivery.now.Sub(task.rebuiltAt) < minSpoolAge {
			continue
		}
		delete(spool.residentTasks, task)
		for _, piece := range task.pieces {
			if piece.memoryUse == memoryWaiting {
				piece.isSpooling = true
				pieces = append(pieces, piece)
				byteCount -= task.pieceMemory
			}
		}
	}
	if len(pieces) == 0 {
		return
	}
	write := &spoolWrite{pieces: pieces, progressAt: delivery.now}
	spool.write = write
	// Run does not wait for a disk.
	go func() {
		err := write.writePieces(delivery.worker.Spool, pieces[0])
		delivery.postEvent(func() { delivery.handleSpoolWrite(err) })
	}()
}

// handleSpoolWrite takes the result of writePieces.
func (delivery *delivery) handleSpoolWrite(err error) {
	spool := &delivery.spool
	delivery.endSpooling(spool.write.pieces, spool.write.entries)
	spool.write = nil
	spool.writeError = err
	spool.writtenAt = delivery.now
	if err != nil {
		delivery.reportSpoolProblem(err)
	}
}

// endSpooling takes the entries of the first pieces. The others stay in memory.
func (delivery *delivery) endSpooling(pieces []*piece, entries []*spillfile.Entry) {
	for index, piece := range pieces {
		piece.isSpooling = false
		if index < len(entries) {
			piece.spoolEntry = entries[index]
		} else if !piece.hasEnded {
			delivery.spool.residentTasks[piece.task] = struct{}{}
		}
		delivery.updateMemoryUse(piece)
	}
}

// loadedPiece is the result of one Spool.ReadEntry.
type loadedPiece struct {
	blocks []*bufferpool.Buffer
	err    error
}

// loadAndSendCall reads the pieces of spooledWrites, and then sends call. After a timeout, the call's pieces return to
// the queue instead, so that a hung disk holds neither a link nor memoryLimits.send.
func (delivery *delivery) loadAndSendCall(call *writeCall, spooledWrites []*pieceWrite) {
	copies := make([]piece, len(spooledWrites))
	for index, write := range spooledWrites {
		copies[index] = piece{task: write.piece.task, spoolEntry: write.piece.spoolEntry}
		if task := write.piece.task; task.isLarge() {
			task.loadingCount++
		}
	}
	delivery.worker.goroutines.Go(func() {
		loaded, isHung := delivery.spool.loadPieces(delivery.ctx, delivery.worker.Spool, copies)
		delivery.postEvent(func() { delivery.handleLoadedPieces(call, spooledWrites, loaded, isHung) })
	})
}

// loadPieces returns nil after spoolTimeout without a free reader, or hungReadAge for one piece. The wait for a reader
// does not shorten that, so a slow disk wastes no read.
func (spool *spoolState) loadPieces(ctx context.Context, file Spool, pieces []piece) (loaded []loadedPiece, isHung bool) {
	waitContext, cancel := context.WithTimeout(ctx, spoolTimeout)
	defer cancel()
	if spool.readers.Acquire(waitContext, 1) != nil {
		return nil, spool.areReadsHung(time.Now())
	}
	results := make(chan loadedPiece, len(pieces))
	// Run does not wait for a disk.
	go func() {
		defer spool.readers.Release(1)
		spool.readPieces(file, pieces, results)
	}()
	timer := time.NewTimer(hungReadAge)
	defer timer.Stop()
	for range pieces {
		select {
		case result := <-results:
			loaded = append(loaded, result)
			timer.Reset(hungReadAge)
		case <-timer.C:
			return nil, true
		case <-ctx.Done():
			return nil, false
		}
	}
	return loaded, false
}

func (spool *spoolState) readPieces(file Spool, pieces []piece, results chan<- loadedPiece) {
	if spool.readerCount.Load() == 0 {
		spool.readProgressAt.Store(new(time.Now()))
	}
	spool.readerCount.Add(1)
	defer spool.readerCount.Add(-1)
	for index := range pieces {
		piece := &pieces[index]
		for _, stripes := range transfer.SplitStripes(piece.task.layout.GetFullRange()) {
			piece.allocateBlock(stripes)
		}
		results <- loadedPiece{blocks: piece.blocks, err: file.ReadEntry(piece.spoolEntry, listBlockBytes(piece.blocks))}
		spool.readProgressAt.Store(new(time.Now()))
	}
}

// handleLoadedPieces drops the pieces that could not be read. It takes the results of loadPieces.
func (delivery *delivery) handleLoadedPieces(call *writeCall, spooledWrites []*pieceWrite, loaded []loadedPiece, isHung bool) {
	for _, write := range spooledWrites {
		if task := write.piece.task; task.isLarge() {
			task.loadingCount--
			delivery.updateQueueKeys(task)
		}
	}
	if loaded == nil {
		delivery.reportSpoolProblem(errSpoolReadHangs)
	}
	if isHung {
		for _, write := range spooledWrites {
			delivery.dropSpooledPieces(write.piece.task)
		}
	}
	for index, result := range loaded {
		piece := spooledWrites[index].piece
		piece.blocks = result.blocks
		if result.err != nil && !piece.hasEnded {
			delivery.reportSpoolProblem(result.err)
			droppedPiecesTotal.Inc()
			delivery.endPiece(piece)
		}
	}
	delivery.sendCall(call)
}

// dropSpooledPieces drops the pieces of task that are only in the spool, unless they cannot be rebuilt again.
func (delivery *delivery) dropSpooledPieces(task *segmentTask) {
	delivery.assessTask(task)
	if !task.isUnrecoverable {
		droppedPiecesTotal.Add(float64(delivery.dropPieces(task, func(piece *piece) bool { return piece.blocks == nil })))
	}
}
