package coordinatorbench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/coordinatorbench/simulated"
	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

const (
	// warmUpDuration precedes the measurement, and opens the connections.
	warmUpDuration   = 3 * time.Second
	operationTimeout = 15 * time.Second
	// maxPendingOperations bounds the memory of an overloaded run. Further operations fail.
	maxPendingOperations = 50_000
	// maxPendingListings has the same purpose. Further listings wait.
	maxPendingListings = 256
	// At most maxReadBackCount acknowledged uploads are read after the measurement.
	maxReadBackCount    = 50_000
	readBackConcurrency = 64
	// worstWindow is the interval of TrafficResult.WorstP99Milliseconds.
	worstWindow = 5 * time.Second
)

var errTooManyPending = fmt.Errorf("%d operations are pending", maxPendingOperations)

// Rates is the offered load.
type Rates struct {
	// Uploads, Downloads and Listings are per second.
	Uploads, Downloads, Listings float64
	// Repairs is the number of queued segments that a simulated worker repairs per second.
	Repairs float64
	// ConnectionCount is the number of connections to each coordinator.
	ConnectionCount int
	// IsDirect makes the calls of customers with the Go client, instead of those of gateways.
	IsDirect bool
	// IsZipf draws the downloaded objects from a Zipf distribution instead of a uniform one.
	IsZipf bool
}

// TrafficResult covers the operations that were scheduled after the warm-up. A latency
// counts from the scheduled time, and that of an upload covers its two calls.
type TrafficResult struct {
	Seconds float64 `json:"seconds"`
	// The rates count successes, over the time until the last operation ended.
	UploadsPerSecond        float64 `json:"uploads_per_second"`
	DownloadsPerSecond      float64 `json:"downloads_per_second"`
	P50Milliseconds         float64 `json:"p50_ms"`
	P99Milliseconds         float64 `json:"p99_ms"`
	WorstP99Milliseconds    float64 `json:"worst_5s_p99_ms"`
	UploadP99Milliseconds   float64 `json:"upload_p99_ms"`
	DownloadP99Milliseconds float64 `json:"download_p99_ms"`
	ListingsPerSecond       float64 `json:"listings_per_second,omitempty"`
	ListingP50Milliseconds  float64 `json:"listing_p50_ms,omitempty"`
	ListingP99Milliseconds  float64 `json:"listing_p99_ms,omitempty"`
	MaxUploadMilliseconds   float64 `json:"max_upload_ms"`
	ErrorCount              int     `json:"errors"`
	FirstError              string  `json:"first_error,omitempty"`
	UploadsReadBack         int     `json:"uploads_read_back"`
	RepairsPerSecond        float64 `json:"repairs_per_second,omitempty"`
	ChallengesPerSecond     float64 `json:"challenges_per_second"`
	// FleetEpochsPerSecond is the rate of the changes of the fleet table, each of any number of nodes.
	FleetEpochsPerSecond float64 `json:"fleet_epochs_per_second"`
	// CoordinatorCores is the mean CPU use of all coordinators. It is omitted if one of
	// them was down at the start or the end.
	CoordinatorCores float64 `json:"coordinator_cores,omitempty"`
}

// trafficRun is the state of one call of MeasureTraffic.
type trafficRun struct {
	customers    *simulated.Customers
	isZipf       bool
	recorder     measure.Recorder
	listings     measure.Recorder
	operations   sync.WaitGroup
	pendingCount atomic.Int64

	mutex                   sync.Mutex
	uploads                 []simulated.Object
	firstError, wrongAnswer error
}

// MeasureTraffic offers Poisson arrivals at rates, and answers audits, while during
// runs. It fails on any wrong answer, and if an acknowledged upload cannot be read back.
func (session *Session) MeasureTraffic(
	ctx context.Context, rates Rates, during func(context.Context) error,
) (TrafficResult, error) {
	if !(rates.Uploads >= 0 && rates.Downloads >= 0 && rates.Uploads+rates.Downloads >= 1) {
		return TrafficResult{}, fmt.Errorf(
			"rates are %v uploads and %v downloads a second, expected at least 1 together and none negative",
			rates.Uploads, rates.Downloads,
		)
	}
	routerCount := max(rates.ConnectionCount, 1)
	callerRole := pki.RoleGateway
	if rates.IsDirect {
		callerRole = ""
	}
	var routers []*router.Router
	for _, role := range append(slices.Repeat([]pki.Role{callerRole}, routerCount), pki.RoleWorker) {
		coordinators, err := session.newRouter(role)
		if err != nil {
			return TrafficResult{}, err
		}
		defer coordinators.Close()
		routers = append(routers, coordinators)
	}
	run := &trafficRun{
		customers: simulated.NewCustomers(session.Dataset, session.fleet, routers[:routerCount]),
		isZipf:    rates.IsZipf,
	}

	var generators sync.WaitGroup
	var challengeCount int
	offerContext, stopOffering := context.WithCancel(ctx)
	generators.Go(func() { run.offerOperations(ctx, offerContext.Done(), rates) })
	generators.Go(func() { run.offerListings(ctx, offerContext.Done(), rates.Listings) })
	generators.Go(func() { challengeCount = simulated.AnswerChallenges(offerContext, routers[routerCount]) })
	err := poll.SleepFor(ctx, warmUpDuration)
	cpuAtStart, startErr := session.readCPUSeconds(ctx)
	viewAtStart, _ := session.fleet.GetView()
	start := time.Now()
	var repairCount uint64
	if err == nil {
		repairCount, err = session.repairDuring(ctx, routers[routerCount], rates.Repairs, during)
	}
	end := time.Now()
	viewAtEnd, _ := session.fleet.GetView()
	cpuAtEnd, endErr := session.readCPUSeconds(ctx)
	stopOffering()
	generators.Wait()
	run.operations.Wait()
	if err = errors.Join(err, run.wrongAnswer); err != nil {
		return TrafficResult{}, err
	}

	result := summarizeSamples(run.recorder.GetSamples().SelectInterval(start, end), start, end)
	if listings := run.listings.GetSamples().SelectInterval(start, end); len(listings) > 0 {
		result.ListingsPerSecond = float64(len(listings)-listings.CountFailures()) / result.Seconds
		result.ListingP50Milliseconds = listings.GetQuantileMilliseconds(0.5)
		result.ListingP99Milliseconds = listings.GetQuantileMilliseconds(0.99)
		result.ErrorCount += listings.CountFailures()
	}
	result.ChallengesPerSecond = float64(challengeCount) / (end.Sub(start) + warmUpDuration).Seconds()
	result.RepairsPerSecond = float64(repairCount) / result.Seconds
	result.FleetEpochsPerSecond = float64(viewAtEnd.Nodes.GetEpoch()-viewAtStart.Nodes.GetEpoch()) / result.Seconds
	if startErr == nil && endErr == nil {
		result.CoordinatorCores = (cpuAtEnd - cpuAtStart) / result.Seconds
	}
	if result.ErrorCount > 0 {
		result.FirstError = run.firstError.Error()
	}
	result.UploadsReadBack, err = run.readBackUploads(ctx)
	return result, err
}

func (run *trafficRun) offerListings(ctx context.Context, stop <-chan struct{}, listingsPerSecond float64) {
	var listings errgroup.Group
	listings.SetLimit(maxPendingListings)
	for scheduledAt := range measure.GenerateArrivals(stop, listingsPerSecond) {
		listings.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, operationTimeout)
			defer cancel()
			err := run.customers.ListRandomPrefix(ctx)
			run.listings.Record(scheduledAt, false, err)
			run.recordError(err)
			return nil
		})
	}
	_ = listings.Wait() // The errors are recorded.
}

func (run *trafficRun) offerOperations(ctx context.Context, stop <-chan struct{}, rates Rates) {
	totalRate := rates.Uploads + rates.Downloads
	for operationStart := range measure.GenerateArrivals(stop, totalRate) {
		isUpload := rand.Float64()*totalRate < rates.Uploads
		if run.pendingCount.Load() >= maxPendingOperations {
			run.recordOutcome(operationStart, isUpload, errTooManyPending)
			continue
		}
		run.pendingCount.Add(1)
		run.operations.Go(func() {
			defer run.pendingCount.Add(-1)
			run.recordOutcome(operationStart, isUpload, run.executeOperation(ctx, isUpload))
		})
	}
}

func (run *trafficRun) executeOperation(ctx context.Context, isUpload bool) error {
	// Without a shared parent, operations do not contend for its mutex.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), operationTimeout)
	defer cancel()
	if !isUpload {
		return run.customers.Download(ctx, run.customers.DrawLoadedObject(run.isZipf))
	}
	uploaded, err := run.customers.Upload(ctx)
	if err == nil {
		run.mutex.Lock()
		defer run.mutex.Unlock()
		run.uploads = append(run.uploads, uploaded)
	}
	return err
}

func (run *trafficRun) recordOutcome(scheduledAt time.Time, isUpload bool, err error) {
	run.recorder.Record(scheduledAt, isUpload, err)
	run.recordError(err)
}

func (run *trafficRun) recordError(err error) {
	if err == nil {
		return
	}
	run.mutex.Lock()
	defer run.mutex.Unlock()
	if run.firstError == nil {
		run.firstError = err
	}
	if errors.Is(err, simulated.ErrWrongAnswer) {
		run.wrongAnswer = err
	}
}

// readBackUploads reads uploads that are spread evenly over the run.
func (run *trafficRun) readBackUploads(ctx context.Context) (count int, err error) {
	count = min(len(run.uploads), maxReadBackCount)
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readBackConcurrency)
	for index := range count {
		reads.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, operationTimeout)
			defer cancel()
			for { // Another generator may still overload the coordinators.
				err := run.customers.Download(ctx, run.uploads[index*len(run.uploads)/count])
				if !errors.Is(err, router.ErrOverloaded) || poll.SleepFor(ctx, pollInterval) != nil {
					return err
				}
			}
		})
	}
	if err := reads.Wait(); err != nil {
		return 0, fmt.Errorf("read back an acknowledged upload: %w", err)
	}
	return count, nil
}

func summarizeSamples(samples measure.Samples, start, end time.Time) TrafficResult {
	lastEnd := end
	for _, sample := range samples {
		if sampleEnd := sample.ScheduledAt.Add(sample.Latency); sampleEnd.After(lastEnd) {
			lastEnd = sampleEnd
		}
	}
	getRate := func(samples measure.Samples) float64 {
		return float64(len(samples)-samples.CountFailures()) / lastEnd.Sub(start).Seconds()
	}
	windows := map[time.Duration]measure.Samples{}
	for _, sample := range samples {
		window := sample.ScheduledAt.Sub(start) / worstWindow
		windows[window] = append(windows[window], sample)
	}
	uploads := samples.SelectOperation(true)
	downloads := samples.SelectOperation(false)
	result := TrafficResult{
		Seconds:                 end.Sub(start).Seconds(),
		UploadsPerSecond:        getRate(uploads),
		DownloadsPerSecond:      getRate(downloads),
		P50Milliseconds:         samples.GetQuantileMilliseconds(0.5),
		P99Milliseconds:         samples.GetQuantileMilliseconds(0.99),
		UploadP99Milliseconds:   uploads.GetQuantileMilliseconds(0.99),
		DownloadP99Milliseconds: downloads.GetQuantileMilliseconds(0.99),
		MaxUploadMilliseconds:   uploads.GetQuantileMilliseconds(1),
		ErrorCount:              samples.CountFailures(),
	}
	for _, window := range windows {
		result.WorstP99Milliseconds = max(result.WorstP99Milliseconds, window.GetQuantileMilliseconds(0.99))
	}
	return result
}
