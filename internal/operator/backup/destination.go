package backup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
)

const lockFileName = "backup.lock"

var errDestinationLocked = errors.New("another backup is writing")

var dumpNamePattern = regexp.MustCompile(`^(control|shard-[0-9]+)\.dump` + partialSuffix + `?$`)

func isDumpFile(name string) bool { return dumpNamePattern.MatchString(name) }

// lockDestination creates directory if it is missing, and excludes other backups from it until the result is closed.
// It refuses a directory with a file for which isExpected does not hold.
func lockDestination(directory string, isExpected func(name string) bool) (*os.File, error) {
	if strings.Contains(directory, "://") {
		// A URL may contain a credential, so the error omits it.
		return nil, errors.New("the destination is a URL, expected a local directory: copy the backup from there")
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	if err := checkFileNames(directory, isExpected); err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = fmt.Errorf("%w to directory %s", errDestinationLocked, directory)
	} else if err == nil {
		err = checkFileNames(directory, isExpected) // Another backup may have completed since the first check.
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// checkLock returns an error if lock, from lockDestination, excludes nobody because its file was removed or replaced.
func checkLock(lock *os.File) error {
	lockedInfo, lockedError := lock.Stat()
	namedInfo, namedError := os.Stat(lock.Name())
	err := errors.Join(lockedError, namedError)
	if err == nil && !os.SameFile(lockedInfo, namedInfo) {
		err = fmt.Errorf("%s has been replaced", lock.Name())
	}
	return err
}

func checkFileNames(directory string, isExpected func(name string) bool) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if name := entry.Name(); name != lockFileName && name != "lost+found" && !isExpected(name) {
			return fmt.Errorf("directory %s contains %q, expected an empty or new directory, or a backup to resume", directory, name)
		}
	}
	return nil
}
