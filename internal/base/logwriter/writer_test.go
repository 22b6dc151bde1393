package logwriter

import (
	"bytes"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// blockedBuffer accepts writes once unblocked is closed.
type blockedBuffer struct {
	content   bytes.Buffer
	unblocked chan struct{}
}

func (buffer *blockedBuffer) Write(data []byte) (int, error) {
	<-buffer.unblocked
	return buffer.content.Write(data)
}

func TestBlockedDestinationBlocksNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineSize, droppedCount = 1024, 7
		const queuedCount = maxBacklogSize / lineSize
		destination := &blockedBuffer{unblocked: make(chan struct{})}
		var writer *Writer
		writer = New(destination, Options{OnRecovery: func(count int) { fmt.Fprintf(writer, "dropped_lines=%d\n", count) }})
		var expected strings.Builder
		// The first line is in the blocked call of the destination.
		for index := range 1 + queuedCount + droppedCount {
			line := fmt.Sprintf("%*d\n", lineSize-1, index)
			fmt.Fprint(writer, line)
			synctest.Wait()
			if index <= queuedCount {
				expected.WriteString(line)
			}
		}
		writer.Flush(time.Second)

		close(destination.unblocked)
		writer.Flush(time.Second)
		notice, hasLines := strings.CutPrefix(destination.content.String(), expected.String())
		if !hasLines || !strings.HasSuffix(notice, fmt.Sprintf("dropped_lines=%d\n", droppedCount)) {
			t.Errorf("the queued lines are followed by %.200q, expected a notice of %d dropped lines", notice, droppedCount)
		}
	})
}

// failingBuffer accepts one line of each write while err is set.
type failingBuffer struct{ err error }

func (buffer *failingBuffer) Write(data []byte) (int, error) {
	if buffer.err != nil {
		return bytes.IndexByte(data, '\n') + 1, buffer.err
	}
	return len(data), nil
}

func TestLinesOfAFailedWriteAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		destination := &failingBuffer{err: syscall.ENOSPC}
		var droppedCount, errorCount, reportedCount int
		writer := New(destination, Options{
			OnDrop:     func(count int) { droppedCount += count },
			OnError:    func(error) { errorCount++ },
			OnRecovery: func(count int) { reportedCount += count },
		})
		for index := range 3 {
			if index == 2 {
				destination.err = nil
			}
			fmt.Fprint(writer, "first\nsecond\nthird\n")
			writer.Flush(time.Second)
		}
		if droppedCount != 4 || reportedCount != 4 || errorCount != 1 {
			t.Errorf("%d lines were dropped, and %d lines and %d errors reported, expected 4, 4 and 1",
				droppedCount, reportedCount, errorCount)
		}
	})
}
