package listing

import (
	"context"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/lab/s3client"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/operator/admin"
)

const (
	secondAccountName = "second"
	requestTimeout    = 30 * time.Second
)

// OverloadResult describes one account that offers too many listings of 10 keys, and a second
// account with little traffic on a gateway of its own. Neither retries.
type OverloadResult struct {
	CapacityPerSecond   float64      `json:"capacity_per_second"`
	GoodputOverCapacity float64      `json:"goodput_over_capacity"`
	Listings            StreamResult `json:"listings"`
	SecondHeads         StreamResult `json:"second_account_heads"`
	SecondPuts          StreamResult `json:"second_account_puts"`
	SecondListings      StreamResult `json:"second_account_listings"`
}

// StreamResult describes the requests of one kind.
type StreamResult struct {
	OfferedPerSecond float64 `json:"offered_per_second"`
	// GoodputPerSecond counts the requests that succeeded before the overload ended.
	GoodputPerSecond float64 `json:"goodput_per_second"`
	ErrorFraction    float64 `json:"error_fraction"`
	P99Milliseconds  float64 `json:"p99_ms"`
}

func measureOverload(ctx context.Context, bed *testbed.Testbed, listed bucket, options Options) (OverloadResult, error) {
	gateway, err := connectSecondAccount(ctx, bed)
	if err != nil {
		return OverloadResult{}, err
	}
	defer gateway.Close()
	second := bucket{secondAccountName, 1, []*s3client.Client{gateway}, listed.wrongAnswerCount}
	if err := gateway.CreateBucket(ctx, second.name); err != nil {
		return OverloadResult{}, err
	}
	if err := second.preloadKeys(ctx); err != nil {
		return OverloadResult{}, err
	}
	listed.gateways = bed.Gateways[1:]
	capacity, err := saturateCluster(ctx, bed, listingConcurrency, options.Duration, listed.listSmallPrefix)
	if err != nil {
		return OverloadResult{}, err
	}
	result := OverloadResult{CapacityPerSecond: capacity.OperationsPerSecond}
	offeredRate := options.OverloadFactor * result.CapacityPerSecond
	bed.Logf("Offering %.0f listings a second through %d gateways", offeredRate, len(listed.gateways))
	var streams sync.WaitGroup
	streams.Go(func() { result.Listings = offerStream(ctx, offeredRate, options.Duration, listed.listSmallPrefix) })
	streams.Go(func() { result.SecondHeads = offerStream(ctx, 50, options.Duration, second.headKey) })
	streams.Go(func() { result.SecondPuts = offerStream(ctx, 20, options.Duration, second.overwriteKey) })
	streams.Go(func() { result.SecondListings = offerStream(ctx, 5, options.Duration, second.listSmallPrefix) })
	streams.Wait()
	result.GoodputOverCapacity = result.Listings.GoodputPerSecond / result.CapacityPerSecond
	return result, ctx.Err()
}

func connectSecondAccount(ctx context.Context, bed *testbed.Testbed) (*s3client.Client, error) {
	endpoints, err := bed.ListEndpoints()
	if err != nil {
		return nil, err
	}
	if _, err := bed.Admin.CreateAccount(ctx, secondAccountName, admin.AccountLimits{}); err != nil {
		return nil, err
	}
	key, err := bed.Admin.CreateKey(ctx, secondAccountName, admin.KeyScope{})
	if err != nil {
		return nil, err
	}
	return s3client.New(endpoints[0], key.AccessKey, key.SecretKey), nil
}

func offerStream(
	ctx context.Context, requestsPerSecond float64, duration time.Duration, send func(context.Context) error,
) StreamResult {
	end := time.Now().Add(duration)
	// The failures are part of the result.
	samples, _ := measure.OfferRequests(ctx, requestsPerSecond, duration, func() error {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		return send(ctx)
	})
	successes := samples.Select(func(sample measure.Sample) bool {
		return !sample.HasFailed && sample.ScheduledAt.Add(sample.Latency).Before(end)
	})
	return StreamResult{
		OfferedPerSecond: float64(len(samples)) / duration.Seconds(),
		GoodputPerSecond: float64(len(successes)) / duration.Seconds(),
		ErrorFraction:    float64(samples.CountFailures()) / float64(max(len(samples), 1)),
		P99Milliseconds:  samples.GetQuantileMilliseconds(0.99),
	}
}
