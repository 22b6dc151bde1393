package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nimbara/nimbara/internal/base/atomicfile"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/replication/storage"
)

// The state is flushed, and the logs are truncated behind it, after flushBytes of
// entries or after flushInterval. This bounds the replay after a crash.
const (
	flushBytes    = 64 << 20
	flushInterval = time.Minute
)

// ErrStorageFailed ends Host.Run after a failed read or write or at corrupt data. Users of the groups
// may be blocked in the storage, so the process must exit without waiting for them.
var ErrStorageFailed = storage.ErrFailed

// disk is the content of Config.Directory.
type disk struct {
	log   *storage.Log
	state *storage.State
}

func openDisk(
	directory, name string, shardCount int, cacheSize int64, index *kv.Index, logger *slog.Logger,
) (*disk, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create replication directory: %w", err)
	}
	if err := claimDirectory(directory, fmt.Sprintf("coordinator %q with %d shards\n", name, shardCount)); err != nil {
		return nil, err
	}
	stateDirectory := filepath.Join(directory, "state")
	state, err := storage.OpenIndexedState(vfs.Default, stateDirectory, shardCount+1, cacheSize, index, logger)
	if err != nil {
		return nil, err
	}
	log, err := storage.OpenLog(vfs.Default, filepath.Join(directory, "log"), logger)
	if err != nil {
		return nil, errors.Join(err, state.Close())
	}
	return &disk{log: log, state: state}, nil
}

// claimDirectory refuses a directory that another coordinator has used, since two
// processes would then act as the same replicas.
func claimDirectory(directory, owner string) error {
	path := filepath.Join(directory, "OWNER")
	stored, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return atomicfile.Write(path, []byte(owner))
	case err != nil:
		return err
	case string(stored) != owner:
		return fmt.Errorf("directory %s belongs to %q, not to %q", directory, stored, owner)
	}
	return nil
}

// close leaves a failed database open, because closing it may block.
func (d *disk) close() error {
	if d.hasFailed() {
		return nil
	}
	return d.runUntilFailure(func() error { return errors.Join(d.state.Close(), d.log.Close()) })
}

// runUntilFailure returns the result of task, or ErrStorageFailed as soon as a database has failed.
// It then abandons task, which may be blocked in that database.
func (d *disk) runUntilFailure(task func() error) error {
	result := make(chan error, 1)
	go func() { result <- task() }()
	select {
	case err := <-result:
		return cmp.Or(d.getFailure(), err)
	case <-d.state.WatchFailure():
	case <-d.log.WatchFailure():
	}
	return d.getFailure()
}

func (d *disk) hasFailed() bool { return d.getFailure() != nil }

func (d *disk) getFailure() error { return cmp.Or(d.state.GetFailure(), d.log.GetFailure()) }

// syncLog stores the pending writes of all groups with one sync.
func (h *Host) syncLog(writes []consensus.LogWrite) error {
	if err := h.disk.log.Write(writes); err != nil {
		return err
	}
	h.updateNode(func(node *consensus.Node) {
		for _, write := range writes {
			node.FinishLogWrite(write.Group)
		}
	})
	return nil
}

func (h *Host) recordAppliedBytes(byteCount int) {
	if h.unflushedBytes.Add(int64(byteCount)) >= flushBytes {
		h.unflushedBytes.Store(0)
		select {
		case h.flushRequests <- struct{}{}:
		default:
		}
	}
}

func (h *Host) runFlushes(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-h.flushRequests:
		case <-time.After(flushInterval):
		}
		if err := h.flushState(); err != nil {
			return err
		}
	}
}

func (h *Host) flushState() error {
	records, err := h.disk.state.Flush()
	if err != nil {
		return err
	}
	h.updateNode(func(node *consensus.Node) {
		for id, record := range records {
			node.RecordFlush(ids.GroupID(id), record.ReplicaId, record.State.GetIndex())
		}
	})
	return nil
}
