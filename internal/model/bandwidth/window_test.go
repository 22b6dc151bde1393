package bandwidth

import (
	"container/heap"
	"testing"
	"time"
)

const testPutSize = 256 << 10

// completion is the end of a simulated put.
type completion struct {
	startedAt, endsAt time.Duration
	reservation       **Reservation
}

type completionHeap []completion

func (puts completionHeap) Len() int                  { return len(puts) }
func (puts completionHeap) Less(left, right int) bool { return puts[left].endsAt < puts[right].endsAt }
func (puts completionHeap) Swap(left, right int)      { puts[left], puts[right] = puts[right], puts[left] }
func (puts *completionHeap) Push(added any)           { *puts = append(*puts, added.(completion)) }

func (puts *completionHeap) Pop() any {
	last := (*puts)[len(*puts)-1]
	*puts = (*puts)[:len(*puts)-1]
	return last
}

// simulatePuts keeps window backlogged for duration. Each put passes one shared queue
// of bytesPerSecond, and then takes fixedLatency. The results cover the second half.
func simulatePuts(window *PutWindow, bytesPerSecond float64, fixedLatency, duration time.Duration) (utilization float64, maxQueueDelay time.Duration) {
	serviceTime := time.Duration(testPutSize / bytesPerSecond * float64(time.Second))
	var now, queueEnd, busyTime time.Duration
	var puts completionHeap
	for now < duration || len(puts) > 0 {
		for now < duration && window.GetBacklog() == 0 {
			reservation := new(*Reservation)
			*reservation = window.Reserve(testPutSize, func() {
				if queueEnd = max(queueEnd, now) + serviceTime; queueEnd > duration/2 && queueEnd <= duration {
					busyTime, maxQueueDelay = busyTime+serviceTime, max(maxQueueDelay, queueEnd-now)
				}
				heap.Push(&puts, completion{startedAt: now, endsAt: queueEnd + fixedLatency, reservation: reservation})
			})
		}
		ended := heap.Pop(&puts).(completion)
		now = ended.endsAt
		(*ended.reservation).Release(now - ended.startedAt)
	}
	return float64(busyTime) / float64(duration/2), maxQueueDelay
}

func TestPutWindowFillsTheBottleneckWithAShortQueue(t *testing.T) {
	// One window serves all cases, so each starts with the base latency of another.
	window := NewPutWindow()
	for _, bottleneck := range []struct {
		name           string
		bytesPerSecond float64
		fixedLatency   time.Duration
	}{
		{"one fast disk", 1e9, 2 * time.Millisecond},
		{"distant nodes", 1e9, 200 * time.Millisecond},
		{"one slow disk", 2e8, 5 * time.Millisecond},
	} {
		utilization, queueDelay := simulatePuts(window, bottleneck.bytesPerSecond, bottleneck.fixedLatency, 90*time.Second)
		if limit := bottleneck.fixedLatency + 2*targetQueueDelay; utilization < 0.9 || queueDelay > limit {
			t.Errorf("%s: utilization is %.2f and queue delay %s, expected at least 0.9 and at most %s", bottleneck.name, utilization, queueDelay, limit)
		}
	}
}

func TestReleasedReservationIsNotAdmitted(t *testing.T) {
	window := NewPutWindow()
	first := window.Reserve(minWindowBytes, func() {})
	withdrawn := window.Reserve(1, func() { t.Error("a released reservation was admitted") })
	isAdmitted := false
	window.Reserve(2, func() { isAdmitted = true })
	withdrawn.Release(0)
	if backlog := window.GetBacklog(); isAdmitted || backlog != 2 {
		t.Fatalf("admitted is %t and backlog %d behind a full window, expected false and 2", isAdmitted, backlog)
	}
	if first.Release(0); !isAdmitted {
		t.Fatal("the last put was not admitted to an empty window")
	}
}

func TestSecondReleaseFreesNoBytes(t *testing.T) {
	window := NewPutWindow()
	first := window.Reserve(minWindowBytes, func() {})
	window.Reserve(minWindowBytes, func() {})
	window.Reserve(1, func() { t.Error("a put was admitted to a full window") })
	first.Release(0)
	first.Release(time.Millisecond)
}
