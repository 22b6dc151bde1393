package rebuild

import (
	"testing"
	"time"
)

func TestSaturatedWorkerMayLeaseBeyondTheWritesOfOneBatch(t *testing.T) {
	const batchBytes, bytesPerSecond = 1000, 100
	for _, test := range []struct{ readBytes, writtenBytes, unfinishedBytes, expected int64 }{
		{readBytes: 0, unfinishedBytes: 1000, expected: 150},
		{readBytes: 450, unfinishedBytes: 550, expected: 500},
		{readBytes: 450, writtenBytes: 400, unfinishedBytes: 150, expected: 150},
		{readBytes: 900, unfinishedBytes: 1100, expected: 550},
	} {
		held := &lease{}
		held.bytesRead.Store(uint64(test.readBytes))
		held.bytesWritten.Store(uint64(test.writtenBytes))
		meter := progressMeter{unfinishedBytes: map[*lease]int64{held: test.unfinishedBytes}, bytesPerSecond: bytesPerSecond}
		if actual := meter.getMaxSaturatedBytes(batchBytes, time.Second/2); int64(actual) != test.expected {
			t.Errorf("the limit is %.0f bytes for %+v", actual, test)
		}
	}
}
