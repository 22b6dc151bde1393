// Package storm is the benchmark of the main job: one region freezes while customers
// keep working, and the cluster repairs the segments that fall below the threshold.
package storm

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

const (
	lostRegion         = "region-0"
	lostRegionFraction = 0.15
	// Window is the interval of the worst p99 and of the peak repair rate.
	Window = 10 * time.Second
	// warmUpDuration lets the gateways connect to the nodes before the calm is measured.
	warmUpDuration = 2 * time.Second
	// Preloading keeps this many bytes in progress, up to maxConcurrency objects, so
	// that many puts share each node's fsync.
	concurrentBytes    = 256 << 20
	maxConcurrency     = 1024
	maxPreloadAttempts = 5
	// The traffic's own objects are in trafficBucket.
	trafficBucket = "traffic"
)

// Options configures Run.
type Options struct {
	testbed.Options
	workload.TrafficOptions
	SegmentCount                int
	ObjectSize                  workload.ObjectSize
	BandwidthLimit              testbed.ByteSize
	Health                      workload.HealthRange
	CalmDuration, RepairTimeout time.Duration
	SecondLossFraction          float64
	CheaterCount                int
	// WipesCheaters makes the cheaters part of the measured loss.
	WipesCheaters bool
	// TrafficSize, if not 0, separates the objects of the traffic from the preloaded ones.
	TrafficSize workload.ObjectSize
	// KillsLeader adds the loss of a coordinator, which the plain benchmark does not include.
	KillsLeader bool
}

// run is the state of one benchmark run.
type run struct {
	*testbed.Testbed
	options Options
	objects *workload.Objects
	// trafficObjects is objects, unless Options.TrafficSize is set.
	trafficObjects *workload.Objects
	nodes          []devcluster.Process
	// lostNodes, secondLoss and cheaters are disjoint.
	lostNodes, secondLoss, cheaters []devcluster.Process
	result                          Result
}

// Run executes the benchmark. The caller must still call Result.Check.
func Run(ctx context.Context, options Options) (Result, error) {
	if options.SegmentCount < 1 || options.ObjectSize.GetMeanBytes() < 1 || options.ObjectSize > ids.MaxSegmentSize ||
		min(
			options.WriteRate, options.ReadRate, options.SecondLossFraction, float64(options.CheaterCount),
		) < 0 || options.CalmDuration <= 0 {
		return Result{}, fmt.Errorf(
			"expected at least 1 segment of 1 to %d bytes, a positive --calm, and no negative rate or count",
			ids.MaxSegmentSize,
		)
	}
	lostCount := int(lostRegionFraction * float64(options.NodeCount))
	secondLossEnd := lostCount + int(options.SecondLossFraction*float64(options.NodeCount))
	if remainingCount := options.NodeCount - secondLossEnd - options.CheaterCount; remainingCount < ids.TotalPieces {
		return Result{}, fmt.Errorf("%d honest nodes would remain, expected at least %d: raise --nodes",
			remainingCount, ids.TotalPieces)
	}
	options.GetRegionIndex = func(nodeIndex int) int {
		if nodeIndex < lostCount {
			return 0
		}
		// The second term keeps a region from matching one position in a profile's cycle of links.
		otherRegionCount := options.RegionCount - 1
		return 1 + (nodeIndex+nodeIndex/otherRegionCount)%otherRegionCount
	}
	overrides := map[string]string{
		settings.RepairBandwidthLimit.GetName():      strconv.FormatInt(int64(options.BandwidthLimit), 10),
		settings.RepairPaused.GetName():              strconv.FormatBool(options.WipesCheaters),
		settings.RepairBackgroundThreshold.GetName(): "0",
	}
	maps.Copy(overrides, options.Settings)
	options.Settings = overrides

	objects, err := workload.NewObjects(testbed.Bucket, int(options.ObjectSize))
	if err != nil {
		return Result{}, err
	}
	storm := &run{options: options, objects: objects, trafficObjects: objects}
	err = testbed.Run(ctx, options.Options, func(bed *testbed.Testbed) error {
		nodes, err := bed.ListProcesses(devcluster.RoleNode)
		if err != nil {
			return err
		}
		storm.Testbed = bed
		storm.nodes = nodes
		storm.lostNodes = nodes[:lostCount]
		storm.secondLoss = nodes[lostCount:secondLossEnd]
		storm.cheaters = nodes[len(nodes)-options.CheaterCount:]
		for _, step := range []func(context.Context) error{
			storm.preload, storm.preloadTrafficObjects, storm.startCheaters, storm.measure, storm.checkNodes, storm.checkData,
		} {
			if err := step(ctx); err != nil {
				return err
			}
		}
		return nil
	})
	return storm.result, err
}

func (storm *run) getConcurrency() int {
	return min(maxConcurrency, concurrentBytes/storm.options.ObjectSize.GetMeanBytes())
}

func (storm *run) preload(ctx context.Context) error {
	defer storm.BypassLinks()()
	options := storm.options
	storm.Logf("Preloading %d segments with health %d to %d",
		options.SegmentCount, options.Health.Min, options.Health.Max)
	var doneCount atomic.Int64
	return workload.ForEachIndex(options.SegmentCount, storm.getConcurrency(), func(int) error {
		index := storm.objects.AddKey()
		health := options.Health.Draw(rand.New(rand.NewPCG(options.Seed, uint64(index))).IntN)
		if count := int(doneCount.Add(1)); count%max(options.SegmentCount/4, 1) == 0 {
			storm.Logf("  %d segments", count)
		}
		// While the nodes are being vetted, a part of an upload's pieces can have too few vetted holders.
		for attemptCount := 1; ; attemptCount++ {
			err := storm.objects.Put(ctx, workload.ClientStore{Client: storm.Client, MaxPieces: health}, index)
			if !errors.Is(err, client.ErrTooFewPieces) || attemptCount == maxPreloadAttempts {
				return err
			}
		}
	})
}

func (storm *run) preloadTrafficObjects(ctx context.Context) (err error) {
	size := storm.options.TrafficSize
	if size == 0 {
		return nil
	}
	defer storm.BypassLinks()()
	if storm.trafficObjects, err = workload.NewObjects(trafficBucket, int(size)); err != nil {
		return err
	}
	if err := storm.Gateways[0].CreateBucket(ctx, trafficBucket); err != nil {
		return err
	}
	objectCount := max(1, min(maxConcurrency, concurrentBytes/size.GetMeanBytes()))
	return workload.ForEachIndex(objectCount, min(objectCount, 16), func(int) error {
		return storm.trafficObjects.Put(ctx, workload.ClientStore{Client: storm.Client}, storm.trafficObjects.AddKey())
	})
}

// measure runs the traffic through the calm and the loss.
func (storm *run) measure(ctx context.Context) error {
	// A connection that was opened during the preload has measured a round trip without its link.
	for _, link := range storm.Links.ListLinks() {
		link.ResetConnections()
	}
	var stores []workload.Store
	for _, gateway := range storm.Gateways {
		stores = append(stores, gateway)
	}
	traffic := workload.StartTraffic(ctx, storm.trafficObjects, stores, storm.options.TrafficOptions)
	defer traffic.Stop()
	storm.Logf("Running calm traffic for %s", storm.options.CalmDuration)
	calm, err := storm.observeCalm(ctx)
	if err != nil {
		return err
	}
	frozenAt, err := storm.observeLoss(ctx, calm)
	if err != nil {
		return err
	}
	// A storm shorter than the window is followed by enough traffic to fill it.
	if err := poll.SleepFor(ctx, time.Until(frozenAt.Add(Window))); err != nil {
		return err
	}
	endedAt := time.Now()
	traffic.Stop()

	samples := traffic.GetSamples()
	storm.result.TrafficFigures = SummarizeTraffic(samples, calm.start, calm.end, frozenAt, endedAt)
	detectedAt := frozenAt.Add(time.Duration(storm.result.DetectionSeconds * float64(time.Second)))
	safeAt := detectedAt.Add(time.Duration(storm.result.SecondsToSafe * float64(time.Second)))
	storm.result.RepairP99Milliseconds = samples.SelectInterval(detectedAt, safeAt).GetQuantileMilliseconds(0.99)
	storm.result.WrongObjects = int(traffic.WrongAnswerCount.Load())
	if firstError := traffic.FirstError.Load(); firstError != nil {
		storm.Logf("%d of %d requests failed, first: %v", samples.CountFailures(), len(samples), *firstError)
	}
	return nil
}

func listNames(processes []devcluster.Process) (names []string) {
	for _, process := range processes {
		names = append(names, process.Name)
	}
	return names
}
