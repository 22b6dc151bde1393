package measure

import (
	"context"
	"iter"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"
)

// GenerateArrivals yields the time of each Poisson arrival when it is due, until stop is closed.
func GenerateArrivals(stop <-chan struct{}, arrivalsPerSecond float64) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		for scheduledAt := time.Now(); arrivalsPerSecond > 0; {
			scheduledAt = scheduledAt.Add(time.Duration(rand.ExpFloat64() / arrivalsPerSecond * float64(time.Second)))
			time.Sleep(time.Until(scheduledAt))
			select {
			case <-stop:
				return
			default:
			}
			if !yield(scheduledAt) {
				return
			}
		}
	}
}

// OfferRequests calls send at Poisson arrivals for duration, whatever its latency, and waits for every call.
func OfferRequests(
	ctx context.Context, requestsPerSecond float64, duration time.Duration, send func() error,
) (samples Samples, firstError error) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	var recorder Recorder
	var requests errgroup.Group
	for scheduledAt := range GenerateArrivals(ctx.Done(), requestsPerSecond) {
		requests.Go(func() error {
			err := send()
			recorder.Record(scheduledAt, false, err)
			return err
		})
	}
	<-ctx.Done()
	firstError = requests.Wait()
	return recorder.GetSamples(), firstError
}
