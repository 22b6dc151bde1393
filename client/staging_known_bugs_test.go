package client

import (
	"errors"
	"fmt"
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
	if waitDuration := measureMemoryWaitAfterBody(t, fastWriteInterval); waitDuration != 0 {
		t.Fatalf("a fast segment waited %s for memory after its last byte, expected 0s", waitDuration)
	}
	bug := testcheck.KnownBug{Name: "staging-1", ExpectedError: errors.New("the wait for memory followed the last byte")}
	testcheck.ExpectFailure(t, bug, func() error {
		if waitDuration := measureMemoryWaitAfterBody(t, slowWriteInterval); waitDuration != 0 {
			return fmt.Errorf("%w: it took %s, expected 0s", bug.ExpectedError, waitDuration)
		}
		return nil
	})
}
