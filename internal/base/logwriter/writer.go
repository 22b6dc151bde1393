// Package logwriter keeps a blocked or failing log destination from affecting the goroutines that log.
package logwriter

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// maxBacklogSize is the number of unwritten bytes from which lines are dropped.
	maxBacklogSize = 4 << 20
	// maxBurstSize replaces maxBacklogSize until Options.StallTimeout has passed.
	maxBurstSize = 32 << 20
	// maxReusedSize bounds the buffer that is kept between writes.
	maxReusedSize = 256 << 10
)

// Options configures a Writer. Each field is optional.
type Options struct {
	// BatchDelay is the pause after each small write, in which further lines collect.
	BatchDelay time.Duration
	// StallTimeout is the duration of one write and its pause from which the destination counts as blocked.
	StallTimeout time.Duration
	// OnDrop receives each number of dropped lines at once, and must not block or log.
	OnDrop func(lineCount int)
	// OnError receives the first of consecutive errors of the destination.
	OnError func(err error)
	// OnRecovery receives the number of dropped lines once the destination accepts lines again.
	OnRecovery func(droppedCount int)
}

// Writer passes lines to its destination in order, from another goroutine. It is safe for concurrent use.
type Writer struct {
	destination io.Writer
	options     Options
	// isFailing and spare belong to the goroutine that writes the backlog.
	isFailing bool
	spare     []byte

	mutex   sync.Mutex
	backlog []byte
	// droppedCount counts the lines that OnRecovery has not received.
	droppedCount int
	// drained is set while a goroutine writes the backlog, and is closed when that goroutine ends.
	drained chan struct{}
	// batchStartedAt is the time at which that goroutine started, or last took the backlog.
	batchStartedAt time.Time
}

// New returns a Writer for destination.
func New(destination io.Writer, options Options) *Writer {
	return &Writer{destination: destination, options: options}
}

// Write queues or drops line. It neither blocks nor fails.
func (writer *Writer) Write(line []byte) (int, error) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.isFull() {
		writer.countDroppedLines(1)
		return len(line), nil
	}
	writer.backlog = append(writer.backlog, line...)
	if writer.drained == nil {
		writer.drained = make(chan struct{})
		writer.batchStartedAt = time.Now()
		go writer.writeBacklog()
	}
	return len(line), nil
}

// isFull is called with the mutex held.
func (writer *Writer) isFull() bool {
	size := len(writer.backlog)
	return size >= maxBurstSize || size >= maxBacklogSize && time.Since(writer.batchStartedAt) >= writer.options.StallTimeout
}

// countDroppedLines is called with the mutex held.
func (writer *Writer) countDroppedLines(lineCount int) {
	writer.droppedCount += lineCount
	if writer.options.OnDrop != nil {
		writer.options.OnDrop(lineCount)
	}
}

func (writer *Writer) writeBacklog() {
	for batch := writer.takeBacklog(); len(batch) > 0; batch = writer.takeBacklog() {
		writtenSize, err := writer.destination.Write(batch)
		if err != nil {
			writer.handleError(err, batch[writtenSize:])
		} else {
			writer.handleSuccess()
		}
		if cap(batch) <= maxReusedSize {
			writer.spare = batch[:0]
		}
		if len(batch) <= maxReusedSize {
			time.Sleep(writer.options.BatchDelay)
		}
	}
}

func (writer *Writer) handleError(err error, unwritten []byte) {
	writer.mutex.Lock()
	writer.countDroppedLines(bytes.Count(unwritten, []byte("\n")))
	writer.mutex.Unlock()
	if !writer.isFailing && writer.options.OnError != nil {
		writer.options.OnError(err)
	}
	writer.isFailing = true
}

// handleSuccess reports dropped lines only while the backlog has room, because the report may be a line of it.
func (writer *Writer) handleSuccess() {
	writer.isFailing = false
	writer.mutex.Lock()
	droppedCount := 0
	if len(writer.backlog) < maxBacklogSize {
		droppedCount = writer.droppedCount
		writer.droppedCount = 0
	}
	writer.mutex.Unlock()
	if droppedCount > 0 && writer.options.OnRecovery != nil {
		writer.options.OnRecovery(droppedCount)
	}
}

// takeBacklog returns the queued lines. An empty result obliges the caller to end.
func (writer *Writer) takeBacklog() []byte {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	batch := writer.backlog
	if len(batch) == 0 {
		close(writer.drained)
		writer.drained = nil
		return nil
	}
	writer.backlog = writer.spare
	writer.spare = nil
	writer.batchStartedAt = time.Now()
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
