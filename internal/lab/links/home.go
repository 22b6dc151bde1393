package links

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
)

// At each change, a line of the profile Home gets new rates, or a burst of other traffic.
const (
	minHomeRateFactor = 0.4
	burstProbability  = 0.2
)

// homeSharingCycle is dealt to the links in turn, and is true for one that uses the line of the previous link.
var homeSharingCycle = []bool{false, false, false, true, false, false, true, true}

func drawHomeSpec(random *rand.Rand) Spec {
	fromNodeMegabits := drawLogUniform(random, 2, 40)
	toNodeMegabits := fromNodeMegabits * drawLogUniform(random, 4, 10)
	roundTrip := time.Duration(drawLogUniform(random, 15, 120) * float64(time.Millisecond))
	spec := NewSpec(toNodeMegabits, fromNodeMegabits, roundTrip)
	spec.QueueDelay = time.Duration(drawLogUniform(random, 0.5, 4) * float64(time.Second))
	return spec
}

// varyHomeLine changes the line of link at random until ctx ends.
func varyHomeLine(ctx context.Context, link *Link, random *rand.Rand) {
	nominal := link.GetSpec()
	for poll.SleepFor(ctx, time.Duration(random.ExpFloat64()*float64(meanChangeInterval))) == nil {
		if random.Float64() < burstProbability {
			link.fromNode.occupyUntil(time.Now().Add(nominal.QueueDelay))
		} else {
			link.SetSpec(drawReducedSpec(random, nominal, minHomeRateFactor))
		}
	}
}
