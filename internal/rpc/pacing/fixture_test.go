package pacing

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"
)

const megabit = 1e6 / 8

// simulatedLine is a FIFO queue without a limit, in the virtual time of synctest.
type simulatedLine struct {
	mutex          sync.Mutex
	bytesPerSecond float64
	// burstDuration is the credit of a token bucket. Within it, bytes have no link time.
	burstDuration time.Duration
	idleAt        time.Time
	byteCount     int64
}

// enqueueBytes returns the time at which size more bytes have left the line.
func (line *simulatedLine) enqueueBytes(size int) time.Time {
	line.mutex.Lock()
	defer line.mutex.Unlock()
	now := time.Now()
	line.byteCount += int64(size)
	line.idleAt = getLaterTime(line.idleAt, now.Add(-line.burstDuration))
	line.idleAt = line.idleAt.Add(getTransferTime(int64(size), line.bytesPerSecond))
	return getLaterTime(line.idleAt, now)
}

func (line *simulatedLine) setRate(bytesPerSecond float64) {
	line.mutex.Lock()
	defer line.mutex.Unlock()
	line.bytesPerSecond = bytesPerSecond
}

func (line *simulatedLine) getByteCount() int64 {
	line.mutex.Lock()
	defer line.mutex.Unlock()
	return line.byteCount
}

// lineUse describes a line during a measurement.
type lineUse struct {
	utilization         float64
	medianWait, topWait time.Duration
}

// measureUse samples the wait of a customer's packet each millisecond. topWait is the 99th percentile.
func (line *simulatedLine) measureUse(t *testing.T, duration time.Duration) lineUse {
	t.Helper()
	startCount := line.getByteCount()
	waits := make([]time.Duration, duration/time.Millisecond)
	for index := range waits {
		time.Sleep(time.Millisecond)
		waits[index] = time.Until(line.enqueueBytes(0))
	}
	slices.Sort(waits)
	use := lineUse{
		utilization: float64(line.getByteCount()-startCount) / duration.Seconds() / line.bytesPerSecond,
		medianWait:  waits[len(waits)/2],
		topWait:     waits[len(waits)*99/100],
	}
	t.Logf("%s: utilization %.2f, median wait %s, 99th percentile %s", duration, use.utilization,
		use.medianWait.Round(time.Millisecond), use.topWait.Round(time.Millisecond))
	return use
}

// simulatedPeer describes the path and the receiver of one flow.
type simulatedPeer struct {
	roundTrip      time.Duration
	lacksCustomers bool
	// maxStall is the longest random time for which the receiver does not read.
	maxStall time.Duration
	// ownLine, if not nil, follows the shared line.
	ownLine *simulatedLine
	// falsifyClock, if not nil, changes each acknowledgment.
	falsifyClock func(Clock) Clock
}

type simulatedFrame struct {
	ack       AckMode
	arrivesAt time.Time
}

// startFlow sends an endless backlog over line until the test ends.
func startFlow(t *testing.T, pacer *Pacer, line *simulatedLine, peer simulatedPeer) {
	stopped := make(chan struct{}, 1)
	flow := pacer.NewFlow(nil)
	frames := make(chan simulatedFrame, 1<<16)
	var mutex sync.Mutex
	flow.resume = func() {
		mutex.Lock()
		defer mutex.Unlock()
		for mustWait := false; !mustWait && t.Context().Err() == nil; {
			grant := flow.RequestGrant(Request{MinSize: 1, MaxSize: 128 << 10, BacklogSize: 1 << 20, HasCustomers: !peer.lacksCustomers})
			mustWait = grant.MustWait
			sentAt := line.enqueueBytes(grant.Size)
			if peer.ownLine != nil {
				sentAt = getLaterTime(sentAt, peer.ownLine.enqueueBytes(grant.Size))
			}
			if grant.Ack != AckNone {
				frames <- simulatedFrame{ack: grant.Ack, arrivesAt: sentAt.Add(peer.roundTrip / 2)}
			}
		}
	}
	go func() {
		defer close(stopped)
		peer.acknowledgeFrames(t, flow, frames)
	}()
	t.Cleanup(func() { <-stopped })
	flow.resume()
}

func (peer *simulatedPeer) acknowledgeFrames(t *testing.T, flow *Flow, frames <-chan simulatedFrame) {
	random := rand.New(rand.NewPCG(1, uint64(peer.roundTrip)))
	var markCount uint32
	var ackDelay time.Duration
	for {
		select {
		case <-t.Context().Done():
			time.Sleep(peer.roundTrip + ackDelay)
			return
		case frame := <-frames:
			if wait := time.Until(frame.arrivesAt); wait > 0 {
				time.Sleep(wait + time.Duration(random.Int64N(int64(peer.maxStall)+1)))
			}
		}
		markCount++
		// The origin makes the clock wrap soon after the start.
		ackCount, clock := markCount, ReadClock()-convertToClock(time.Date(2000, 1, 1, 0, 0, 3, 0, time.UTC))
		if peer.falsifyClock != nil {
			clock = peer.falsifyClock(clock)
		}
		// Acknowledgments that are sent together must stay in order.
		ackDelay++
		time.AfterFunc(peer.roundTrip/2+ackDelay, func() {
			if !flow.HandleAck(ackCount, clock) {
				t.Errorf("HandleAck(%d) returned false, expected true", ackCount)
			}
		})
	}
}

func checkUse(t *testing.T, actual lineUse, minUtilization float64, maxMedianWait, maxTopWait time.Duration) {
	t.Helper()
	if actual.utilization < minUtilization || actual.medianWait > maxMedianWait || actual.topWait > maxTopWait {
		t.Errorf("the line's use is %+v, expected a utilization of at least %.2f and waits of at most %s and %s",
			actual, minUtilization, maxMedianWait, maxTopWait)
	}
}
