package links

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
)

// MegabitPerSecond is 1 Mbit/s in bytes per second.
const MegabitPerSecond = 1e6 / 8

// Spec is the capacity of one link. A rate of 0 is unlimited.
type Spec struct {
	RoundTrip              time.Duration
	ToNodeBytesPerSecond   float64
	FromNodeBytesPerSecond float64
	// QueueDelay is the length of the queue of each direction, or 0 for defaultQueueDelay.
	QueueDelay time.Duration
}

// NewSpec returns the Spec of a link with the given rates in Mbit/s.
func NewSpec(toNodeMegabits, fromNodeMegabits float64, roundTrip time.Duration) Spec {
	return Spec{
		RoundTrip:              roundTrip,
		ToNodeBytesPerSecond:   toNodeMegabits * MegabitPerSecond,
		FromNodeBytesPerSecond: fromNodeMegabits * MegabitPerSecond,
	}
}

// Profile names a distribution of links. It is a flag value.
type Profile string

// The profiles.
const (
	// Internet has a third of the links at 200 Mbit/s and 30 ms, half at 50 Mbit/s and 80 ms,
	// and a sixth at 20 Mbit/s and 160 ms.
	Internet Profile = "internet"
	// Slow has 4 Mbit/s from the node, 40 Mbit/s to it and 40 ms. One node in 20 sends 1 Mbit/s.
	Slow Profile = "slow"
	// Random has independent rates and round trips. Its links change their rates, have
	// outages and reset their connections.
	Random Profile = "random"
	// Home has lines with independent rates, round trips and queues of seconds. Up to three nodes share
	// one. Its rates change, and other traffic sometimes fills its queue from the nodes.
	Home Profile = "home"
	// Unlimited links have no limit until Link.SetSpec sets one.
	Unlimited Profile = "unlimited"
)

// Set implements pflag.Value.
func (profile *Profile) Set(text string) error {
	if !slices.Contains([]Profile{Internet, Slow, Random, Home, Unlimited}, Profile(text)) {
		return errors.New("expected internet, slow, random, home or unlimited")
	}
	*profile = Profile(text)
	return nil
}

func (profile *Profile) String() string { return string(*profile) }

// Type implements pflag.Value.
func (*Profile) Type() string { return "profile" }

// internetCycle is dealt to the links in turn.
var internetCycle = func() []Spec {
	fast := NewSpec(200, 200, 30*time.Millisecond)
	medium := NewSpec(50, 50, 80*time.Millisecond)
	slow := NewSpec(20, 20, 160*time.Millisecond)
	return []Spec{fast, medium, fast, medium, slow, medium}
}()

func (profile *Profile) selectSpec(linkIndex int, random *rand.Rand) Spec {
	switch *profile {
	case Internet:
		return internetCycle[linkIndex%len(internetCycle)]
	case Slow:
		if linkIndex%20 == 19 {
			return NewSpec(40, 1, 40*time.Millisecond)
		}
		return NewSpec(40, 4, 40*time.Millisecond)
	case Random:
		fromNodeMegabits := drawLogUniform(random, 4, 200)
		toNodeMegabits := drawLogUniform(random, 20, 500)
		roundTrip := time.Duration(drawLogUniform(random, 10, 250) * float64(time.Millisecond))
		return NewSpec(toNodeMegabits, fromNodeMegabits, roundTrip)
	case Home:
		return drawHomeSpec(random)
	default:
		return Spec{}
	}
}

func drawLogUniform(random *rand.Rand, minimum, maximum float64) float64 {
	return minimum * math.Pow(maximum/minimum, random.Float64())
}

// A link of the profile Random changes once per meanChangeInterval. It is down for about 1% of the time.
const (
	meanChangeInterval = 10 * time.Second
	outageProbability  = 0.03
	maxOutageDuration  = 6 * time.Second
	resetProbability   = 0.03
	minRateFactor      = 0.2
)

// varyLink changes link at random until ctx ends.
func varyLink(ctx context.Context, link *Link, random *rand.Rand) {
	nominal := link.GetSpec()
	for poll.SleepFor(ctx, time.Duration(random.ExpFloat64()*float64(meanChangeInterval))) == nil {
		switch draw := random.Float64(); {
		case draw < outageProbability:
			link.SetDown(true)
			_ = poll.SleepFor(ctx, time.Duration(random.Int64N(int64(maxOutageDuration)))) // The loop checks ctx.
			link.SetDown(false)
		case draw < outageProbability+resetProbability:
			if !link.emulator.isBypassed.Load() {
				link.ResetConnections()
			}
		default:
			link.SetSpec(drawReducedSpec(random, nominal, minRateFactor))
		}
	}
}

func drawReducedSpec(random *rand.Rand, spec Spec, minFactor float64) Spec {
	spec.ToNodeBytesPerSecond *= drawLogUniform(random, minFactor, 1)
	spec.FromNodeBytesPerSecond *= drawLogUniform(random, minFactor, 1)
	return spec
}
