// Package simulation runs consensus.Node, the production protocol core, on a
// virtual clock, network and disks, injects faults, and checks its guarantees.
// A run is a function of its seed. Only tests import this package.
package simulation

import (
	"container/heap"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	startTime     = clustertime.Time(1_800_000_000 * time.Second)
	faultDuration = 60 * time.Second
	// healingTimeout bounds the time from the last fault to a settled cluster.
	healingTimeout = 40 * time.Second
	// maxEventCount, about 40 times the mean of a run, ends a message storm. It applies to
	// each eventLimitPeriod, which only the scenarios with a lasting fault exceed.
	maxEventCount    = 2_000_000
	eventLimitPeriod = 5 * time.Minute
)

// Workload supplies the state machines and their commands.
type Workload interface {
	NewStateMachine(group ids.GroupID) replication.StateMachine
	// GenerateCommand may inspect a recent state of the group. It must use no other
	// source of randomness than random.
	GenerateCommand(random *rand.Rand, group ids.GroupID, store kv.Reader, now clustertime.Time) []byte
}

// Config describes one run.
type Config struct {
	Seed     uint64
	Workload Workload
	// Trace receives the faults and the nodes' logs, if it is not nil.
	Trace io.Writer
	// AfterStart is called with every new node, if it is not nil.
	AfterStart func(*consensus.Node)
}

// Report counts what happened in a run, by name.
type Report map[string]int

// violation is the panic value that ends a run.
type violation struct{ error }

func failf(format string, values ...any) { panic(violation{fmt.Errorf(format, values...)}) }

type simulation struct {
	config Config
	random *rand.Rand
	logger *slog.Logger
	report Report

	now        time.Duration
	events     eventQueue
	eventCount int

	parameters parameters
	members    []*member
	network    network
	// histories is indexed by group, and has the element of allHistories that had a leader last.
	histories    []*history
	allHistories map[historyID]*history
	// overrides has the request of each epoch.
	overrides    map[uint64]consensus.OverrideRequest
	commandCount uint64
	// isUpgraded makes every process that starts afterwards support feature.Latest.
	isUpgraded bool
}

// parameters vary between seeds, so that each run stresses a different mixture.
type parameters struct {
	replicaCount, groupCount int
	retainedLogBytes         int
	faultInterval            time.Duration
	requestInterval          time.Duration
	syncLatency              time.Duration
	applyLatency             time.Duration
	flushInterval            time.Duration
	// hasZones assigns the members to zoneCount zones in turn.
	hasZones bool
	// replacementTimeout is zero if no member is replaced automatically.
	replacementTimeout time.Duration
	// preservesQuorum lets one disk fewer lose data while a voter is demoted.
	preservesQuorum bool
}

func choose[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }

func newSimulation(config Config) *simulation {
	random := rand.New(rand.NewPCG(config.Seed, 0))
	s := &simulation{
		config: config, random: random, logger: slog.New(slog.DiscardHandler), report: Report{},
		allHistories: map[historyID]*history{}, overrides: map[uint64]consensus.OverrideRequest{},
	}
	if config.Trace != nil {
		s.logger = slog.New(
			slog.NewTextHandler(
				config.Trace,
				&slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
					if attribute.Key == slog.TimeKey {
						return slog.Duration(slog.TimeKey, s.now.Round(time.Millisecond))
					}
					return attribute
				}},
			),
		)
	}
	s.parameters = parameters{
		replicaCount: choose(random, 3, 3, 5), groupCount: choose(random, 2, 3),
		retainedLogBytes: choose(random, 0, 4<<10, 1<<20),
		faultInterval:    choose(random, 300*time.Millisecond, time.Second, 3*time.Second),
		requestInterval:  choose(random, 20*time.Millisecond, 100*time.Millisecond, 500*time.Millisecond),
		syncLatency:      choose(random, time.Millisecond, 10*time.Millisecond, 100*time.Millisecond),
		applyLatency:     choose(random, 100*time.Microsecond, 5*time.Millisecond, 50*time.Millisecond),
		flushInterval:    choose(random, 500*time.Millisecond, 5*time.Second),
	}
	s.network = newNetwork(random)
	return s
}

// getFeatureVersion returns the version that the members support. Every group starts at
// feature.Version1, and rises only to feature.Minimum in a quarter of the seeds.
func (s *simulation) getFeatureVersion() uint32 {
	if s.config.Seed%4 == 0 && !s.isUpgraded {
		return feature.Minimum
	}
	return feature.Latest
}

// Run returns an error if a guarantee is violated or the code under test panics.
func Run(config Config) (Report, error) {
	s := newSimulation(config)
	return s.execute(func() {
		s.foundCluster(s.parameters.replicaCount + choose(s.random, 0, 0, 1, 2))
		s.runFaults(faults, faultDuration)
		s.heal()
		s.checkLiveness()
	})
}

func (s *simulation) execute(scenario func()) (report Report, err error) {
	defer func() {
		report = s.report
		report["events"] = s.eventCount
		switch cause := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("seed %d at %s: %w", s.config.Seed, s.now, cause.error)
		default:
			err = fmt.Errorf("seed %d at %s: panic: %v\n%s", s.config.Seed, s.now, cause, debug.Stack())
		}
	}()
	scenario()
	return s.report, nil
}

func (s *simulation) foundCluster(memberCount int) {
	var founders []*pb.Member
	for range memberCount {
		added := s.addMember()
		founders = append(founders, &pb.Member{Name: added.name, Address: added.name, Zone: added.getZoneName()})
	}
	membership := consensus.NewMembership(founders, s.parameters.groupCount, s.parameters.replicaCount)
	for group := range ids.GroupID(s.parameters.groupCount) {
		var state *pb.AppliedState
		for _, member := range s.members {
			initial := consensus.NewInitialReplica(membership, group, member.name, 1, startTime)
			if initial.State != nil {
				state = initial.State
				member.disk.stores[group] = store{replicaID: initial.ReplicaID, state: state, rows: kv.NewMemory()}
			}
		}
		s.histories = append(s.histories, s.addHistory(historyID{group: group}, state))
	}
	s.logger.Info("founded cluster", "member_count", memberCount, "parameters", fmt.Sprintf("%+v", s.parameters))
	for _, member := range s.members {
		member.seeds = s.listMemberNames()
		member.saveDisk()
		member.start()
	}
	s.repeat(s.parameters.requestInterval, s.submitRequest)
	s.reportGatewayLinks()
}

type event struct {
	time     time.Duration
	sequence int
	action   func()
}

type eventQueue []event

func (q eventQueue) Len() int { return len(q) }
func (q eventQueue) Less(left, right int) bool {
	return q[left].time < q[right].time || q[left].time == q[right].time && q[left].sequence < q[right].sequence
}
func (q eventQueue) Swap(left, right int) { q[left], q[right] = q[right], q[left] }
func (q *eventQueue) Push(item any)       { *q = append(*q, item.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (s *simulation) schedule(delay time.Duration, action func()) {
	s.eventCount++
	if limit := maxEventCount * int(1+s.now/eventLimitPeriod); s.eventCount > limit {
		failf("the run exceeded %d events", limit)
	}
	heap.Push(&s.events, event{s.now + delay, s.eventCount, action})
}

// drawDelay returns an exponentially distributed duration.
func (s *simulation) drawDelay(mean time.Duration) time.Duration {
	return time.Duration(s.random.ExpFloat64() * float64(mean))
}

func (s *simulation) repeat(meanInterval time.Duration, action func()) {
	s.schedule(s.drawDelay(meanInterval), func() {
		action()
		s.repeat(meanInterval, action)
	})
}

func (s *simulation) advance(duration time.Duration) {
	end := s.now + duration
	for s.events[0].time <= end {
		next := heap.Pop(&s.events).(event)
		s.now = next.time
		next.action()
	}
	s.now = end
}
