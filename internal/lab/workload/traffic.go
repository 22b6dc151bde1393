package workload

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/measure"
)

const (
	zipfExponent = 0.99
	// The writes that are neither deletes nor overwrites create new keys.
	deleteShare    = 0.1
	overwriteShare = 0.45
	// requestTimeout bounds the requests in progress to this many seconds of traffic.
	requestTimeout = 30 * time.Second
)

// Traffic is open-loop traffic: requests arrive as a Poisson process whatever the
// cluster's latency, and are never retried. Reads, overwrites and deletes choose
// among the keys that exist at the start, by a Zipf distribution.
type Traffic struct {
	measure.Recorder
	// Listings has the samples of the listings, which Recorder does not.
	Listings measure.Recorder
	// WrongAnswerCount is the number of reads that returned ErrWrongAnswer.
	WrongAnswerCount atomic.Int64
	// FirstError is the first failure of any request.
	FirstError atomic.Pointer[error]

	stopArrivals context.CancelFunc
	requests     sync.WaitGroup
}

// TrafficOptions gives the rates of Traffic per second.
type TrafficOptions struct {
	WriteRate, ReadRate float64
	// ListRate requires stores that implement Lister.
	ListRate float64
	Seed     uint64
}

// StartTraffic spreads requests over stores until Stop. objects must have a key.
func StartTraffic(ctx context.Context, objects *Objects, stores []Store, options TrafficOptions) *Traffic {
	arrivalContext, stopArrivals := context.WithCancel(ctx)
	traffic := &Traffic{stopArrivals: stopArrivals}
	if options.ListRate > 0 {
		traffic.requests.Go(func() { traffic.sendListings(ctx, arrivalContext.Done(), objects, stores, options) })
	}
	totalRate := options.WriteRate + options.ReadRate
	if totalRate == 0 {
		return traffic
	}
	random := rand.New(rand.NewPCG(options.Seed, 0))
	drawKey := newZipfSampler(objects.CountKeys(), random)
	traffic.requests.Go(func() {
		for nextArrival := time.Now(); ; {
			nextArrival = nextArrival.Add(time.Duration(random.ExpFloat64() / totalRate * float64(time.Second)))
			if poll.SleepFor(arrivalContext, time.Until(nextArrival)) != nil {
				break
			}
			scheduledAt := nextArrival
			store := stores[random.IntN(len(stores))]
			index := drawKey()
			isWrite := random.Float64()*totalRate < options.WriteRate
			operation := objects.Get
			isNewKey := false
			if isWrite {
				operation = objects.Put
				if kind := random.Float64(); kind < deleteShare {
					operation = objects.Delete
				} else {
					isNewKey = kind >= deleteShare+overwriteShare
				}
			}
			traffic.requests.Go(func() {
				if isNewKey {
					index = objects.AddKey()
				}
				requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
				defer cancel()
				err := operation(requestContext, store, index)
				if errors.Is(err, ErrWriteInProgress) {
					err = objects.Put(requestContext, store, objects.AddKey())
				}
				traffic.Record(scheduledAt, isWrite, err)
				traffic.recordError(err)
			})
		}
	})
	return traffic
}

func (traffic *Traffic) sendListings(
	ctx context.Context, stopped <-chan struct{}, objects *Objects, stores []Store, options TrafficOptions,
) {
	for scheduledAt := range measure.GenerateArrivals(stopped, options.ListRate) {
		traffic.requests.Go(func() {
			requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
			defer cancel()
			err := objects.List(requestContext, stores[rand.IntN(len(stores))].(Lister), rand.IntN(objects.CountKeys()))
			traffic.Listings.Record(scheduledAt, false, err)
			traffic.recordError(err)
		})
	}
}

func (traffic *Traffic) recordError(err error) {
	if err != nil {
		traffic.FirstError.CompareAndSwap(nil, &err)
	}
	if errors.Is(err, ErrWrongAnswer) {
		traffic.WrongAnswerCount.Add(1)
	}
}

// Stop ends the arrivals and waits for the requests in progress.
func (traffic *Traffic) Stop() {
	traffic.stopArrivals()
	traffic.requests.Wait()
}

// newZipfSampler inverts the cumulative distribution, because rand.Zipf needs an
// exponent above 1.
func newZipfSampler(keyCount int, random *rand.Rand) func() int {
	cumulativeWeights := make([]float64, keyCount)
	var total float64
	for index := range cumulativeWeights {
		total += math.Pow(float64(index+1), -zipfExponent)
		cumulativeWeights[index] = total
	}
	return func() int {
		index, _ := slices.BinarySearch(cumulativeWeights, random.Float64()*total)
		return index
	}
}
