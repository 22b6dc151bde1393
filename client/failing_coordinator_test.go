package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/clusterpb"
	pb "github.com/nimbara/nimbara/proto/metadatapb"
)

type coordinatorFault string

const (
	faultNone coordinatorFault = "none"
	// faultPaused answers nothing, like a stopped or disconnected process.
	faultPaused coordinatorFault = "paused"
	// faultLeaderless refuses the calls that need a leader, like a replica without a quorum.
	faultLeaderless coordinatorFault = "leaderless"
	// faultStalled does not answer the calls that need a leader.
	faultStalled coordinatorFault = "stalled"
)

// failingCoordinator leads every shard of a fakeCluster except the first.
type failingCoordinator struct {
	cluster *fakeCluster
	client  *Client
	bucket  resolvedBucket
	fault   atomic.Value
	// failedCallCount counts the calls that need a leader.
	failedCallCount atomic.Int64
}

// startFailingCoordinator returns once the client has polled both coordinators and fault is in effect.
func startFailingCoordinator(t *testing.T, cluster *fakeCluster, fault coordinatorFault) *failingCoordinator {
	const shardCount = 4
	coordinator := &failingCoordinator{
		cluster: cluster, bucket: resolvedBucket{name: testBucket, id: cluster.bucketID, shardCount: shardCount},
	}
	coordinator.fault.Store(faultNone)
	listener := cluster.network.newListener()
	server := grpc.NewServer(
		grpc.Creds(credentials.NewTLS(cluster.serverTLS)), grpc.UnaryInterceptor(coordinator.interceptCall),
	)
	pb.RegisterMetadataServer(server, cluster)
	clusterpb.RegisterTopologyServer(server, cluster)
	cluster.runLocked(func() {
		cluster.otherMembers = []*clusterpb.Member{{Name: "failing", Address: listener.Addr().String()}}
		cluster.otherGroups = slices.Repeat([]*clusterpb.Leadership{{Leader: "failing", Term: 1}}, shardCount-1)
	})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	coordinator.client = cluster.newClient(t)
	coordinator.client.shared.buckets.put(coordinator.bucket)
	testcheck.WaitUntil(t, "the second coordinator answers", func() bool {
		_, err := coordinator.client.Head(newTestContext(t), testBucket, coordinator.makeKeys(1, 1)[0])
		return errors.Is(err, ErrObjectNotFound)
	})
	coordinator.fault.Store(fault)
	return coordinator
}

func (coordinator *failingCoordinator) interceptCall(
	ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler,
) (any, error) {
	_, isPoll := request.(*clusterpb.GetTopologyRequest)
	_, isResolution := request.(*pb.ResolveNodesRequest)
	needsLeader := !isPoll && !isResolution
	if needsLeader && coordinator.fault.Load() != faultNone {
		coordinator.failedCallCount.Add(1)
	}
	for {
		fault := coordinator.fault.Load()
		if fault == faultNone || !needsLeader && fault != faultPaused {
			break
		}
		if fault == faultLeaderless || poll.SleepFor(ctx, 100*time.Millisecond) != nil {
			return nil, rpcerror.ToStatus(ErrUnavailable)
		}
	}
	if _, isHead := request.(*pb.HeadObjectRequest); isHead {
		return nil, rpcerror.ToStatus(ErrObjectNotFound)
	}
	return coordinator.cluster.interceptCall(ctx, request, info, handler)
}

// makeKeys returns keyCount keys of 900 bytes in shard.
func (coordinator *failingCoordinator) makeKeys(shard ids.ShardID, keyCount int) (keys []string) {
	for index := 0; len(keys) < keyCount; index++ {
		if key := fmt.Sprintf("%0900d", index); coordinator.bucket.locate(key).shard == shard {
			keys = append(keys, key)
		}
	}
	return keys
}

// startCalls runs call for each key until the test ends, and returns once minFailedCount calls have arrived.
func (coordinator *failingCoordinator) startCalls(
	t *testing.T, keys []string, minFailedCount int64, call func(ctx context.Context, key string),
) {
	var calls sync.WaitGroup
	t.Cleanup(calls.Wait)
	for _, key := range keys {
		calls.Go(func() { call(t.Context(), key) })
	}
	testcheck.WaitUntil(t, "the calls reach the failing coordinator", func() bool {
		return coordinator.failedCallCount.Load() >= minFailedCount
	})
}

func TestUploadsThatWaitForAFailingCoordinatorDelayNoOthers(t *testing.T) {
	for _, fault := range []coordinatorFault{faultPaused, faultLeaderless} {
		for size, uploadCount := range map[int]int{2000: 200, 4 << 20: 8} {
			t.Run(fmt.Sprint(fault, size), func(t *testing.T) {
				runInVirtualTime(t, 40, func(t *testing.T, cluster *fakeCluster) {
					cluster.options.MetadataTimeout = time.Hour
					coordinator := startFailingCoordinator(t, cluster, fault)
					content := makeContent(size)
					putObject := func(ctx context.Context, key string) error {
						_, err := coordinator.client.Put(ctx, testBucket, key, bytes.NewReader(content), int64(size), PutOptions{})
						return err
					}
					// The uplink admits fewer than uploadCount uploads at once.
					coordinator.startCalls(t, coordinator.makeKeys(1, uploadCount), int64(uploadCount),
						func(ctx context.Context, key string) { _ = putObject(ctx, key) })
					// The keepalive would end the calls to a paused coordinator after 20 s.
					ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
					defer cancel()
					testcheck.RequireNoError(t, putObject(ctx, coordinator.makeKeys(0, 1)[0]))
				})
			})
		}
	}
}

func TestFailingCoordinatorFailsNoDeletionInAnotherShard(t *testing.T) {
	for _, fault := range []coordinatorFault{faultPaused, faultLeaderless} {
		t.Run(string(fault), func(t *testing.T) {
			const healthyCount = 3000
			runInVirtualTime(t, 0, func(t *testing.T, cluster *fakeCluster) {
				cluster.options.MetadataTimeout = time.Hour
				coordinator := startFailingCoordinator(t, cluster, fault)
				keys := slices.Concat(coordinator.makeKeys(0, healthyCount), coordinator.makeKeys(1, 300))
				ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
				defer cancel()
				committedCount := 0
				cluster.runLocked(func() {
					cluster.admitRequest = func(request any) error {
						if commit, isCommit := request.(*pb.DeleteObjectsRequest); isCommit {
							committedCount += len(commit.GetObjects())
						}
						if committedCount == healthyCount {
							coordinator.fault.Store(faultNone)
						}
						return nil
					}
				})
				deletions := convertAll(keys, func(key string) Deletion { return Deletion{Key: key} })
				for index, err := range requireValue(coordinator.client.DeleteMany(ctx, testBucket, deletions)) {
					if err != nil {
						t.Fatalf("the deletion of key %d failed, expected success: %v", index, err)
					}
				}
			})
		})
	}
}

func TestStalledShardLeavesPermitsToOtherShards(t *testing.T) {
	cluster := startFakeCluster(t, 0)
	cluster.options.MetadataTimeout = time.Hour
	coordinator := startFailingCoordinator(t, cluster, faultStalled)
	client, healthyKeys := coordinator.client, coordinator.makeKeys(0, 1)
	cluster.runLocked(func() { cluster.objects[healthyKeys[0]] = fakeObject{object: &pb.Object{}} })
	coordinator.startCalls(t, coordinator.makeKeys(2, 100), 1, func(ctx context.Context, key string) {
		_, _ = client.Get(ctx, testBucket, key, GetOptions{})
	})
	coordinator.startCalls(t, coordinator.makeKeys(1, 2*maxKeyCalls), maxKeyCalls/3, func(ctx context.Context, key string) {
		_, _ = client.Head(ctx, testBucket, key)
	})
	ctx := newTestContext(t)
	for range 100 { // The stalled calls keep arriving.
		_, err := readContent(ctx, client, healthyKeys[0], GetOptions{})
		testcheck.RequireNoError(t, err)
	}
}

func TestRateLimitedDeletionsLeavePermitsToAnotherAccount(t *testing.T) {
	cluster := startFakeCluster(t, 0)
	cluster.options.MetadataTimeout = time.Hour
	coordinator := startFailingCoordinator(t, cluster, faultNone)
	var refusalCount atomic.Int64
	cluster.runLocked(func() {
		cluster.admitRequest = func(request any) error {
			if begin, isBegin := request.(*pb.BeginMutationRequest); isBegin && begin.GetKeys()[0] == "limited" {
				refusalCount.Add(1)
				return ErrRateLimited
			}
			return nil
		}
	})
	coordinator.startCalls(t, make([]string, maxDeletionBatches), 0, func(ctx context.Context, _ string) {
		_, _ = coordinator.client.DeleteMany(ctx, testBucket, slices.Repeat([]Deletion{{Key: "limited"}}, 4))
	})
	testcheck.WaitUntil(t, "the deletions wait for the rate limit", func() bool {
		return refusalCount.Load() >= maxDeletionBatches
	})
	otherClient := coordinator.client.WithCredentials(Credentials{AccessKey: "other"})
	results, err := otherClient.DeleteMany(newTestContext(t), testBucket, []Deletion{{Key: "first"}, {Key: "second"}})
	testcheck.RequireNoError(t, errors.Join(append(results, err)...))
}

func TestUploadStopsReadingItsBodyDuringAnOutage(t *testing.T) {
	const segmentSize = 4 << 20
	const maxReadSize = minMemoryLimit/8 + 3*segmentSize
	cluster := startFakeCluster(t, 0)
	cluster.options.MemoryLimit = minMemoryLimit
	cluster.options.SegmentSize = segmentSize
	cluster.options.MetadataTimeout = 6 * time.Second
	coordinator := startFailingCoordinator(t, cluster, faultPaused)
	body := &io.LimitedReader{R: rand.NewChaCha8([32]byte{}), N: 4 * maxReadSize}
	_, err := coordinator.client.Put(t.Context(), testBucket, coordinator.makeKeys(1, 1)[0], body, body.N, PutOptions{})
	if readSize := 4*maxReadSize - body.N; !errors.Is(err, ErrUnavailable) || readSize > maxReadSize {
		t.Errorf("Put returned %v after reading %d bytes, expected %v after at most %d",
			err, readSize, ErrUnavailable, maxReadSize)
	}
}
