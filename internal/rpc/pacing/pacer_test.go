package pacing

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

const (
	initialRate = 256 << 10
	millisecond = time.Millisecond
)

var usualPeer = simulatedPeer{roundTrip: 40 * millisecond}

func runInBubble(t *testing.T, name string, test func(t *testing.T)) {
	t.Run(name, func(t *testing.T) { synctest.Test(t, test) })
}

func TestFlowFillsAnUnknownLineWithoutAQueue(t *testing.T) {
	for _, megabits := range []float64{1, 4, 50, 1000} {
		for _, roundTrip := range []time.Duration{2 * millisecond, 40 * millisecond, 160 * millisecond} {
			runInBubble(t, fmt.Sprintf("%.0f Mbit/s at %s", megabits, roundTrip), func(t *testing.T) {
				line := &simulatedLine{bytesPerSecond: megabits * megabit}
				startFlow(t, NewPacer(initialRate), line, simulatedPeer{roundTrip: roundTrip})
				checkUse(t, line.measureUse(t, 2*time.Second), 0.6, 40*millisecond, 80*millisecond+2*roundTrip)
				checkUse(t, line.measureUse(t, 45*time.Second), 0.95, 20*millisecond, 45*millisecond)
			})
		}
	}
}

func TestFlowWithoutCustomersBoundsTheQueueForAudits(t *testing.T) {
	for _, megabits := range []float64{1, 4, 50} {
		runInBubble(t, fmt.Sprint(megabits), func(t *testing.T) {
			line := &simulatedLine{bytesPerSecond: megabits * megabit}
			peer := simulatedPeer{roundTrip: 40 * millisecond, maxStall: 100 * millisecond, lacksCustomers: true}
			startFlow(t, NewPacer(initialRate), line, peer)
			checkUse(t, line.measureUse(t, 2*time.Second), 0.9, 1500*millisecond, 2*time.Second)
			checkUse(t, line.measureUse(t, 45*time.Second), 0.9, 500*millisecond, 1500*millisecond)
		})
	}
}

func TestFlowFindsTheRateOfATokenBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := &simulatedLine{bytesPerSecond: 10 * megabit, burstDuration: 50 * millisecond}
		startFlow(t, NewPacer(initialRate), line, usualPeer)
		checkUse(t, line.measureUse(t, 2*time.Second), 0.8, 30*millisecond, 600*millisecond)
		checkUse(t, line.measureUse(t, time.Minute), 0.95, 20*millisecond, 60*millisecond)
	})
}

func TestFlowFollowsChangesOfTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := &simulatedLine{bytesPerSecond: 20 * megabit}
		startFlow(t, NewPacer(initialRate), line, usualPeer)
		time.Sleep(5 * time.Second)
		for _, megabits := range []float64{8, 20, 2, 20} {
			line.setRate(megabits * megabit)
			time.Sleep(3 * time.Second)
			checkUse(t, line.measureUse(t, 5*time.Second), 0.9, 20*millisecond, 45*millisecond)
		}
	})
}

func TestFlowAddsLittleToAQueueOfSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := &simulatedLine{bytesPerSecond: 10 * megabit}
		startFlow(t, NewPacer(initialRate), line, usualPeer)
		time.Sleep(5 * time.Second)
		time.Sleep(time.Until(line.enqueueBytes(4 * 10 * megabit)))
		checkUse(t, line.measureUse(t, 2*time.Second), 0.6, 20*millisecond, 250*millisecond)
		checkUse(t, line.measureUse(t, 5*time.Second), 0.92, 20*millisecond, 45*millisecond)
	})
}

func TestPacersShareALine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := &simulatedLine{bytesPerSecond: 10 * megabit}
		for _, roundTrip := range []time.Duration{20 * millisecond, 60 * millisecond, 120 * millisecond} {
			startFlow(t, NewPacer(initialRate), line, simulatedPeer{roundTrip: roundTrip})
			time.Sleep(3 * time.Second)
		}
		time.Sleep(5 * time.Minute)
		checkUse(t, line.measureUse(t, time.Minute), 0.88, 15*millisecond, 70*millisecond)
	})
}

func TestFloorsOfThreePacersDoNotFillASlowLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := &simulatedLine{bytesPerSecond: 0.85 * megabit}
		for range 3 {
			startFlow(t, NewPacer(initialRate), line, simulatedPeer{roundTrip: 100 * millisecond})
		}
		time.Sleep(5 * time.Minute)
		checkUse(t, line.measureUse(t, time.Minute), 0.85, 150*millisecond, 300*millisecond)
	})
}

func TestManyFlowsKeepOneShortQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := &simulatedLine{bytesPerSecond: 4 * megabit}
		pacer := NewPacer(initialRate)
		for index := range 16 {
			startFlow(t, pacer, line, simulatedPeer{roundTrip: time.Duration(30+5*index) * millisecond})
			time.Sleep(time.Second)
		}
		checkUse(t, line.measureUse(t, 45*time.Second), 0.9, 15*millisecond, 70*millisecond)
	})
}

func TestBusyReceiverIsNotTakenForAQueue(t *testing.T) {
	for _, maxStall := range []time.Duration{10 * millisecond, 50 * millisecond, 150 * millisecond} {
		runInBubble(t, maxStall.String(), func(t *testing.T) {
			line := &simulatedLine{bytesPerSecond: 50 * megabit}
			startFlow(t, NewPacer(initialRate), line, simulatedPeer{roundTrip: 40 * millisecond, maxStall: maxStall})
			checkUse(t, line.measureUse(t, 2*time.Second), 0.3, 20*millisecond+3*maxStall, time.Second)
			checkUse(t, line.measureUse(t, time.Minute), 0.85, 20*millisecond+maxStall, 50*millisecond+3*maxStall)
		})
	}
}

// The link is idle between the responses, so their rate says nothing about it.
func TestLateReceiverOfSparseResponsesDoesNotLowerTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const responseSize = 20 << 10
		pacer := NewPacer(initialRate)
		flow := pacer.NewFlow(func() {})
		var markCount uint32
		for index := range 100 {
			grant := flow.RequestGrant(Request{MinSize: responseSize, MaxSize: responseSize, BacklogSize: responseSize, HasCustomers: true})
			delay := time.Duration(min(index, 1)) * 150 * millisecond
			time.Sleep(delay)
			if grant.Ack != AckNone {
				markCount++
				flow.HandleAck(markCount, ReadClock())
			}
			time.Sleep(280*millisecond - delay)
			if rate := pacer.GetRate(); rate < initialRate {
				t.Fatalf("the rate is %.0f after %d responses, expected at least %d", rate, index+1, initialRate)
			}
		}
	})
}

func TestOnePeerCannotStopTheOthers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, peer := range map[string]simulatedPeer{
		"slow":         {roundTrip: 40 * millisecond, ownLine: &simulatedLine{bytesPerSecond: megabit}},
		"frozen":       {roundTrip: time.Hour},
		"random clock": {roundTrip: 40 * millisecond, falsifyClock: func(Clock) Clock { return Clock(random.Uint32()) }},
		"fast clock":   {roundTrip: 40 * millisecond, falsifyClock: func(clock Clock) Clock { return 2 * clock }},
	} {
		runInBubble(t, name, func(t *testing.T) {
			line := &simulatedLine{bytesPerSecond: 20 * megabit}
			pacer := NewPacer(initialRate)
			startFlow(t, pacer, line, usualPeer)
			startFlow(t, pacer, line, peer)
			time.Sleep(2 * time.Second)
			checkUse(t, line.measureUse(t, time.Minute), 0.75, 15*millisecond, 70*millisecond)
		})
	}
}

func TestFlowYieldsToUnpacedBytesDownToTheFloor(t *testing.T) {
	for _, unpacedShare := range []float64{0.1, 0.5, 0.8} {
		runInBubble(t, fmt.Sprint(unpacedShare), func(t *testing.T) {
			const responseSize, duration = 9 << 10, time.Minute
			line := &simulatedLine{bytesPerSecond: 10 * megabit}
			pacer := NewPacer(initialRate)
			startFlow(t, pacer, line, usualPeer)
			responseCount := int(unpacedShare * line.bytesPerSecond * duration.Seconds() / responseSize)
			go func() {
				for range responseCount {
					time.Sleep(duration / time.Duration(responseCount))
					line.enqueueBytes(responseSize)
					pacer.AddUnpacedBytes(responseSize)
				}
			}()
			checkUse(t, line.measureUse(t, duration), 0.9, 25*millisecond, 100*millisecond)
			pacedRate := float64(line.getByteCount()-int64(responseCount*responseSize)) / duration.Seconds()
			if pacedRate < 0.95*MinBytesPerSecond {
				t.Errorf("the paced rate is %.0f, expected at least %d", pacedRate, MinBytesPerSecond)
			}
		})
	}
}

func TestAckOfUnsentMarksIsInvalid(t *testing.T) {
	flow := NewPacer(initialRate).NewFlow(func() {})
	for _, markCount := range []uint32{0, 1, 1 << 31} {
		if flow.HandleAck(markCount, 0) {
			t.Errorf("HandleAck(%d) of a flow without marks returned true, expected false", markCount)
		}
	}
}

func TestFirstMessageOfAFlowRaisesTheInitialRate(t *testing.T) {
	const size = 28 << 10
	for roundTrip, expectedRate := range map[time.Duration]float64{
		2 * millisecond: maxStartupGain * initialRate, 40 * millisecond: size / 0.04, 200 * millisecond: initialRate,
	} {
		runInBubble(t, roundTrip.String(), func(t *testing.T) {
			pacer := NewPacer(initialRate)
			request := Request{MinSize: size, MaxSize: size, BacklogSize: size, HasCustomers: true}
			pacer.NewFlow(func() {}).RequestGrant(request)
			resumed := make(chan struct{})
			flow := pacer.NewFlow(func() { close(resumed) })
			if grant := flow.RequestGrant(request); grant.Size != 0 {
				t.Fatalf("the second flow has grant %+v, expected a wait", grant)
			}
			<-resumed
			if grant := flow.RequestGrant(request); grant.Ack != AckImmediate {
				t.Fatalf("the resumed flow has grant %+v, expected AckImmediate", grant)
			}
			time.Sleep(roundTrip)
			flow.HandleAck(1, ReadClock())
			if rate := pacer.GetRate(); rate != expectedRate {
				t.Errorf("the rate is %.0f bytes a second, expected %.0f", rate, expectedRate)
			}
		})
	}
}
