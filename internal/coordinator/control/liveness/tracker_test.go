package liveness

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/controlpb"
)

const (
	tick      = 200 * time.Millisecond
	timeout   = 30 * time.Second
	interval  = timeout / 5
	probeTime = interval * 3 / 2
	freeBytes = 1 << 40
)

// simulation drives a Tracker on a virtual clock. Nodes up to lastSilent send no
// heartbeats, and those up to lastDead fail probes too.
type simulation struct {
	tracker              Tracker
	view                 fleet.View
	now                  time.Duration
	random               *rand.Rand
	lastSilent, lastDead ids.NodeAlias
	sample               []uint32
	sampledAt            time.Duration
	probeCount           int
	// termStart is the sum of the earlier terms. probeDuration is that of sample.
	termStart, probeDuration time.Duration
}

func newSimulation(nodeCount int) *simulation {
	nodes := make([]fleet.Node, nodeCount)
	for index := range nodes {
		nodes[index].Alias = ids.NodeAlias(index + 1)
	}
	return &simulation{
		view:   fleet.View{Nodes: new(fleet.Table).WithChanges(1, nodes)},
		random: rand.New(rand.NewPCG(1, 2)),
	}
}

func (s *simulation) updateFacts(aliases []uint32, add, remove fleet.Facts) {
	var changes []fleet.Node
	for _, alias := range aliases {
		node := *s.view.Nodes.GetNode(ids.NodeAlias(alias))
		node.Facts = node.Facts&^remove | add
		changes = append(changes, node)
	}
	s.view.Nodes = s.view.Nodes.WithChanges(s.view.Nodes.GetEpoch()+1, changes)
}

func (s *simulation) advanceTime(duration time.Duration) {
	for end := s.now + duration; s.now < end; {
		s.now += tick
		for node := range s.view.Nodes.AllNodes() {
			if node.Alias > s.lastSilent && (s.termStart+s.now+time.Duration(node.Alias)*tick)%interval == 0 {
				s.tracker.RecordHeartbeat(
					Heartbeat{Alias: node.Alias, InstanceID: 1, FreeBytes: freeBytes}, s.view.Settings, s.now,
				)
			}
		}
		if s.sample != nil && s.now-s.sampledAt >= s.probeDuration {
			reachable := slices.DeleteFunc(slices.Clone(s.sample), func(alias uint32) bool {
				return ids.NodeAlias(alias) <= s.lastDead
			})
			s.tracker.RecordProbe(s.sample, reachable, s.view.Settings, s.now)
			s.sample = nil
			s.probeCount++
		}
		update, sample := s.tracker.Evaluate(s.view, s.now, s.random)
		if s.sample == nil {
			s.sample, s.sampledAt = sample, s.now
			s.probeDuration = probeTime / time.Duration(s.tracker.GetProbeSpeedup())
		}
		s.updateFacts(update.Offline, fleet.Offline, 0)
		s.updateFacts(update.Online, 0, fleet.Offline)
	}
}

// expectOffline checks that exactly the aliases up to lastOffline are offline.
func (s *simulation) expectOffline(t *testing.T, lastOffline ids.NodeAlias) {
	t.Helper()
	for node := range s.view.Nodes.AllNodes() {
		if expected := node.Alias <= lastOffline; node.Facts.HasAny(fleet.Offline) != expected {
			t.Fatalf("at %s node %d has facts %#b, expected offline: %t", s.now, node.Alias, node.Facts, expected)
		}
	}
}

func TestOutageOfAnySizeIsDetectedWithinTheTimeout(t *testing.T) {
	for _, deadCount := range []ids.NodeAlias{1, 60, 133, 134, 140, 300, 400} {
		s := newSimulation(400)
		s.advanceTime(2 * timeout)
		s.lastSilent, s.lastDead = deadCount, deadCount
		s.advanceTime(timeout - interval - tick)
		s.expectOffline(t, 0)
		s.advanceTime(interval + 2*tick)
		s.expectOffline(t, deadCount)
		if isMassTimeout := deadCount > 133; (s.probeCount > 0) != isMassTimeout {
			t.Fatalf("%d dead nodes caused %d probes", deadCount, s.probeCount)
		}
		s.lastSilent, s.lastDead = 0, 0
		s.advanceTime(interval + tick)
		s.expectOffline(t, 0)
	}
}

func TestNewOrStalledLeaderWaitsFullTimeout(t *testing.T) {
	for _, stall := range []time.Duration{0, timeout / 2, time.Hour} {
		s := newSimulation(400)
		if stall > 0 {
			s.advanceTime(timeout)
			s.now += stall
		}
		s.lastSilent, s.lastDead = 10, 10
		s.advanceTime(timeout - tick)
		s.expectOffline(t, 0)
		s.advanceTime(3 * tick)
		s.expectOffline(t, 10)
	}
}

func TestSilentButReachableNodesStayOnline(t *testing.T) {
	s := newSimulation(400)
	s.advanceTime(timeout)
	s.lastSilent, s.lastDead = 300, 20
	s.advanceTime(20 * timeout)
	s.expectOffline(t, 20)
	if !s.tracker.IsMassTimeoutContradicted() {
		t.Fatal("the mass timeout is not reported")
	}
	s.lastSilent = 20
	s.advanceTime(timeout)
	if s.tracker.IsMassTimeoutContradicted() {
		t.Fatal("the mass timeout is still reported after heartbeats resumed")
	}
}

func TestProbeUnderARevertedTimeoutConfirmsNoLaterOutage(t *testing.T) {
	s := newSimulation(400)
	s.advanceTime(timeout)
	s.lastSilent = 140
	s.advanceTime(timeout/2 + interval)
	raised, err := s.view.Settings.WithOverrides(map[string]string{"node.offline_timeout": "12h"})
	if err != nil {
		t.Fatal(err)
	}
	s.tracker.RecordProbe([]uint32{1}, nil, raised, s.now)
	s.advanceTime(tick)
	if remaining := s.tracker.confirmedUntil - s.now; remaining <= 0 || remaining > timeout {
		t.Fatalf("the probe confirms the outage for %s, expected up to %s", remaining, timeout)
	}
}

func TestDuplicateInstanceDetection(t *testing.T) {
	for instances, expected := range map[string]bool{"aaabbb": false, "abcdefg": false, "aababbb": false, "ababab": true, "aabbaabbaa": true} {
		var tracker Tracker
		var duplicate uint64
		var isDuplicated bool
		for index, instance := range instances {
			duplicate, isDuplicated = tracker.RecordHeartbeat(
				Heartbeat{Alias: 1, InstanceID: uint64(instance)}, settings.Values{}, time.Duration(index)*time.Second,
			)
		}
		if isDuplicated != expected || (expected && duplicate != 'b') {
			t.Errorf("instances %s gave duplicate %c, %t; expected %t",
				instances, rune(duplicate), isDuplicated, expected)
		}
		_, isDuplicated = tracker.RecordHeartbeat(Heartbeat{Alias: 1, InstanceID: 'b'}, settings.Values{}, 2*timeout)
		if isDuplicated {
			t.Errorf("after instances %s the only remaining one is refused", instances)
		}
	}
}

func TestFullIsSetAtOnceAndClearedAfterTimeout(t *testing.T) {
	s := newSimulation(1)
	s.tracker.RecordHeartbeat(Heartbeat{Alias: 1}, s.view.Settings, 0)
	update, _ := s.tracker.Evaluate(s.view, 0, s.random)
	if len(update.Full) != 1 {
		t.Fatalf("update is %v, expected node 1 full", update)
	}
	s.updateFacts(update.Full, fleet.Full, 0)
	for expectedCount, now := range []time.Duration{timeout - tick, timeout} {
		s.tracker.RecordHeartbeat(Heartbeat{Alias: 1, FreeBytes: freeBytes}, s.view.Settings, now)
		if update, _ := s.tracker.Evaluate(s.view, now, s.random); len(update.NotFull) != expectedCount {
			t.Fatalf("update at %s is %v, expected %d nodes not full", now, update, expectedCount)
		}
	}
}

func TestDisqualificationWaitsForTheCircuitBreaker(t *testing.T) {
	const month = 30 * 24 * time.Hour
	s, monitor := newSimulation(4), NewOutageMonitor(0)
	getRecord := func(alias ids.NodeAlias) *controlpb.NodeRecord {
		return controlpb.NewNodeRecord(s.view.Nodes.GetNode(alias))
	}
	expectTransitions := func(now time.Duration, beyondGraceCount, disqualifiedCount int) {
		t.Helper()
		update := &controlpb.UpdateLiveness{}
		monitor.AddTransitions(update, s.view, getRecord, clustertime.Time(now))
		if len(update.BeyondGrace) != beyondGraceCount || len(update.Disqualified) != disqualifiedCount {
			t.Fatalf("update at %s is %v, expected %d beyond the grace and %d disqualified",
				now, update, beyondGraceCount, disqualifiedCount)
		}
		s.updateFacts(update.BeyondGrace, fleet.OfflineBeyondGrace, 0)
	}
	s.updateFacts([]uint32{1, 2, 3}, fleet.Offline, 0)
	expectTransitions(9*time.Minute, 0, 0)
	expectTransitions(10*time.Minute, 3, 0)
	expectTransitions(2*month, 0, 0)
	s.updateFacts([]uint32{2, 3}, 0, fleet.Offline)
	expectTransitions(2*month+time.Minute, 0, 0)
	expectTransitions(2*month+breakerCloseDelay, 0, 1)
}

func BenchmarkTracker(b *testing.B) {
	for _, nodeCount := range []int{20_000, 100_000} {
		s := newSimulation(nodeCount)
		b.Run(fmt.Sprintf("heartbeat/nodes=%d", nodeCount), func(b *testing.B) {
			for b.Loop() {
				s.tracker.RecordHeartbeat(
					Heartbeat{Alias: ids.NodeAlias(1 + s.random.IntN(nodeCount)), FreeBytes: freeBytes},
					s.view.Settings,
					0,
				)
			}
		})
		b.Run(fmt.Sprintf("evaluate/nodes=%d", nodeCount), func(b *testing.B) {
			for b.Loop() {
				s.tracker.Evaluate(s.view, 0, s.random)
			}
		})
	}
}
