package rebuild

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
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
	// spoolTimeout is the time without a written piece, or the duration of a read, from which the spool counts as failing.
	spoolTimeout = 5 * time.Second
	// maxSpoolReaders bounds the memory that reads from a hung disk hold.
	maxSpoolReaders = 8
	// dropInterval is the time that a job waits before pieces are dropped for it, and the time between two such drops.
	dropInterval = time.Second
	// spoolProblemLifetime is the time for which GetSpoolProblem returns a problem.
	spoolProblemLifetime = 5 * time.Minute
)

var errTooManyPendingPieces = errors.New("the index of the pending pieces fills memory_budget")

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
	// residentTasks includes each task that has a piece with memoryWaiting that is not being spooled.
	residentTasks map[*segmentTask]struct{}
	// isWriting is set while a goroutine writes pieces. That sets progressAt after each.
	isWriting  bool
	progressAt atomic.Pointer[time.Time]
	// writeError is the result of the last such goroutine, which ended at writtenAt.
	writeError error
	writtenAt  time.Time
	droppedAt  time.Time
	problem    atomic.Pointer[spoolProblem]
	loggedAt   time.Time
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
	if !spool.isWriting {
		delivery.spoolPieces(max(status.missingBytes, delivery.worker.MemoryBudget/spoolBatchDivisor))
	}
	var err error
	if delivery.now.Sub(spool.writtenAt) < dropInterval {
		err = spool.writeError
	}
	if spool.isWriting && delivery.now.Sub(*spool.progressAt.Load()) >= spoolTimeout {
		err = fmt.Errorf("a write to the spool has taken over %s", spoolTimeout)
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
	spool.isWriting = true
	spool.progressAt.Store(new(delivery.now))
	// Run does not wait for a disk.
	go func() {
		entries := make([]*spillfile.Entry, len(pieces))
		var err error
		for index := 0; index < len(pieces) && err == nil; index++ {
			entries[index], err = delivery.worker.Spool.AddEntry(listBlockBytes(pieces[index].blocks))
			spool.progressAt.Store(new(time.Now()))
		}
		delivery.postEvent(func() { delivery.handleSpooledPieces(pieces, entries, err) })
	}()
}

// handleSpooledPieces takes a nil entry for each piece that err has kept in memory.
func (delivery *delivery) handleSpooledPieces(pieces []*piece, entries []*spillfile.Entry, err error) {
	spool := &delivery.spool
	spool.isWriting = false
	spool.writeError = err
	spool.writtenAt = delivery.now
	if err != nil {
		delivery.reportSpoolProblem(err)
	}
	for index, piece := range pieces {
		piece.isSpooling = false
		piece.spoolEntry = entries[index]
		delivery.updateMemoryUse(piece)
		if !piece.hasEnded && piece.spoolEntry == nil {
			spool.residentTasks[piece.task] = struct{}{}
		}
	}
}

// loadedPiece is the result of one Spool.ReadEntry.
type loadedPiece struct {
	blocks []*bufferpool.Buffer
	err    error
}

// loadAndSendCall reads the pieces of spooledWrites, and then sends call. After spoolTimeout, the call's pieces return to
// the queue instead, so that a hung disk holds neither a link nor memoryLimits.send.
func (delivery *delivery) loadAndSendCall(call *writeCall, spooledWrites []*pieceWrite) {
	copies := make([]piece, len(spooledWrites))
	for index, write := range spooledWrites {
		copies[index] = piece{task: write.piece.task, spoolEntry: write.piece.spoolEntry}
	}
	delivery.worker.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(delivery.ctx, spoolTimeout)
		defer cancel()
		results := make(chan []loadedPiece, 1)
		if delivery.spool.readers.Acquire(ctx, 1) == nil {
			// Run does not wait for a disk.
			go func() {
				defer delivery.spool.readers.Release(1)
				results <- readPieces(delivery.worker.Spool, copies)
			}()
		}
		var loaded []loadedPiece
		select {
		case loaded = <-results:
		case <-ctx.Done():
		}
		delivery.postEvent(func() { delivery.handleLoadedPieces(call, spooledWrites, loaded) })
	})
}

func readPieces(spool Spool, pieces []piece) []loadedPiece {
	loaded := make([]loadedPiece, len(pieces))
	for index := range pieces {
		piece := &pieces[index]
		for _, stripes := range transfer.SplitStripes(piece.task.layout.GetFullRange()) {
			piece.allocateBlock(stripes)
		}
		loaded[index] = loadedPiece{blocks: piece.blocks, err: spool.ReadEntry(piece.spoolEntry, listBlockBytes(piece.blocks))}
	}
	return loaded
}

// handleLoadedPieces drops the pieces that could not be read. loaded is nil after a timeout.
func (delivery *delivery) handleLoadedPieces(call *writeCall, spooledWrites []*pieceWrite, loaded []loadedPiece) {
	if loaded == nil {
		delivery.reportSpoolProblem(fmt.Errorf("a read from the spool has taken over %s", spoolTimeout))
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
