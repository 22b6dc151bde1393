package logwriter

import (
	"bytes"
	"fmt"
	"strings"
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
		writer := New(destination)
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
