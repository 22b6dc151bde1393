package piecestore

import (
	"cmp"
	"errors"
	"fmt"
	"math"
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

// ErrUnreadable is returned by Open if it cannot tell whether the logs have their content. Options.AcceptsLoss prevents it.
var ErrUnreadable = errors.New("the store is unreadable")

// headerSample is the result of reading the headers of a sample of the live pieces.
type headerSample struct {
	size int
	// Of checkCount sampled records in indexed logs, unreadCount had a read error or a timeout, and so are unknown.
	checkCount, unreadCount int
	// erased has the records whose header is readable and invalid.
	erased []entry
}

// checkNewErasedRecords is checkErasedRecords, and sets lastErasedLog. Only recovery calls it.
func (store *Store) checkNewErasedRecords(options Options) error {
	concurrency := cmp.Or(options.prefetchCount, defaultPrefetchCount)
	summary := store.getLogSummary()
	if summary != nil && summary.LastErasedLog > 0 && store.mayHaveErasedRecords(logNumber(summary.LastErasedLog), concurrency) {
		store.lastErasedLog = logNumber(summary.LastErasedLog)
	}
	if !options.AcceptsLoss {
		return store.checkErasedRecords(store.lastErasedLog, concurrency)
	}
	// GetAcceptedLoss includes the loss that an earlier call has accepted.
	err := store.checkErasedRecords(0, concurrency)
	if err != nil {
		store.lastErasedLog = store.activeLog.number
	}
	return err
}

// mayHaveErasedRecords is false if the logs up to lastLog provably lack at most half of the tolerated fraction of their
// own pieces. They then exceed the limit in no later sample, whatever the size of the other logs.
func (store *Store) mayHaveErasedRecords(lastLog logNumber, concurrency int) bool {
	sample := store.sampleHeaders(1, lastLog, secondSampleSize, concurrency)
	return len(sample.erased)+sample.unreadCount > sample.size/(2*maxLossDivisor)
}

// checkErasedRecords returns ErrIncomplete if over 1/maxLossDivisor of a sample of the logs after lastExemptLog is erased, and
// ErrUnreadable if most of it is unknown. A single read error is no loss: the piece stays in the index, and its requests get that error.
func (store *Store) checkErasedRecords(lastExemptLog logNumber, concurrency int) error {
	sample := store.sampleHeaders(lastExemptLog+1, math.MaxUint32, firstSampleSize, concurrency)
	if len(sample.erased) > 0 && store.usage.PieceCount > firstSampleSize {
		sample = store.sampleHeaders(lastExemptLog+1, math.MaxUint32, secondSampleSize, concurrency)
	}
	if sample.unreadCount > max(1, sample.checkCount/2) {
		return fmt.Errorf("%w: %d of %d sampled pieces have a read error or no answer from the disk within %s",
			ErrUnreadable, sample.unreadCount, sample.checkCount, blockedDiskTimeout)
	}
	erasedPages := map[location]bool{}
	for _, stored := range sample.erased {
		erasedPages[location{log: stored.location.log, offset: stored.location.offset / pageSize}] = true
	}
	knownCount := sample.size - sample.unreadCount
	limit := max(1, knownCount/maxLossDivisor)
	if len(sample.erased) <= limit || len(erasedPages) <= maxZeroedEndSize/pageSize {
		return nil
	}
	return fmt.Errorf("%w: %d of %d sampled pieces are erased within their logs, the limit is %d: %w",
		ErrIncomplete, len(sample.erased), knownCount, limit, store.faults.damage)
}

// sampleHeaders samples about targetSize of the live pieces in the logs from firstLog to lastLog, and queues the erased ones.
func (store *Store) sampleHeaders(firstLog, lastLog logNumber, targetSize int64, concurrency int) headerSample {
	isEligible := func(stored *entry) bool {
		return stored.location.log >= firstLog && stored.location.log <= lastLog && stored.trashEpoch == 0
	}
	eligibleCount := store.usage.PieceCount - store.usage.TrashCount
	if firstLog > 1 || lastLog < math.MaxUint32 {
		eligibleCount = store.countEntries(isEligible)
	}
	// The sample depends only on the locations, so a restart reaches the same result.
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	hashLimit := uint64(min(targetSize<<32/max(eligibleCount, 1), 1<<32))
	sampled := store.listEntries(func(stored *entry) bool {
		hash := (uint64(stored.location.log)<<32 | uint64(stored.location.offset)) * fibonacciMultiplier
		hash = (hash ^ hash>>32) * fibonacciMultiplier
		return hash>>32 < hashLimit && isEligible(stored)
	})
	checks := make(chan headerCheck, len(sampled))
	for _, stored := range sampled {
		log := store.logs[stored.location.log]
		if log.indexFileSize > 0 && stored.getRange().end <= log.fileSize {
			checks <- headerCheck{entry: stored, log: log}
		}
	}
	close(checks)
	sample := store.runHeaderChecks(checks, concurrency)
	sample.size = len(sampled)
	slices.SortFunc(sample.erased, compareLocations)
	for index := range sample.erased {
		stored := &sample.erased[index]
		store.queueDamagedPiece(stored.getID())
		store.faults.damage = fmt.Errorf("read log %s: %w", store.logs[stored.location.log].getFileName(logSuffix), ErrCorrupt)
	}
	return sample
}

func (store *Store) countEntries(matches func(*entry) bool) (count int64) {
	store.listEntries(func(stored *entry) bool {
		if matches(stored) {
			count++
		}
		return false
	})
	return count
}

type headerCheck struct {
	entry
	log     *logFile
	isValid bool
	err     error
}

// runHeaderChecks reads the records of the closed channel checks. It abandons the remaining reads once none has ended for
// blockedDiskTimeout, because a hung sector would otherwise block every start.
func (store *Store) runHeaderChecks(checks <-chan headerCheck, concurrency int) headerSample {
	sample := headerSample{checkCount: len(checks), unreadCount: len(checks)}
	results := make(chan headerCheck, sample.checkCount)
	for range min(concurrency, sample.checkCount) {
		go func() {
			for check := range checks {
				check.isValid, check.err = store.hasValidHeader(check.log, check.entry)
				results <- check
			}
		}()
	}
	for range sample.checkCount {
		select {
		case check := <-results:
			if check.err != nil {
				continue
			}
			sample.unreadCount--
			if !check.isValid {
				sample.erased = append(sample.erased, check.entry)
			}
		case <-time.After(blockedDiskTimeout):
			store.logger.Warn("a read is blocked; continuing without the rest of the sample", "timeout", blockedDiskTimeout)
			for len(checks) > 0 {
				<-checks
			}
			return sample
		}
	}
	return sample
}

func (store *Store) hasValidHeader(log *logFile, stored entry) (bool, error) {
	handle, err := store.files.acquireFile(log, true)
	if err != nil {
		return false, err
	}
	defer store.files.releaseFile(log)
	encoded := make([]byte, headerSize)
	offset := int64(stored.location.offset)
	if _, err := handle.ReadAt(encoded, offset); err != nil {
		return false, err
	}
	_, isValid := parseHeader(encoded, log.salt, offset)
	return isValid, nil
}
