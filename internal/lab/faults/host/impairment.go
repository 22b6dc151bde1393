package host

import (
	"math/rand/v2"
	"time"
)

// The retransmission timeout doubles with each further loss of a packet.
const (
	minRetransmissionTimeout = 200 * time.Millisecond
	maxRetransmissionTimeout = 800 * time.Millisecond
)

// Impairment slows one direction of a Link. The zero value is none.
type Impairment struct {
	Delay time.Duration
	// PacketLoss is the probability that a write waits for a retransmission.
	PacketLoss float64
	// BytesPerSecond, unless it is zero, limits all connections of the link together.
	BytesPerSecond float64
}

// scheduleDelivery returns the time at which byteCount bytes that are sent at now arrive. busyUntil is
// the time at which the link has transmitted the earlier bytes, and is advanced.
func (impairment Impairment) scheduleDelivery(now time.Time, byteCount int, busyUntil *time.Time) time.Time {
	if impairment.BytesPerSecond == 0 || busyUntil.Before(now) {
		*busyUntil = now
	}
	if impairment.BytesPerSecond > 0 {
		*busyUntil = busyUntil.Add(time.Duration(float64(byteCount) / impairment.BytesPerSecond * float64(time.Second)))
	}
	isLost := func() bool { return rand.Float64() < impairment.PacketLoss }
	delay := impairment.Delay
	for timeout := minRetransmissionTimeout; timeout <= maxRetransmissionTimeout && isLost(); timeout *= 2 {
		delay += timeout
	}
	return busyUntil.Add(delay)
}
