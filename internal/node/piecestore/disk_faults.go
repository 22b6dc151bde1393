package piecestore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
)

const (
	// errnoUnclean is Linux's EUCLEAN, with which file systems report damaged metadata.
	errnoUnclean = syscall.Errno(117)

	probeFileName = "write-probe" + temporarySuffix
	// The delay of a probe doubles until an append succeeds, so a disk that passes probes
	// and fails appends offers space ever more rarely.
	minProbeDelay = time.Second
	maxProbeDelay = 5 * time.Minute
	// blockedDiskTimeout exceeds the spin-up of a hard disk, and the write of the largest piece at 1 MB/s.
	blockedDiskTimeout = 20 * time.Second
)

// errDiskBlocked is the write fault of a commit that makes no progress. Puts fail at once while it is the last one.
var errDiskBlocked = fmt.Errorf("a write has been blocked for over %s", blockedDiskTimeout)

// readFaults are the errors that concern a file's stored bytes. Others, such as a lack
// of descriptors or permissions, say nothing about them.
var readFaults = []error{syscall.EIO, syscall.EBADMSG, syscall.EILSEQ, errnoUnclean, fs.ErrNotExist}

func isReadFault(err error) bool {
	return slices.ContainsFunc(readFaults, func(fault error) bool { return errors.Is(err, fault) })
}

// IsResourceShortage reports whether err concerns the process or its host instead of one file.
func IsResourceShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// isDamage reports whether err, from reading a record, means that the record is damaged.
func isDamage(err error) bool { return errors.Is(err, ErrCorrupt) || isReadFault(err) }

// classifyWriteError adds ErrFull to an error that reports a lack of space.
func classifyWriteError(err error) error {
	lacksSpace := errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
	if lacksSpace && !errors.Is(err, ErrFull) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

// diskFaults is guarded by Store.mutex.
type diskFaults struct {
	// write is set from a failed write until an append or a probe succeeds.
	write error
	// read is the last read fault since Open.
	read error
	// damage is the last checksum mismatch of a piece since Open.
	damage     error
	probeDelay time.Duration
}

// GetDiskFault returns what the disk's owner needs to know, or nil.
func (store *Store) GetDiskFault() error {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	switch {
	case store.faults.write != nil:
		return fmt.Errorf("the disk fails writes, so the node takes no new pieces: %w", store.faults.write)
	case store.faults.read != nil:
		return fmt.Errorf("stored pieces are unreadable, check the disk: %w", store.faults.read)
	case store.faults.damage != nil:
		return fmt.Errorf("stored pieces are damaged, check the disk: %w", store.faults.damage)
	default:
		return nil
	}
}

func (store *Store) isDiskBlocked() bool {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	return errors.Is(store.faults.write, errDiskBlocked)
}

func (store *Store) recordWriteFault(err error) {
	store.mutex.Lock()
	isNew := store.faults.write == nil
	store.faults.write = err
	store.mutex.Unlock()
	if isNew {
		store.logger.Warn("the disk fails writes; offering no space until it recovers", "error", err)
	}
	signalChannel(store.probeNeeded)
}

// retainLog excludes log from all maintenance until the next Open. Only recovery calls it.
func (store *Store) retainLog(log *logFile, cause error) {
	log.isRetained = true
	store.faults.read = fmt.Errorf("read log %s: %w", log.getFileName(logSuffix), cause)
	store.logger.Warn("keeping an unreadable log unchanged; check the disk", "error", store.faults.read)
}

// runWriteProbes tests the disk at the start and after each failed write, until ctx ends.
// A node that offers no space receives no put that would show the disk's recovery.
func (store *Store) runWriteProbes(ctx context.Context) {
	if store.recoveryFault != nil {
		return
	}
	if err := store.writeProbeFile(pageSize); err != nil {
		store.recordWriteFault(err)
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-store.probeNeeded:
		}
		if poll.SleepFor(ctx, store.extendProbeDelay()) != nil {
			return
		}
		if err := store.writeProbeFile(len(zeroBytes)); err != nil {
			store.recordWriteFault(err)
			continue
		}
		store.mutex.Lock()
		store.faults.write = nil
		store.mutex.Unlock()
		store.logger.Info("the disk accepts writes")
	}
}

// HasRecoveryFault reports whether Open has failed to write. The store then takes no piece until it is opened again.
func (store *Store) HasRecoveryFault() bool { return store.recoveryFault != nil }

// WaitUntilWritable probes the disk of a store with HasRecoveryFault, until a write succeeds or ctx ends.
func (store *Store) WaitUntilWritable(ctx context.Context) error {
	for store.writeProbeFile(len(zeroBytes)) != nil {
		if err := poll.SleepFor(ctx, store.extendProbeDelay()); err != nil {
			return err
		}
	}
	return nil
}

func (store *Store) extendProbeDelay() time.Duration {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.faults.probeDelay = poll.DoubleDelay(store.faults.probeDelay, minProbeDelay, maxProbeDelay)
	return store.faults.probeDelay
}

func (store *Store) writeProbeFile(size int) error {
	handle, err := store.directory.OpenFile(probeFileName, true)
	if err != nil {
		return err
	}
	return errors.Join(
		writeThenSync(handle, zeroBytes[:size], 0), handle.Close(), store.directory.Remove(probeFileName),
	)
}
