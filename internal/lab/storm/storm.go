// Package storm is the benchmark of the main job: one region freezes while customers
// keep working, and the cluster repairs the segments that fall below the threshold.
package storm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/lab/cpulimit"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

const (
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
	// In a wide fleet few puts share a call, so more objects would only overload the coordinators' cores.
	maxWideFleetConcurrency = 32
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
	// LostFraction is the share of the nodes in the first loss, or 0 for lostRegionFraction.
	LostFraction       float64
	SecondLossFraction float64
	CheaterCount       int
	// WipesCheaters makes the cheaters part of the measured loss.
	WipesCheaters bool
	// TrafficSize, if not 0, separates the objects of the traffic from the preloaded ones.
	TrafficSize workload.ObjectSize
	// KillsLeader adds the loss of a coordinator, which the plain benchmark does not include.
	KillsLeader bool
	// NodeUtilization, if not 0, sets NodeCores so that the traffic before the loss uses that share of it.
	NodeUtilization float64
	// GarbageFraction of the preloaded objects are deleted before the traffic starts.
	GarbageFraction float64
	Zones           ZoneOptions
	ReportsTimeline bool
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
	// lostZone has the coordinators, workers and gateways that are lost with lostNodes.
	lostZone []devcluster.Process
	result   Result

	// The remaining fields are set by measure.
	limiter *cpulimit.Limiter
	monitor *clusterMonitor
	traffic *workload.Traffic
	lostAt  time.Time
	repairs timeline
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
	if !(options.GarbageFraction >= 0 && options.GarbageFraction < 1) {
		return Result{}, fmt.Errorf("--garbage is %v, expected at least 0 and less than 1", options.GarbageFraction)
	}
	if !(options.NodeUtilization >= 0 && options.NodeUtilization <= 1) {
		return Result{}, fmt.Errorf("--node-utilization is %v, expected 0 to 1", options.NodeUtilization)
	}
	if err := options.Zones.validateShape(options.Shape); err != nil {
		return Result{}, err
	}
	// Only whole processes can be frozen.
	nodesPerProcess := max(options.NodesPerProcess, 1)
	countNodes := func(fraction float64) int {
		return int(fraction*float64(options.NodeCount)) / nodesPerProcess * nodesPerProcess
	}
	lostCount := countNodes(cmp.Or(options.LostFraction, lostRegionFraction))
	secondLossEnd := lostCount + countNodes(options.SecondLossFraction)
	if lostCount < 1 || options.SecondLossFraction > 0 && secondLossEnd == lostCount {
		return Result{}, fmt.Errorf("a loss has no whole process of %d nodes: raise --nodes", nodesPerProcess)
	}
	if nodesPerProcess > 1 && options.CheaterCount > 0 {
		return Result{}, fmt.Errorf("--nodes-per-process is %d, expected 1 with --cheaters", nodesPerProcess)
	}
	if remainingCount := options.NodeCount - secondLossEnd - options.CheaterCount; remainingCount < ids.TotalPieces {
		return Result{}, fmt.Errorf("%d honest nodes would remain, expected at least %d: raise --nodes",
			remainingCount, ids.TotalPieces)
	}
	options.GetRegionIndex = func(nodeIndex int) int {
		if nodeIndex < countNodes(lostRegionFraction) {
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
	if !options.Zones.IsUndeclared {
		options.ZoneCount = options.Zones.Count
	}
	if options.Zones.hasDelays() {
		options.GetCommandLine = newDelayedLauncher(options.GetLabProgram())
	}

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
			storm.separateZones, storm.preload, storm.preloadTrafficObjects, storm.startCheaters, storm.deleteGarbage,
			storm.measure, storm.checkNodes, storm.checkData,
		} {
			if err := step(ctx); err != nil {
				return err
			}
		}
		return nil
	})
	storm.result.IsComplete = err == nil
	return storm.result, err
}

func (storm *run) getConcurrency() int {
	limit := maxConcurrency
	if storm.options.NodesPerProcess > 1 {
		limit = maxWideFleetConcurrency
	}
	return min(limit, concurrentBytes/storm.options.ObjectSize.GetMeanBytes())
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

func listNames(processes []devcluster.Process) (names []string) {
	for _, process := range processes {
		names = append(names, process.Name)
	}
	return names
}
