package storm

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

// sampleInterval is the length of an Interval, unless a sample takes longer.
const sampleInterval = 2 * time.Second

// StabilityFigures describes how the cluster's own load affected it, from the loss on.
type StabilityFigures struct {
	// LeaderChanges is the increase of the Raft terms of all groups.
	LeaderChanges int `json:"leader_changes"`
	// CoordinatorsDemoted counts those that were unfit to lead. Their logs have the causes.
	CoordinatorsDemoted int `json:"coordinators_demoted"`
	// These count the nodes that were in that state at any time, except the lost ones and the cheaters.
	HonestNodesContained int `json:"honest_nodes_contained"`
	HonestNodesOffline   int `json:"honest_nodes_offline"`
	HonestNodesUnserving int `json:"honest_nodes_unserving"`
}

// Interval is the time between two samples. Its states are those at its end.
type Interval struct {
	// EndSeconds counts from the loss.
	EndSeconds           float64                     `json:"end_seconds"`
	ReadP99Milliseconds  float64                     `json:"read_p99_ms"`
	WriteP99Milliseconds float64                     `json:"write_p99_ms"`
	CoresByRole          map[devcluster.Role]float64 `json:"cores"`
	// IdleCores is the unused part of the cores that the benchmark may use. Near 0, they limit every role.
	IdleCores float64 `json:"idle_cores"`
	// ThrottledByRole is the fraction of the time in which a CPU limit stopped the mean process.
	ThrottledByRole map[devcluster.Role]float64 `json:"throttled,omitempty"`
	// DialsPerSecond counts the TCP connections of all programs in the network namespace.
	DialsPerSecond  float64 `json:"dials_per_second"`
	LeaderChanges   int     `json:"leader_changes"`
	ContainedNodes  int     `json:"honest_nodes_contained"`
	OfflineNodes    int     `json:"honest_nodes_offline"`
	RepairedInTotal uint64  `json:"segments_repaired"`
}

// clusterSample has cumulative counters and current states.
type clusterSample struct {
	time                         time.Time
	cpu                          measure.CPUTimes
	stoppedTimes                 map[int]time.Duration
	dialCount, idleSeconds       float64
	containedCount, offlineCount int
	replication                  replicationSample
}

// clusterMonitor samples the cluster until stop.
type clusterMonitor struct {
	storm        *run
	coordinators []router.Coordinator
	rolesByPID   map[int]devcluster.Role
	isHonest     map[ids.NodeAlias]bool
	cancel       context.CancelFunc
	goroutines   sync.WaitGroup

	mutex   sync.Mutex
	samples []clusterSample
	// seenFacts has the facts that each honest node has had since the loss. It is nil before.
	seenFacts  map[ids.NodeAlias]fleet.Facts
	firstError error
}

func (storm *run) startMonitor(ctx context.Context) (*clusterMonitor, error) {
	processes, err := storm.ListProcesses()
	if err != nil {
		return nil, err
	}
	monitor := &clusterMonitor{storm: storm, rolesByPID: map[int]devcluster.Role{}, isHonest: map[ids.NodeAlias]bool{}}
	for _, process := range processes {
		monitor.rolesByPID[process.PID] = process.Role
		if process.Role == devcluster.RoleCoordinator {
			monitor.coordinators = append(monitor.coordinators, router.Coordinator{Name: process.Name})
		}
	}
	view, _ := storm.Fleet.GetView()
	isFaulty := storm.getFaultyNodeIDs()
	for node := range view.Nodes.AllNodes() {
		monitor.isHonest[node.Alias] = !isFaulty[node.ID.String()]
	}
	loopContext, cancel := context.WithCancel(ctx)
	monitor.cancel = cancel
	monitor.goroutines.Go(func() { monitor.followFleet(loopContext) })
	monitor.goroutines.Go(func() {
		poll.RunNowAndAtEachTick(loopContext, sampleInterval, func() { monitor.takeSample(ctx) })
		monitor.takeSample(ctx)
	})
	return monitor, nil
}

func (monitor *clusterMonitor) stopSampling() error {
	monitor.cancel()
	monitor.goroutines.Wait()
	return monitor.firstError
}

// recordLoss starts the counts of nodes, and ends the calls to the coordinators in lostNames.
func (monitor *clusterMonitor) recordLoss(lostNames []string) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	monitor.seenFacts = map[ids.NodeAlias]fleet.Facts{}
	monitor.coordinators = slices.DeleteFunc(slices.Clone(monitor.coordinators), func(member router.Coordinator) bool {
		return slices.Contains(lostNames, member.Name)
	})
}

func (monitor *clusterMonitor) followFleet(ctx context.Context) {
	for {
		view, changed := monitor.storm.Fleet.GetView()
		monitor.mutex.Lock()
		for node := range view.Nodes.AllNodes() {
			if monitor.seenFacts != nil && monitor.isHonest[node.Alias] {
				monitor.seenFacts[node.Alias] |= node.Facts
			}
		}
		monitor.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

func (monitor *clusterMonitor) fetchReplication(ctx context.Context) replicationSample {
	monitor.mutex.Lock()
	coordinators := monitor.coordinators
	monitor.mutex.Unlock()
	return fetchReplicationSample(ctx, monitor.storm.Router, coordinators)
}

func (monitor *clusterMonitor) takeSample(ctx context.Context) {
	sample := clusterSample{time: time.Now(), stoppedTimes: monitor.storm.limiter.GetStoppedTimes()}
	var cpuError, idleError, dialError error
	sample.cpu, cpuError = monitor.storm.CPU.Read()
	sample.idleSeconds, idleError = measure.ReadIdleSeconds()
	sample.dialCount, dialError = measure.ReadDialCount()
	view, _ := monitor.storm.Fleet.GetView()
	for node := range view.Nodes.AllNodes() {
		if monitor.isHonest[node.Alias] && node.Facts.HasAny(fleet.Contained) {
			sample.containedCount++
		}
		if monitor.isHonest[node.Alias] && node.Facts.HasAny(fleet.Offline) {
			sample.offlineCount++
		}
	}
	sample.replication = monitor.fetchReplication(ctx)
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if len(monitor.samples) > 0 {
		sample.replication.retainTerms(monitor.samples[len(monitor.samples)-1].replication)
	}
	monitor.samples = append(monitor.samples, sample)
	if monitor.firstError == nil {
		monitor.firstError = errors.Join(cpuError, idleError, dialError)
	}
}

// summarizeStability and listIntervals must follow stopSampling.
func (monitor *clusterMonitor) summarizeStability(lostAt time.Time) StabilityFigures {
	var figures StabilityFigures
	isDemoted := map[string]bool{}
	for index, sample := range monitor.samples[1:] {
		if sample.time.Before(lostAt) {
			continue
		}
		figures.LeaderChanges += sample.replication.countNewTerms(monitor.samples[index].replication)
		for _, name := range sample.replication.demotedNames {
			isDemoted[name] = true
		}
	}
	figures.CoordinatorsDemoted = len(isDemoted)
	countNodes := func(fact fleet.Facts) (nodeCount int) {
		for _, facts := range monitor.seenFacts {
			if facts.HasAny(fact) {
				nodeCount++
			}
		}
		return nodeCount
	}
	figures.HonestNodesContained = countNodes(fleet.Contained)
	figures.HonestNodesOffline = countNodes(fleet.Offline)
	figures.HonestNodesUnserving = countNodes(fleet.Unserving)
	return figures
}

func (monitor *clusterMonitor) listIntervals(lostAt time.Time, requests measure.Samples, repairs timeline) []Interval {
	var intervals []Interval
	for index, end := range monitor.samples[1:] {
		start := monitor.samples[index]
		seconds := end.time.Sub(start.time).Seconds()
		selected := requests.SelectInterval(start.time, end.time)
		interval := Interval{
			EndSeconds:           end.time.Sub(lostAt).Seconds(),
			ReadP99Milliseconds:  selected.SelectOperation(false).GetQuantileMilliseconds(0.99),
			WriteP99Milliseconds: selected.SelectOperation(true).GetQuantileMilliseconds(0.99),
			CoresByRole:          map[devcluster.Role]float64{},
			ThrottledByRole:      map[devcluster.Role]float64{},
			IdleCores:            (end.idleSeconds - start.idleSeconds) / seconds,
			DialsPerSecond:       (end.dialCount - start.dialCount) / seconds,
			LeaderChanges:        end.replication.countNewTerms(start.replication),
			ContainedNodes:       end.containedCount,
			OfflineNodes:         end.offlineCount,
			RepairedInTotal:      repairs.countRepairedBy(end.time),
		}
		for role, cpuTime := range end.cpu.Subtract(start.cpu, 1) {
			interval.CoresByRole[role] = cpuTime.Seconds() / seconds
		}
		limitedCounts := map[devcluster.Role]float64{}
		for pid := range end.stoppedTimes {
			limitedCounts[monitor.rolesByPID[pid]]++
		}
		for pid, stoppedTime := range end.stoppedTimes {
			role := monitor.rolesByPID[pid]
			interval.ThrottledByRole[role] += (stoppedTime - start.stoppedTimes[pid]).Seconds() / seconds / limitedCounts[role]
		}
		intervals = append(intervals, interval)
	}
	return intervals
}
