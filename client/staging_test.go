package client

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// measureMemoryWaitAfterBody writes one segment with writeInterval between its buffers, while another upload holds the
// plaintext budget for 30 s. It returns the virtual time from the last byte until the segment has memory.
func measureMemoryWaitAfterBody(t *testing.T, writeInterval time.Duration) (waitDuration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		const segmentSize = minMemoryLimit / 8 // The plaintext budget holds one segment.
		shared := &sharedState{options: Options{MemoryLimit: minMemoryLimit, SegmentSize: segmentSize}}
		shared.createMemoryBudgets()
		otherReservation := requireValue(shared.plaintextMemory.Reserve(t.Context(), segmentSize))
		time.AfterFunc(30*time.Second, otherReservation.Release)
		staged := requireValue(shared.newStagedSegment(t.Context(), &stagingGate{}, 0, segmentSize))
		defer staged.release()
		for data := range slices.Chunk(makeContent(segmentSize), readBufferSize) {
			time.Sleep(writeInterval)
			testcheck.RequireNoError(t, staged.appendData(t.Context(), data))
		}
		bodyEndedAt := time.Now()
		testcheck.RequireNoError(t, staged.moveToMemory(t.Context(), staged.size))
		waitDuration = time.Since(bodyEndedAt)
	})
	return waitDuration
}

// A wait after the last byte counts toward the same read timeout of an S3 client as the transfer of the pieces.
func TestSlowBodyWaitsForMemoryBeforeItsLastByte(t *testing.T) {
	// The segment takes 128 writes, so these intervals fill it in 0.128 s and 3.2 s, on either side of maxFillTime.
	const fastWriteInterval, slowWriteInterval = time.Millisecond, 25 * time.Millisecond
	for _, writeInterval := range []time.Duration{fastWriteInterval, slowWriteInterval} {
		if waitDuration := measureMemoryWaitAfterBody(t, writeInterval); waitDuration != 0 {
			t.Errorf("with writeInterval %s the segment waited %s for memory after its last byte, expected 0s", writeInterval, waitDuration)
		}
	}
}

func TestSlowBodyThatStallsBeforeItsLastByteReturnsItsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const segmentSize = minMemoryLimit / 8
		shared := &sharedState{options: Options{MemoryLimit: minMemoryLimit, SegmentSize: segmentSize}}
		shared.createMemoryBudgets()
		time.AfterFunc(time.Second, requireValue(shared.plaintextMemory.Reserve(t.Context(), segmentSize)).Release)
		staged := requireValue(shared.newStagedSegment(t.Context(), &stagingGate{}, 0, segmentSize))
		defer staged.release()
		for data := range slices.Chunk(makeContent(segmentSize-2), readBufferSize) {
			time.Sleep(25 * time.Millisecond)
			testcheck.RequireNoError(t, staged.appendData(t.Context(), data))
		}
		go func() { requireValue(shared.plaintextMemory.Reserve(t.Context(), segmentSize)).Release() }()
		time.Sleep(maxFillTime)
		testcheck.RequireNoError(t, staged.spillIfSlow(t.Context()))
		testcheck.RequireNoError(t, staged.appendData(t.Context(), []byte{0}))
		if staged.buffer != nil {
			t.Errorf("the segment has its memory after a stall of %s, expected it in a spill file", maxFillTime)
		}
	})
}
