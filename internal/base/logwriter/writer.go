// Package logwriter keeps a blocked log destination from blocking the goroutines that log.
package logwriter

import (
	"fmt"
	"io"
	"sync"
	"time"
)

// maxBacklogSize is the number of unwritten bytes from which lines are dropped.
const maxBacklogSize = 4 << 20

// Writer passes lines to its destination in order, from another goroutine. It is safe for concurrent use.
type Writer struct {
	destination io.Writer

	mutex        sync.Mutex
	backlog      []byte
	droppedCount int
	// drained is set while a goroutine writes the backlog, and is closed when that goroutine ends.
	drained chan struct{}
}

// New returns a Writer for destination.
func New(destination io.Writer) *Writer { return &Writer{destination: destination} }

// Write queues or drops line. It neither blocks nor fails.
func (writer *Writer) Write(line []byte) (int, error) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if len(writer.backlog) >= maxBacklogSize {
		writer.droppedCount++
		return len(line), nil
	}
	writer.backlog = append(writer.backlog, line...)
	if writer.drained == nil {
		writer.drained = make(chan struct{})
		go writer.writeBacklog()
	}
	return len(line), nil
}

func (writer *Writer) writeBacklog() {
	for batch := writer.takeBacklog(); len(batch) > 0; batch = writer.takeBacklog() {
		_, _ = writer.destination.Write(batch) // A failure of the log cannot be logged.
	}
}

// takeBacklog returns the queued lines. An empty result obliges the caller to end.
func (writer *Writer) takeBacklog() []byte {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	batch := writer.backlog
	if writer.droppedCount > 0 {
		batch = fmt.Appendf(batch, "time=%s level=WARN msg=\"the log was blocked\" dropped_lines=%d\n",
			time.Now().Format(time.RFC3339), writer.droppedCount)
	}
	writer.backlog = nil
	writer.droppedCount = 0
	if len(batch) == 0 {
		close(writer.drained)
		writer.drained = nil
	}
	return batch
}

// Flush returns once the queued lines are written, or after timeout.
func (writer *Writer) Flush(timeout time.Duration) {
	writer.mutex.Lock()
	drained := writer.drained
	writer.mutex.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(timeout):
	}
}
