package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// The keys of the log database are 'h', group for a pb.LogHeader, and 'e', group,
// index for an entry. An entry's value is its term (8 bytes), type (1) and data.
const (
	headerTag            = 'h'
	entryTag             = 'e'
	entryKeySize         = 13
	entryValueHeaderSize = 9

	logMemTableSize = 16 << 20
)

// Log stores the Raft logs of all groups.
type Log struct {
	*failureSignal
	database *pebble.DB
}

// OpenLog opens or creates the log database in directory.
func OpenLog(fileSystem vfs.FS, directory string, logger *slog.Logger) (*Log, error) {
	failure := newFailureSignal(directory)
	options := newOptions(fileSystem, failure, logger)
	options.MemTableSize = logMemTableSize
	options.MemTableStopWritesThreshold = 4
	options.Levels[0].BlockSize = 64 << 10
	// The log is read only on start, and most entries are deleted before a
	// compaction would rewrite them.
	options.L0CompactionThreshold = 16
	options.L0StopWritesThreshold = 1000
	database, err := openDatabase(options, failure)
	if err != nil {
		return nil, fmt.Errorf("open log database %s: %w", directory, err)
	}
	return &Log{failureSignal: failure, database: database}, nil
}

// Close releases the database.
func (l *Log) Close() error { return l.database.Close() }

func encodeHeaderKey(group ids.GroupID) []byte {
	return binary.BigEndian.AppendUint32([]byte{headerTag}, uint32(group))
}

func appendEntryKey(buffer []byte, group ids.GroupID, index uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(append(buffer, entryTag), uint32(group)), index)
}

// Write stores writes atomically with one sync. After a failure it may never return, so the caller uses WatchFailure.
func (l *Log) Write(writes []consensus.LogWrite) error {
	batch := l.database.NewBatch()
	headers := map[ids.GroupID]*pb.LogHeader{}
	for _, write := range writes {
		headers[write.Group] = write.Header
		if err := addEntries(batch, write); err != nil {
			return err
		}
	}
	for group, header := range headers {
		if err := setMessage(batch, encodeHeaderKey(group), header); err != nil {
			return err
		}
	}
	return l.commitBatch(batch)
}

// commitBatch closes batch only after a success, because Pebble may still refer to it after a failure.
func (l *Log) commitBatch(batch *pebble.Batch) error {
	if err := l.runAndRecover(func() error { return batch.Commit(pebble.Sync) }); err != nil {
		return fmt.Errorf("sync log: %w", err)
	}
	return batch.Close()
}

// addEntries leaves overwritten entries above the header's last index in the
// database. Load ignores them and a later truncation deletes them.
func addEntries(batch *pebble.Batch, write consensus.LogWrite) error {
	if write.DeleteThrough > 0 {
		end := min(write.DeleteThrough, math.MaxUint64-1) + 1
		err := batch.DeleteRange(appendEntryKey(nil, write.Group, 0), appendEntryKey(nil, write.Group, end), nil)
		if err != nil {
			return err
		}
	}
	for _, entry := range write.Entries {
		operation := batch.SetDeferred(entryKeySize, entryValueHeaderSize+len(entry.Data))
		appendEntryKey(operation.Key[:0], write.Group, entry.GetIndex())
		binary.BigEndian.PutUint64(operation.Value, entry.GetTerm())
		operation.Value[entryValueHeaderSize-1] = byte(entry.GetType())
		copy(operation.Value[entryValueHeaderSize:], entry.Data)
		if err := operation.Finish(); err != nil {
			return err
		}
	}
	return nil
}

// Load returns the log of group. The header is nil if nothing was written.
func (l *Log) Load(group ids.GroupID) (*pb.LogHeader, []*raftpb.Entry, error) {
	header := &pb.LogHeader{}
	if found, err := getMessage(l.database, encodeHeaderKey(group), header); err != nil || !found {
		return nil, nil, err
	}
	if header.LastIndex < header.BaseIndex {
		return nil, nil, fmt.Errorf(
			"log of group %s is corrupt: its last index is %d, expected at least the base index %d",
			group, header.LastIndex, header.BaseIndex,
		)
	}
	iterator, err := l.database.NewIter(&pebble.IterOptions{
		LowerBound: appendEntryKey(nil, group, header.BaseIndex+1),
		UpperBound: appendEntryKey(nil, group, header.LastIndex+1),
	})
	if err != nil {
		return nil, nil, err
	}
	var entries []*raftpb.Entry
	for iterator.First(); iterator.Valid() && len(iterator.Value()) >= entryValueHeaderSize; iterator.Next() {
		value := iterator.Value()
		entries = append(entries, &raftpb.Entry{
			Index: new(binary.BigEndian.Uint64(iterator.Key()[entryKeySize-8:])),
			Term:  new(binary.BigEndian.Uint64(value)),
			Type:  raftpb.EntryType(value[entryValueHeaderSize-1]).Enum(),
			Data:  bytes.Clone(value[entryValueHeaderSize:]),
		})
	}
	if err := iterator.Close(); err != nil {
		return nil, nil, fmt.Errorf("read log of group %s: %w", group, err)
	}
	if expected := header.LastIndex - header.BaseIndex; uint64(len(entries)) != expected {
		return nil, nil, fmt.Errorf("log of group %s is corrupt: it has %d entries, expected %d",
			group, len(entries), expected)
	}
	return header, entries, nil
}

func setMessage(batch *pebble.Batch, key []byte, message proto.Message) error {
	value, err := proto.Marshal(message)
	if err != nil {
		return fmt.Errorf("encode %T: %w", message, err)
	}
	return batch.Set(key, value, nil)
}

func getMessage(reader pebble.Reader, key []byte, message proto.Message) (found bool, err error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err == nil {
		err = errors.Join(proto.Unmarshal(value, message), closer.Close())
	}
	if err != nil {
		return false, fmt.Errorf("read %T at key %x: %w", message, key, err)
	}
	return true, nil
}
