// Package storage keeps the logs and the state of a coordinator's replicas in two
// Pebble databases. The log database syncs every write. The state database has no
// write-ahead log: after a crash it reverts to its last flush, and the Raft logs
// replay the rest.
package storage

import (
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// formatVersion is pinned so that a library upgrade does not change the disk format.
const formatVersion = pebble.FormatTableFormatV6

// newOptions disables compression, because most stored bytes are hashes, keys and
// node aliases, and scans are bound by the CPU.
func newOptions(fileSystem vfs.FS, failure *failureSignal, logger *slog.Logger) *pebble.Options {
	options := &pebble.Options{FS: fileSystem, FormatMajorVersion: formatVersion}
	options.Logger = pebbleLogger{logger, failure}
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	options.EventListener = &pebble.EventListener{
		BackgroundError: failure.reportFailure,
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			failure.reportFailure(fmt.Errorf("file %s is corrupt: %w", info.Path, info.Details))
		},
	}
	return options
}

// openDatabase does not wait for the flush of the replayed write-ahead log once that has failed.
func openDatabase(options *pebble.Options, failure *failureSignal) (*pebble.DB, error) {
	var database *pebble.DB
	err := failure.runUntilFailure(func() (err error) {
		database, err = pebble.Open(failure.directory, options)
		return err
	})
	if err != nil {
		return nil, err
	}
	return database, nil
}

type pebbleLogger struct {
	logger  *slog.Logger
	failure *failureSignal
}

func (l pebbleLogger) Infof(format string, values ...any) {
	l.logger.Debug("pebble", "detail", fmt.Sprintf(format, values...))
}

func (l pebbleLogger) Errorf(format string, values ...any) {
	l.logger.Error("pebble", "detail", fmt.Sprintf(format, values...))
}

// Fatalf is called after a failed sync, when continuing could lose data, so it never returns.
// A panic in one of Pebble's goroutines would end the process before it reports the cause.
func (l pebbleLogger) Fatalf(format string, values ...any) {
	l.failure.reportFailure(fmt.Errorf(format, values...))
	select {}
}
