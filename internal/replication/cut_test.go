package replication_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	cutTimeout    = 2 * time.Second
	cutGroupCount = 6
)

// distantConnection delays requests and replies by different times, which its user cannot tell apart.
type distantConnection struct {
	grpc.ClientConnInterface
	requestDelay, replyDelay time.Duration
}

func (connection distantConnection) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	time.Sleep(connection.requestDelay)
	defer time.Sleep(connection.replyDelay)
	return connection.ClientConnInterface.Invoke(ctx, method, request, reply, options...)
}

// changeFollower keeps a copy of every group from cuts and changes.
type changeFollower struct {
	cluster   *testCluster
	cutter    *replication.Cutter
	fetcher   *replication.ChangeFetcher
	positions []*pb.ViewPosition
	stores    []map[string]string
}

// newChangeFollower requires that the groups have no rows.
func newChangeFollower(cluster *testCluster) *changeFollower {
	follower := &changeFollower{cluster: cluster, cutter: replication.NewCutter(cluster.config.ShardCount + 1)}
	follower.fetcher = &replication.ChangeFetcher{
		Coordinators: map[string]grpc.ClientConnInterface{}, Timeout: testTimeout, Store: follower.storeRows,
	}
	for _, member := range cluster.members {
		follower.fetcher.Coordinators[member.Name] = cluster.connect(member)
	}
	for _, mark := range follower.takeConsistentCut().Marks {
		follower.positions = append(follower.positions, replication.NewViewPosition(mark.Group, mark.State))
		follower.stores = append(follower.stores, map[string]string{})
	}
	return follower
}

func (follower *changeFollower) storeRows(group ids.GroupID, rows []byte) error {
	for len(rows) > 0 {
		change, remainder, err := kv.ParseChange(rows)
		if err != nil {
			return err
		}
		rows = remainder
		follower.stores[group][string(change.Key)] = string(change.Value)
		if change.IsDeletion {
			delete(follower.stores[group], string(change.Key))
		}
	}
	return nil
}

func (follower *changeFollower) takeConsistentCut() (cut replication.Cut) {
	testcheck.WaitForSuccess(follower.cluster.t, testTimeout, time.Millisecond, func(ctx context.Context) error {
		cut = follower.cutter.TakeCut(ctx, follower.fetcher.Coordinators, slices.Sorted(maps.Keys(follower.fetcher.Coordinators)), cutTimeout)
		return cut.CheckConsistent()
	})
	return cut
}

// advanceToCut returns the groups whose changes are lost.
func (follower *changeFollower) advanceToCut() []ids.GroupID {
	cut := follower.takeConsistentCut()
	var ranges []replication.ChangeRange
	for group, mark := range cut.Marks {
		ranges = append(ranges, replication.ChangeRange{
			After: follower.positions[group], ThroughIndex: mark.State.Index, Source: cut.Leaders[group],
		})
	}
	lostGroups, err := follower.fetcher.FetchChanges(follower.cluster.t.Context(), ranges)
	testcheck.RequireNoError(follower.cluster.t, err)
	return lostGroups
}

func TestCutIsConsistentDespiteUnequalDelays(t *testing.T) {
	t.Parallel()
	requireConsistentCuts(startCluster(t, 3, cutGroupCount-1, 3), 40*time.Millisecond)
}

// No proposal may wait as long as this round trip, so only a coordinator can take the cut.
func TestDistantBackupGetsCutsDuringWrites(t *testing.T) {
	t.Parallel()
	cluster := newEmptyCluster(t, 3, cutGroupCount-1, 3)
	peers := map[string]grpc.ClientConnInterface{}
	for _, member := range cluster.members {
		peers[member.Name] = distantConnection{ClientConnInterface: cluster.connect(member), replyDelay: 20 * time.Millisecond}
	}
	cluster.getPeerConnection = func(_ context.Context, name string) (grpc.ClientConnInterface, error) { return peers[name], nil }
	cluster.bootstrapMembers(feature.Latest)
	requireConsistentCuts(cluster, time.Second)
}

// measureSlowCut returns the duration of the first consistent cut of a coordinator whose calls to itself take callDelay.
func measureSlowCut(t *testing.T, callDelay, timeout time.Duration) (duration time.Duration) {
	cluster := newEmptyCluster(t, 1, 1, 1)
	member := cluster.members[0]
	slowPeer := distantConnection{ClientConnInterface: cluster.connect(member), requestDelay: callDelay}
	cluster.getPeerConnection = func(context.Context, string) (grpc.ClientConnInterface, error) { return slowPeer, nil }
	cluster.bootstrapMembers(feature.Latest)
	coordinators := map[string]grpc.ClientConnInterface{member.Name: cluster.connect(member)}
	testcheck.WaitForSuccess(t, testTimeout, time.Millisecond, func(ctx context.Context) error {
		startedAt := time.Now()
		defer func() { duration = time.Since(startedAt) }()
		return replication.NewCutter(2).TakeCut(ctx, coordinators, []string{member.Name}, timeout).CheckConsistent()
	})
	return duration
}

// scriptedCutter answers every call with an empty reply, or none while it is frozen.
type scriptedCutter struct {
	grpc.ClientConnInterface
	isFrozen bool
}

func (cutter scriptedCutter) Invoke(ctx context.Context, _ string, _, _ any, _ ...grpc.CallOption) error {
	if cutter.isFrozen {
		<-ctx.Done()
	}
	return ctx.Err()
}

func TestFrozenZoneDelaysACutByOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const coordinatorCount, frozenCount = 18, 6
		coordinators := map[string]grpc.ClientConnInterface{}
		for index := range coordinatorCount {
			coordinators[string(rune('a'+index))] = scriptedCutter{isFrozen: index < frozenCount}
		}
		startedAt := time.Now()
		replication.NewCutter(cutGroupCount).TakeCut(t.Context(), coordinators, slices.Sorted(maps.Keys(coordinators)), cutTimeout)
		if duration := time.Since(startedAt); duration != cutTimeout {
			t.Errorf("the cut took %s, expected %s", duration, cutTimeout)
		}
	})
}

// slowChangeSource answers ReadChanges with all requested entries after delay.
type slowChangeSource struct {
	grpc.ClientConnInterface
	delay time.Duration
}

func (source slowChangeSource) Invoke(ctx context.Context, _ string, request, reply any, _ ...grpc.CallOption) error {
	requested := request.(*pb.ReadChangesRequest).Ranges[0]
	reply.(*pb.ReadChangesResponse).Changes = []*pb.GroupChanges{{Group: requested.After.Group, ThroughIndex: requested.ThroughIndex}}
	return poll.SleepFor(ctx, source.delay)
}

func TestChangesOfASlowCoordinatorAreAwaitedOnlyWhileItLeads(t *testing.T) {
	for _, test := range []struct {
		delay, expectedDuration time.Duration
		isLeader                bool
	}{{3 * cutTimeout, 3 * cutTimeout, true}, {3 * cutTimeout, cutTimeout, false}, {time.Hour, 8 * cutTimeout, true}} {
		synctest.Test(t, func(t *testing.T) {
			fetcher := &replication.ChangeFetcher{
				Coordinators: map[string]grpc.ClientConnInterface{"a": slowChangeSource{delay: test.delay}},
				Timeout:      cutTimeout, LeadsAnyGroup: func(string) bool { return test.isLeader },
			}
			startedAt := time.Now()
			_, err := fetcher.FetchChanges(t.Context(), []replication.ChangeRange{{After: &pb.ViewPosition{}, ThroughIndex: 1, Source: "a"}})
			if duration := time.Since(startedAt); duration != test.expectedDuration || (err == nil) != (duration == test.delay) {
				t.Errorf("the fetch returned %v after %s, expected %+v", err, duration, test)
			}
		})
	}
}

// At a round trip of 1 s, the slow start of a restarted leader's connection takes that long for a few pages.
func TestChangesComeFromAnotherReplicaWhileTheLeadersConnectionIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fetcher := &replication.ChangeFetcher{
			Coordinators: map[string]grpc.ClientConnInterface{"a": slowChangeSource{delay: 11 * time.Second}, "b": slowChangeSource{delay: time.Second}},
			Timeout:      cutTimeout, LeadsAnyGroup: func(string) bool { return true },
		}
		bug := testcheck.KnownBug{Name: "record-1", ExpectedError: errors.New("the changes took over 10 s")}
		testcheck.ExpectFailure(t, bug, func() error {
			startedAt := time.Now()
			_, err := fetcher.FetchChanges(t.Context(), []replication.ChangeRange{{After: &pb.ViewPosition{}, ThroughIndex: 1, Source: "a"}})
			if time.Since(startedAt) > 10*time.Second {
				return bug.ExpectedError
			}
			return err
		})
	})
}

func TestCutWaitsForASlowLeader(t *testing.T) {
	t.Parallel()
	measureSlowCut(t, 1100*time.Millisecond, time.Second)
}

func TestCutOfOverloadedCoordinatorsTakesUnder10Seconds(t *testing.T) {
	t.Parallel()
	duration := measureSlowCut(t, 2600*time.Millisecond, 2*cutTimeout)
	bug := testcheck.KnownBug{Name: "scale-3", ExpectedError: errors.New("the cut took over 10 s")}
	testcheck.ExpectFailure(t, bug, func() error {
		if duration > 10*time.Second {
			return bug.ExpectedError
		}
		return nil
	})
}

// A group that changes its leader during a cut has no mark.
func TestNoLeadershipMovesForBalanceDuringACut(t *testing.T) {
	t.Parallel()
	// Without a cut, a member receives its first group 3 s after its start.
	const observationTime = 5 * time.Second
	cluster := startCluster(t, 3, cutGroupCount-1, 3)
	restarted := cluster.members[0]
	var calls sync.WaitGroup
	defer calls.Wait()
	// A loaded machine can also cause an election, so one attempt without a moved leadership suffices.
	for attemptCount := 1; ; attemptCount++ {
		ctx, endCut := context.WithCancel(t.Context())
		cluster.stop(restarted)
		cluster.putAll("key", "value")
		for _, member := range cluster.listRunning() {
			client := pb.NewCoordinatorAdminClient(cluster.connect(member))
			clock, err := client.PrepareCut(ctx, &pb.PrepareCutRequest{})
			testcheck.RequireNoError(t, err)
			instant := clock.ElapsedNanos + int64(time.Minute)
			calls.Go(func() {
				_, _ = client.MarkCut(ctx, &pb.MarkCutRequest{ClockId: clock.ClockId, StartNanos: instant, EndNanos: instant}) // endCut cancels it.
			})
		}
		cluster.start(restarted)
		cluster.waitUntilRecovered()
		time.Sleep(observationTime)
		ledCount := countLedGroups(restarted)
		endCut()
		if ledCount == 0 {
			break
		}
		if attemptCount == 4 {
			t.Fatalf("the restarted member leads %d groups during a cut, expected 0", ledCount)
		}
	}
	cluster.waitUntil("the balance resumes", func() bool { return countLedGroups(restarted) > 0 })
}

// requireConsistentCuts gives each coordinator the round trip delay, which it divides differently between the directions.
func requireConsistentCuts(cluster *testCluster, delay time.Duration) {
	t := cluster.t
	follower := newChangeFollower(cluster)
	connections := follower.fetcher.Coordinators
	for index, member := range cluster.members {
		requestDelay := delay * time.Duration(index) / 2
		connections[member.Name] = distantConnection{connections[member.Name], requestDelay, delay - requestDelay}
	}
	var writer sync.WaitGroup
	defer writer.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	writer.Go(func() { cluster.writeSequence(ctx) })

	var numbers [cutGroupCount]int
	for range 4 {
		if lostGroups := follower.advanceToCut(); len(lostGroups) > 0 {
			t.Fatalf("the changes of the groups %v are lost", lostGroups)
		}
		for group, store := range follower.stores {
			numbers[group], _ = strconv.Atoi(store["number"])
		}
		if slices.Max(numbers[:])-slices.Min(numbers[:]) >= cutGroupCount {
			t.Fatalf("the cut has the numbers %v, expected consecutive ones", numbers)
		}
	}
	if slices.Min(numbers[:]) == 0 {
		t.Fatalf("the last cut has the numbers %v, expected a write in each group", numbers)
	}
}

func TestChangesOutlastARollingRestart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 3, 3)
	follower := newChangeFollower(cluster)
	for round, member := range cluster.members {
		cluster.putAll("deleted", "present")
		cluster.putAll("before", strconv.Itoa(round))
		cluster.stop(member)
		cluster.putAll("deleted", deletionValue)
		cluster.start(member)
		cluster.waitUntilRecovered()
		follower.fetcher.Coordinators[member.Name] = cluster.connect(member)
		if lostGroups := follower.advanceToCut(); len(lostGroups) > 0 {
			t.Fatalf("after the restart of %s the changes of the groups %v are lost", member.Name, lostGroups)
		}
		for group, store := range follower.stores {
			if expected := fmt.Sprintf("%d in %s", round, ids.GroupID(group)); len(store) != 1 || store["before"] != expected {
				t.Fatalf("group %d has the rows %v, expected only the value %q", group, store, expected)
			}
		}
	}
}

func TestOverflowOfTheChangeBufferIsReported(t *testing.T) {
	t.Parallel()
	cluster := newEmptyCluster(t, 1, 1, 1)
	cluster.changeBufferBytes = 8 << 20
	cluster.bootstrapMembers(feature.Latest)
	follower := newChangeFollower(cluster)
	value := strings.Repeat("x", 600<<10)
	for index := range 3 {
		cluster.putAll(strconv.Itoa(index), value)
	}
	if lostGroups := follower.advanceToCut(); len(lostGroups) > 0 || len(follower.stores[1]) != 3 {
		t.Fatalf("several pages gave %d rows and the lost groups %v, expected 3 and none", len(follower.stores[1]), lostGroups)
	}
	for index := range 10 {
		cluster.putAll(strconv.Itoa(index), value)
	}
	if lostGroups := follower.advanceToCut(); len(lostGroups) != 2 {
		t.Fatalf("the lost groups are %v, expected both", lostGroups)
	}
}
