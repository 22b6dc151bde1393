// Package trace records the piece requests that a storage node has answered. It is
// evidence that does not depend on what any coordinator or worker reports.
package trace

import (
	"encoding/binary"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// GetTime reads the machine's monotonic clock, which all processes share.
func GetTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // It fails only for an unknown clock.
	return time.Duration(now.Nano())
}

// Kind is the type of an Event.
type Kind uint8

const (
	// KindGet is a get that the node served.
	KindGet Kind = iota + 1
	// KindSyncedPut is a put whose record was synced before the receipt.
	KindSyncedPut
	// KindUnsyncedPut is a put that received a receipt without a sync.
	KindUnsyncedPut
)

// Event is one successful item of a request. It has a fixed size.
type Event struct {
	Kind         Kind
	IsBackground bool
	Piece        ids.PieceID
	FirstStripe  uint32
	ByteCount    uint32
	// ArrivedAt and AnsweredAt are GetTime values.
	ArrivedAt, AnsweredAt time.Duration
}

// Writer appends to a trace file. It is safe for concurrent use.
type Writer struct{ file *os.File }

// OpenWriter continues the file at path after its last whole event.
func OpenWriter(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil {
		err = file.Truncate(info.Size() - info.Size()%int64(binary.Size(Event{})))
	}
	return &Writer{file: file}, err
}

// AppendEvents writes events with one system call, so that they survive a kill.
func (writer *Writer) AppendEvents(events ...Event) error {
	return binary.Write(writer.file, binary.LittleEndian, events)
}

// Close closes the file.
func (writer *Writer) Close() error { return writer.file.Close() }

// ReadEvents returns the whole events in the file at path.
func ReadEvents(path string) ([]Event, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	events := make([]Event, len(content)/binary.Size(Event{}))
	if _, err := binary.Decode(content, binary.LittleEndian, events); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	return events, nil
}
