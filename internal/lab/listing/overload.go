package listing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/processlimit"
	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/lab/s3client"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

const (
	secondAccountName = "second"
	requestTimeout    = 30 * time.Second
	// restartDuration covers the elections and the balancing of the leaders.
	restartDuration = 10 * time.Second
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
	// The repair rates are in segments a second.
	RepairAlonePerSecond float64 `json:"repair_alone_per_second"`
	RepairOverAlone      float64 `json:"repair_over_alone"`
	// Recovery is a load of half the capacity, from the end of the overload's arrivals.
	Recovery StreamResult `json:"recovery"`
}

// StreamResult describes the requests of one kind.
type StreamResult struct {
	OfferedPerSecond float64 `json:"offered_per_second"`
	// GoodputPerSecond counts the requests that succeeded before the overload ended.
	GoodputPerSecond float64 `json:"goodput_per_second"`
	ErrorFraction    float64 `json:"error_fraction"`
	P99Milliseconds  float64 `json:"p99_ms"`
	FirstError       string  `json:"first_error,omitempty"`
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
	if listed.gateways, err = connectOverloadingAccount(bed); err != nil {
		return OverloadResult{}, err
	}
	for _, overloading := range listed.gateways {
		defer overloading.Close()
	}
	if err := isolateCoordinators(ctx, bed, options.CoordinatorCores); err != nil {
		return OverloadResult{}, err
	}
	capacity, err := saturateCluster(ctx, bed, options.CapacityConcurrency, options.Duration, listed.listSmallPrefix)
	if err != nil {
		return OverloadResult{}, err
	}
	result := OverloadResult{CapacityPerSecond: capacity.OperationsPerSecond}
	repair := repairLoad{bed: bed, segmentCount: options.RepairSegmentCount, duration: options.Duration}
	if err := repair.injureSegments(ctx, "alone"); err != nil {
		return result, err
	}
	if result.RepairAlonePerSecond, err = repair.measureRate(ctx); err != nil {
		return result, err
	}
	if err := repair.injureSegments(ctx, "overload"); err != nil {
		return result, err
	}
	return result, result.offerOverload(ctx, listed, second, repair, options)
}

// offerOverload lasts for two phases. Repair runs in the second, when the queues are full.
func (result *OverloadResult) offerOverload(
	ctx context.Context, listed, second bucket, repair repairLoad, options Options,
) error {
	offeredRate := options.OverloadFactor * result.CapacityPerSecond
	duration := 2 * options.Duration
	repair.bed.Logf("Offering %.0f listings a second through %d gateways", offeredRate, len(listed.gateways))
	var streams sync.WaitGroup
	streams.Go(func() { result.Listings = offerStream(ctx, offeredRate, duration, listed.listSmallPrefix) })
	streams.Go(func() { result.SecondHeads = offerStream(ctx, 50, duration, second.headKey) })
	streams.Go(func() { result.SecondPuts = offerStream(ctx, 20, duration, second.overwriteKey) })
	streams.Go(func() { result.SecondListings = offerStream(ctx, 5, duration, second.listSmallPrefix) })
	streams.Go(func() {
		if poll.SleepFor(ctx, duration) == nil {
			result.Recovery = offerStream(ctx, result.CapacityPerSecond/2, options.Duration, listed.listSmallPrefix)
		}
	})
	_ = poll.SleepFor(ctx, options.Duration) // measureRate returns the error of ctx.
	repairRate, err := repair.measureRate(ctx)
	streams.Wait()
	result.RepairOverAlone = repairRate / result.RepairAlonePerSecond
	result.GoodputOverCapacity = result.Listings.GoodputPerSecond / result.CapacityPerSecond
	return cmp.Or(err, ctx.Err())
}

// isolateCoordinators restarts them on coreCount cores, from which they derive their limits, and moves the
// other processes to the remaining ones.
func isolateCoordinators(ctx context.Context, bed *testbed.Testbed, coreCount int) error {
	otherCores, coordinatorCores, err := testbed.SplitCores(coreCount)
	if err != nil {
		return err
	}
	names, err := bed.ListNames(func(process devcluster.Process) bool { return process.Role == devcluster.RoleCoordinator })
	if err != nil {
		return err
	}
	bed.Logf("Restarting the coordinators on %d cores", coordinatorCores.Count())
	// A child inherits the cores of this process.
	err = errors.Join(
		bed.Terminate(names...), testbed.PinProcess(os.Getpid(), coordinatorCores), bed.Start(names...),
		testbed.PinProcess(os.Getpid(), otherCores),
		bed.PinProcesses(otherCores, devcluster.RoleNode, devcluster.RoleWorker, devcluster.RoleGateway),
	)
	return cmp.Or(err, poll.SleepFor(ctx, restartDuration))
}

// connectOverloadingAccount leaves a quarter of the descriptors to the second account, which shares this process.
func connectOverloadingAccount(bed *testbed.Testbed) (gateways []*s3client.Client, err error) {
	endpoints, err := bed.ListEndpoints()
	if err != nil {
		return nil, err
	}
	key := bed.GetCredentials()
	maxConnectionCount := processlimit.GetDescriptorLimit() / 4 * 3 / len(endpoints[1:])
	for _, endpoint := range endpoints[1:] {
		gateways = append(gateways, s3client.NewLimited(endpoint, key.AccessKey, key.SecretKey, maxConnectionCount))
	}
	return gateways, nil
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
	samples, firstError := measure.OfferRequests(ctx, requestsPerSecond, duration, func() error {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		return send(ctx)
	})
	successes := samples.Select(func(sample measure.Sample) bool {
		return !sample.HasFailed && sample.ScheduledAt.Add(sample.Latency).Before(end)
	})
	errorText := ""
	if firstError != nil {
		errorText = fmt.Sprintf("%.160v", firstError)
	}
	return StreamResult{
		FirstError:       errorText,
		OfferedPerSecond: float64(len(samples)) / duration.Seconds(),
		GoodputPerSecond: float64(len(successes)) / duration.Seconds(),
		ErrorFraction:    float64(samples.CountFailures()) / float64(max(len(samples), 1)),
		P99Milliseconds:  samples.GetQuantileMilliseconds(0.99),
	}
}
