package faults

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/node/piecestore"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

const (
	// stopDelay lets the threads of a process finish their system calls after SIGSTOP.
	stopDelay   = 50 * time.Millisecond
	copyTimeout = 30 * time.Second
)

// getDiskPath returns the directory that a disk fault affects. A node keeps its
// identity, because it does not start without one.
func (r *run) getDiskPath(name string) string {
	process := r.environment.processes[name]
	if process.Role == devcluster.RoleNode {
		return storagenode.GetPieceDirectory(process.DataDirectory)
	}
	return process.DataDirectory
}

func (r *run) getDiskCopyPath(name string) string {
	return filepath.Join(r.environment.directory, name+".disk")
}

// replaceDisk removes the disk of name and calls create. A node keeps its store's manifest
// without the inventory, as a cheater would: otherwise the node refuses to run, and no audit is needed.
func (r *run) replaceDisk(name string, create func(path string) error) error {
	path := r.getDiskPath(name)
	manifestPath := filepath.Join(path, piecestore.ManifestFileName)
	manifest, err := os.ReadFile(manifestPath)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := errors.Join(os.RemoveAll(path), create(path)); err != nil || manifest == nil {
		return err
	}
	var parsed piecestore.Manifest
	if err := json.Unmarshal(manifest, &parsed); err != nil {
		return err
	}
	parsed.Logs = nil
	manifest, err = json.Marshal(parsed)
	if err != nil {
		return err
	}
	return os.WriteFile(manifestPath, manifest, 0o600)
}

func (r *run) wipeDisks(names ...string) (err error) {
	for _, name := range names {
		err = errors.Join(err, r.replaceDisk(name, func(path string) error { return os.Mkdir(path, 0o700) }))
	}
	return err
}

// saveDisks copies the disks of running processes, as a snapshot of a virtual machine would.
func (r *run) saveDisks(names ...string) error {
	err := r.Pause(names...)
	time.Sleep(stopDelay)
	ctx, cancel := context.WithTimeout(context.Background(), copyTimeout)
	defer cancel()
	for _, name := range names {
		// A copy fails if a file is removed meanwhile.
		err = errors.Join(err, poll.WaitUntil(ctx, stopDelay, func() error {
			return errors.Join(
				os.RemoveAll(r.getDiskCopyPath(name)),
				os.CopyFS(r.getDiskCopyPath(name), os.DirFS(r.getDiskPath(name))),
			)
		}))
	}
	return errors.Join(err, r.Resume(names...))
}

func (r *run) restoreDisks(names ...string) (err error) {
	for _, name := range names {
		err = errors.Join(err, r.replaceDisk(name, func(path string) error {
			return os.Rename(r.getDiskCopyPath(name), path)
		}))
	}
	return err
}
