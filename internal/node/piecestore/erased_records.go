package piecestore

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Open does not scan a log that has an index file. An interrupted copy can leave such a log with its size and without its
// content, so Open reads the headers of a sample of the records.
const (
	// A sample of firstSampleSize finds a loss of 2% with a probability of 99.4%, for as many seeks.
	firstSampleSize = 256
	// secondSampleSize measures a loss of 1% with a standard error of 0.16%.
	secondSampleSize = 4096
)

// checkNewErasedRecords is checkErasedRecords, and sets lastErasedLog. The logs up to the saved one are exempt for as long
// as the loss that was accepted in them exceeds the limit.
func (store *Store) checkNewErasedRecords(options Options) error {
	concurrency := cmp.Or(options.prefetchCount, defaultPrefetchCount)
	err := store.checkErasedRecords(concurrency)
	summary := store.getLogSummary()
	switch {
	case err == nil:
	case options.AcceptsLoss:
		store.lastErasedLog = store.activeLog.number
	case summary != nil && summary.LastErasedLog > 0:
		store.lastErasedLog = logNumber(summary.LastErasedLog)
		err = store.checkErasedRecords(concurrency)
	}
	return err
}

// checkErasedRecords queues the erased pieces that it finds, and returns ErrIncomplete if they are over 1/maxLossDivisor
// of the sample. Only recovery calls it.
func (store *Store) checkErasedRecords(concurrency int) error {
	erased, sampleSize := store.findErasedRecords(firstSampleSize, concurrency)
	if len(erased) > 0 && store.usage.PieceCount > firstSampleSize {
		erased, sampleSize = store.findErasedRecords(secondSampleSize, concurrency)
	}
	erasedPages := map[location]bool{}
	for index := range erased {
		stored := &erased[index]
		store.queueDamagedPiece(stored.getID())
		store.faults.damage = fmt.Errorf("read log %s: %w", store.logs[stored.location.log].getFileName(logSuffix), ErrCorrupt)
		erasedPages[location{log: stored.location.log, offset: stored.location.offset / pageSize}] = true
	}
	limit := max(1, sampleSize/maxLossDivisor)
	if len(erased) <= limit || len(erasedPages) <= maxZeroedEndSize/pageSize {
		return nil
	}
	return fmt.Errorf("%w: %d of %d sampled pieces are erased within their logs, the limit is %d: %w",
		ErrIncomplete, len(erased), sampleSize, limit, store.faults.damage)
}

// findErasedRecords samples about targetSize of all live pieces, and returns those in an indexed log whose header is
// readable and invalid. A read error is no loss: the piece stays in the index, and its requests get that error.
func (store *Store) findErasedRecords(targetSize int64, concurrency int) (erased []entry, sampleSize int) {
	// The sample depends only on the locations, so a restart reaches the same result.
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	hashLimit := uint64(min(targetSize<<32/max(store.usage.PieceCount-store.usage.TrashCount, 1), 1<<32))
	sample := store.listEntries(func(stored *entry) bool {
		hash := (uint64(stored.location.log)<<32 | uint64(stored.location.offset)) * fibonacciMultiplier
		hash = (hash ^ hash>>32) * fibonacciMultiplier
		return hash>>32 < hashLimit && stored.trashEpoch == 0
	})
	sampleSize = len(sample)
	checks := make(chan headerCheck, sampleSize)
	for _, stored := range sample {
		log := store.logs[stored.location.log]
		if log.indexFileSize > 0 && log.number > store.lastErasedLog && stored.getRange().end <= log.fileSize {
			checks <- headerCheck{entry: stored, log: log}
		}
	}
	close(checks)
	erased = store.runHeaderChecks(checks, concurrency)
	slices.SortFunc(erased, compareLocations)
	return erased, sampleSize
}

type headerCheck struct {
	entry
	log       *logFile
	isInvalid bool
}

// runHeaderChecks returns the records of the closed channel checks whose header is invalid. It abandons the remaining
// reads once none has ended for blockedDiskTimeout, because a hung sector would otherwise block every start.
func (store *Store) runHeaderChecks(checks <-chan headerCheck, concurrency int) (erased []entry) {
	checkCount := len(checks)
	results := make(chan headerCheck, checkCount)
	for range min(concurrency, checkCount) {
		go func() {
			for check := range checks {
				check.isInvalid = store.hasInvalidHeader(check.log, check.entry)
				results <- check
			}
		}()
	}
	for range checkCount {
		select {
		case check := <-results:
			if check.isInvalid {
				erased = append(erased, check.entry)
			}
		case <-time.After(blockedDiskTimeout):
			store.logger.Warn("a read is blocked; starting without the rest of the sample", "timeout", blockedDiskTimeout)
			for len(checks) > 0 {
				<-checks
			}
			return erased
		}
	}
	return erased
}

func (store *Store) hasInvalidHeader(log *logFile, stored entry) bool {
	handle, err := store.files.acquireFile(log, true)
	if err != nil {
		return false
	}
	defer store.files.releaseFile(log)
	encoded := make([]byte, headerSize)
	offset := int64(stored.location.offset)
	if _, err := handle.ReadAt(encoded, offset); err != nil {
		return false
	}
	_, isValid := parseHeader(encoded, log.salt, offset)
	return !isValid
}
