package links

import (
	"sync"
	"time"
)

// transmitter is one direction of a link: a FIFO queue that drains at a fixed rate.
type transmitter struct {
	mutex sync.Mutex
	// bytesPerSecond is 0 for no limit.
	bytesPerSecond float64
	// idleAt is the time at which the last queued byte has been transmitted.
	idleAt    time.Time
	byteCount int64
}

func (transmitter *transmitter) setRate(bytesPerSecond float64) {
	transmitter.mutex.Lock()
	defer transmitter.mutex.Unlock()
	transmitter.bytesPerSecond = bytesPerSecond
}

func (transmitter *transmitter) getRate() float64 {
	transmitter.mutex.Lock()
	defer transmitter.mutex.Unlock()
	return transmitter.bytesPerSecond
}

func (transmitter *transmitter) getByteCount() int64 {
	transmitter.mutex.Lock()
	defer transmitter.mutex.Unlock()
	return transmitter.byteCount
}

// enqueueBytes returns the time at which size more bytes will have been transmitted.
func (transmitter *transmitter) enqueueBytes(size int, now time.Time) time.Time {
	transmitter.mutex.Lock()
	defer transmitter.mutex.Unlock()
	transmitter.byteCount += int64(size)
	if transmitter.bytesPerSecond <= 0 {
		return now
	}
	duration := time.Duration(float64(size) / transmitter.bytesPerSecond * float64(time.Second))
	transmitter.idleAt = getLaterTime(transmitter.idleAt, now).Add(duration)
	return transmitter.idleAt
}

// occupyUntil fills the queue up to end with bytes that are not counted.
func (transmitter *transmitter) occupyUntil(end time.Time) {
	transmitter.mutex.Lock()
	defer transmitter.mutex.Unlock()
	transmitter.idleAt = getLaterTime(transmitter.idleAt, end)
}

// countBytesIn returns the bytes that bytesPerSecond transmits in duration, within the given bounds.
func countBytesIn(duration time.Duration, bytesPerSecond float64, minimum, maximum int) int {
	if bytesPerSecond <= 0 {
		return maximum
	}
	return max(minimum, int(min(float64(maximum), bytesPerSecond*duration.Seconds())))
}

func getLaterTime(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}
