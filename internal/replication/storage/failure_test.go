package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// newFailingFileSystem fails each operation of kind with cause while isFailing is set.
func newFailingFileSystem(kind errorfs.OpKind, cause error) (fileSystem vfs.FS, isFailing *atomic.Bool) {
	isFailing = &atomic.Bool{}
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == kind && isFailing.Load() {
			return cause
		}
		return nil
	})), isFailing
}

func expectFailure(t *testing.T, err error, expectedText string) {
	t.Helper()
	if !errors.Is(err, ErrFailed) || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error is %v, expected ErrFailed with %q", err, expectedText)
	}
}

func installManyRows(t *testing.T, state *State) {
	var keys []string
	for index := range 20_000 {
		keys = append(keys, fmt.Sprintf("a%05d", index))
	}
	rows, err := stageDump(t, state, encodeDump(t, keys...))
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, state.Install(Replacement{ReplicaID: 1, State: &pb.AppliedState{}, Rows: rows}))
}

func expectScanError(t *testing.T, state *State) {
	t.Helper()
	view := state.GetGroup(0).OpenView()
	defer view.Close()
	if err := kv.ScanPrefix(view, nil, func(_, _ []byte) error { return nil }); err == nil {
		t.Error("the scan succeeded, expected an error")
	}
}

func TestFlushOnFullDiskReturnsFailure(t *testing.T) {
	fileSystem, isFull := newFailingFileSystem(errorfs.OpFileWrite, syscall.ENOSPC)
	state, err := OpenState(fileSystem, "state", 2, 1<<20, discardLogger)
	testcheck.RequireNoError(t, err)
	defer state.Close()
	createReplicas(t, state)
	commitRow(t, state.GetGroup(0), 2, "key", "value")

	isFull.Store(true)
	defer isFull.Store(false)
	_, err = state.Flush()
	expectFailure(t, err, "no space left on device")
}

func TestLogWriteOnFullDiskReturnsFailure(t *testing.T) {
	fileSystem, isFull := newFailingFileSystem(errorfs.OpFileWrite, syscall.ENOSPC)
	log, err := OpenLog(fileSystem, "log", discardLogger)
	testcheck.RequireNoError(t, err)
	defer log.Close()

	isFull.Store(true)
	err = log.runUntilFailure(func() error { return log.Write([]consensus.LogWrite{{Header: &pb.LogHeader{Term: 1}}}) })
	expectFailure(t, err, "no space left on device")
}

func TestScanOfCorruptBlockReportsFailure(t *testing.T) {
	directory := t.TempDir()
	state, err := OpenState(vfs.Default, directory, 2, 1<<20, discardLogger)
	testcheck.RequireNoError(t, err)
	defer state.Close()
	installManyRows(t, state)
	tables, err := filepath.Glob(filepath.Join(directory, "*.sst"))
	testcheck.RequireNoError(t, err)
	file, err := os.OpenFile(tables[0], os.O_WRONLY, 0)
	testcheck.RequireNoError(t, err)
	_, err = file.WriteAt([]byte("damage"), 4*stateBlockSize)
	testcheck.RequireNoError(t, errors.Join(err, file.Close()))

	expectScanError(t, state)
	expectFailure(t, state.GetFailure(), tables[0]+" is corrupt")
}

func TestScanOfUnreadableBlockReportsFailure(t *testing.T) {
	fileSystem, isUnreadable := newFailingFileSystem(errorfs.OpFileReadAt, syscall.EIO)
	state, err := OpenState(fileSystem, "state", 2, 1<<20, discardLogger)
	testcheck.RequireNoError(t, err)
	defer state.Close()
	installManyRows(t, state)

	isUnreadable.Store(true)
	defer isUnreadable.Store(false)
	expectScanError(t, state)
	expectFailure(t, state.GetFailure(), "input/output error")
}

// newFullFileSystem fails one write to a file whose path contains pathPart, after isFull is set.
// Later ones block, so that Pebble's endless retries use no processor.
func newFullFileSystem(pathPart string) (fileSystem vfs.FS, isFull *atomic.Bool) {
	isFull = &atomic.Bool{}
	var hasFailed atomic.Bool
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileWrite || !strings.Contains(operation.Path, pathPart) || !isFull.Load() {
			return nil
		}
		if hasFailed.Swap(true) {
			select {}
		}
		return syscall.ENOSPC
	})), isFull
}

func TestOpenWithoutSpaceForTheReplayedLogReturnsFailure(t *testing.T) {
	fileSystem, isFull := newFullFileSystem(".sst")
	log, err := OpenLog(fileSystem, "log", discardLogger)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, log.Write([]consensus.LogWrite{{Header: &pb.LogHeader{Term: 1}}}))
	testcheck.RequireNoError(t, log.Close())

	isFull.Store(true)
	_, err = OpenLog(fileSystem, "log", discardLogger)
	expectFailure(t, err, "no space left on device")
}

func TestFailedManifestWriteReturnsFailure(t *testing.T) {
	fileSystem, isFull := newFullFileSystem("MANIFEST")
	state, err := OpenState(fileSystem, "state", 2, 1<<20, discardLogger)
	testcheck.RequireNoError(t, err)
	createReplicas(t, state)
	commitRow(t, state.GetGroup(0), 2, "key", "value")

	isFull.Store(true)
	_, err = state.Flush()
	expectFailure(t, err, "no space left on device")
}
