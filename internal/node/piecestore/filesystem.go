package piecestore

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// directory is all the file access of a Store. Tests substitute one that loses
// unsynced writes.
type directory interface {
	// OpenFile opens name for reading and writing. If create is set, the file is
	// created or emptied. Otherwise a file that is not writable is opened for reading.
	OpenFile(name string, create bool) (File, error)
	Remove(name string) error
	// ListFiles returns each file by name. The size is unknownFileSize after a read fault.
	ListFiles() (map[string]fileStatus, error)
	GetFileStatus(name string) (fileStatus, error)
	Rename(oldName, newName string) error
	// Sync makes earlier creations, renames and removals durable.
	Sync() error
	GetAvailableBytes() (int64, error)
	Close() error
}

// fileStatus tells the versions of a file apart without a read of its content.
type fileStatus struct {
	size int64
	// modifiedAt is in nanoseconds since 1970. It is only compared for equality.
	modifiedAt int64
}

// File is an open log or derived file of a Store.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// TryReadAt reports whether it filled buffer without waiting for the disk.
	TryReadAt(buffer []byte, offset int64) bool
	// Prefetch starts to read size bytes at offset into the page cache. It may do nothing.
	Prefetch(offset, size int64)
	Truncate(size int64) error
	// PunchHole frees size bytes at offset, which then read as zeros. Some file systems cannot.
	PunchHole(offset, size int64) error
	// WriteBack waits until the disk has received size bytes at offset, which need not make them durable. It may
	// consume the error of a failed write, which SyncData then does not report.
	WriteBack(offset, size int64) error
	// SyncData makes the content and the size durable.
	SyncData() error
	// EvictCache drops the file's clean pages from the page cache. These include the pages of a failed write.
	EvictCache() error
}

const (
	// lockTimeout exceeds the duration of an IsLocked call and the exit of a killed process.
	lockTimeout       = 2 * time.Second
	lockRetryInterval = 20 * time.Millisecond

	unknownFileSize = -1
)

// osDirectory holds an exclusive lock on its directory until Close. It opens, renames and
// removes files relative to handle, because after an unmount path names an empty mount point.
type osDirectory struct {
	path   string
	handle *os.File
}

func lockDirectory(path string) (*osDirectory, error) {
	handle, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(lockTimeout); ; time.Sleep(lockRetryInterval) {
		err = unix.Flock(int(handle.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if err == nil {
			return &osDirectory{path: path, handle: handle}, nil
		}
		if !errors.Is(err, unix.EWOULDBLOCK) {
			return nil, errors.Join(fmt.Errorf("lock directory: %w", err), handle.Close())
		}
		if time.Now().After(deadline) {
			return nil, errors.Join(ErrLocked, handle.Close())
		}
	}
}

// IsLocked reports whether a process has the store at path open.
func IsLocked(path string) (bool, error) {
	handle, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer handle.Close()
	err = unix.Flock(int(handle.Fd()), unix.LOCK_SH|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return true, nil
	}
	return false, err
}

func (d *osDirectory) OpenFile(name string, create bool) (File, error) {
	flags := os.O_RDWR
	if create {
		flags |= os.O_CREATE | os.O_TRUNC
	}
	opened, err := d.openWithFlags(name, flags)
	if err != nil && !create {
		return d.openWithFlags(name, os.O_RDONLY)
	}
	return opened, err
}

func (d *osDirectory) openWithFlags(name string, flags int) (File, error) {
	var descriptor int
	err := d.runSystemCall("open", name, func(directoryDescriptor int) (err error) {
		descriptor, err = unix.Openat(directoryDescriptor, name, flags|unix.O_CLOEXEC, 0o600)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &osFile{File: os.NewFile(uintptr(descriptor), filepath.Join(d.path, name))}, nil
}

// runSystemCall repeats call after EINTR, and adds the path of name to its error.
func (d *osDirectory) runSystemCall(operation, name string, call func(directoryDescriptor int) error) error {
	for {
		err := call(int(d.handle.Fd()))
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &os.PathError{Op: operation, Path: filepath.Join(d.path, name), Err: err}
		}
	}
}

func (d *osDirectory) ListFiles() (map[string]fileStatus, error) {
	entries, err := os.ReadDir(d.path)
	if err != nil {
		return nil, err
	}
	files := make(map[string]fileStatus, len(entries))
	for _, entry := range entries {
		status, err := d.GetFileStatus(entry.Name())
		if isReadFault(err) {
			status.size = unknownFileSize
		} else if err != nil {
			return nil, err
		}
		files[entry.Name()] = status
	}
	return files, nil
}

// GetFileStatus follows a symbolic link, as OpenFile does.
func (d *osDirectory) GetFileStatus(name string) (fileStatus, error) {
	var status unix.Stat_t
	err := d.runSystemCall("stat", name, func(directoryDescriptor int) error {
		return unix.Fstatat(directoryDescriptor, name, &status, 0)
	})
	return fileStatus{size: status.Size, modifiedAt: status.Mtim.Nano()}, err
}

func (d *osDirectory) Rename(oldName, newName string) error {
	return d.runSystemCall("rename", oldName, func(directoryDescriptor int) error {
		return unix.Renameat(directoryDescriptor, oldName, directoryDescriptor, newName)
	})
}

func (d *osDirectory) Remove(name string) error {
	return d.runSystemCall("remove", name, func(directoryDescriptor int) error {
		return unix.Unlinkat(directoryDescriptor, name, 0)
	})
}

func (d *osDirectory) GetAvailableBytes() (int64, error) {
	var statistics unix.Statfs_t
	if err := unix.Fstatfs(int(d.handle.Fd()), &statistics); err != nil {
		return 0, fmt.Errorf("read free space of %s: %w", d.path, err)
	}
	return computeAvailableBytes(&statistics), nil
}

func (d *osDirectory) Sync() error  { return d.handle.Sync() }
func (d *osDirectory) Close() error { return d.handle.Close() }

// wrappedDirectory applies Options.WrapFile to every file that it opens.
type wrappedDirectory struct {
	directory
	wrapFile func(name string, opened File) File
}

func (d wrappedDirectory) OpenFile(name string, create bool) (File, error) {
	opened, err := d.directory.OpenFile(name, create)
	if err != nil {
		return nil, err
	}
	return d.wrapFile(name, opened), nil
}

type osFile struct{ *os.File }
