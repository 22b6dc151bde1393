package repair_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/spillfile"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/coordinator/checker"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/coordinator/repair"
	"github.com/nimbara/nimbara/internal/coordinator/repair/schedule"
	"github.com/nimbara/nimbara/internal/lab/links"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
	"github.com/nimbara/nimbara/internal/worker/checkpoint"
	"github.com/nimbara/nimbara/internal/worker/fitness"
	"github.com/nimbara/nimbara/internal/worker/rebuild"
	"github.com/nimbara/nimbara/proto/repairpb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const (
	regionCount = 7
	shardCount  = 2
	bucketID    = 1
	smallSize   = 29 << 10
	waitTimeout = time.Minute
)

// testCluster is the real checker, service, worker and shard state machines in one
// process, with in-memory groups and nodes.
type testCluster struct {
	*repair.Service
	repairpb.ScheduleServiceServer
	repairpb.CustomerLoadServiceServer
	repairpb.RepairLoadServiceServer
	t          testing.TB
	tasks      sync.WaitGroup
	groups     *replicationtest.Groups
	maintainer *metadata.Maintainer
	keys       *order.Keyring
	// links has the link of each node, from alias 1.
	links *links.Emulator
	// nodes is indexed by alias.
	nodes   []*testNode
	uploads []*upload
	// beforeCommit, if set, runs before each CommitResults of a worker.
	beforeCommit atomic.Pointer[func(context.Context, *repairpb.CommitResultsRequest) error]
	suspects     sync.Map
	losses       lossRecorder
	// reportedShardMask has a bit for each shard of whose work the scheduler has learned.
	reportedShardMask atomic.Uint32
	// coordinatorLink is that of the workers that start afterwards.
	coordinatorLink coordinatorLink
	// workerMemoryBudget is rebuild.Config.MemoryBudget.
	workerMemoryBudget int64
	// areWorkersSaturated is rebuild.Config.AreProcessorsSaturated.
	areWorkersSaturated atomic.Bool
	// servesReplicas makes checker.Config.ReadReplica find the store of each shard.
	servesReplicas atomic.Bool
	// areWorkersSuspended makes their work share 0.
	areWorkersSuspended atomic.Bool
	// spool is rebuild.Config.Spool.
	spool rebuild.Spool
	// These are the arguments of checkpoint.NewDirectory. The default has no room.
	checkpointPath     string
	checkpointCapacity int64
	// worker is the last one that was started.
	worker      *rebuild.Worker
	incarnation atomic.Uint64

	mutex       sync.Mutex
	view        fleet.View
	viewChanged chan struct{}
	// workerRates has every background rate that the scheduler has given to a worker.
	workerRates []float64
}

// testNode stores any piece with a valid order, so that the tests see what the worker sends.
type testNode struct {
	*piecetest.Node
	row fleet.Node
}

type testFitness struct {
	*fitness.Monitor
	isSuspended *atomic.Bool
}

func (fitness testFitness) GetWorkShare() float64 {
	if fitness.isSuspended.Load() {
		return 0
	}
	return 1
}

type upload struct {
	id      ids.SegmentID
	encoded *segment.Encoded
}

func startCluster(t testing.TB, nodeCount, queueCapacity int) *testCluster {
	cluster := &testCluster{
		t: t, keys: order.NewKeyring(order.RootKey{1}), nodes: make([]*testNode, 1),
		view: fleet.View{Nodes: &fleet.Table{}}, viewChanged: make(chan struct{}),
		spool: spillfile.NewSpool(t.TempDir(), 1<<30),
	}
	cluster.links = links.New(links.Config{Profile: links.Unlimited})
	t.Cleanup(func() { testcheck.RequireNoError(t, cluster.links.Close()) })
	t.Cleanup(cluster.tasks.Wait)
	logger := slog.New(slog.DiscardHandler)
	var scanner *checker.Checker
	getObserver := func() metadata.SegmentObserver {
		if scanner == nil {
			return nil
		}
		return scanner
	}
	controlState := control.NewState()
	schedulerState := schedule.Register(controlState)
	cluster.groups = replicationtest.NewGroups(shardCount, func(group ids.GroupID) replication.StateMachine {
		if group == ids.ControlGroup {
			return controlState
		}
		return metadata.NewStateMachine(metadata.StateMachineConfig{GetObserver: getObserver, Shard: group.Shard()})
	})
	cluster.maintainer = metadata.NewMaintainer(cluster.groups, cluster, logger)
	scanner = checker.New(checker.Config{
		Groups: cluster.groups, Fleet: cluster, QueueCapacity: queueCapacity, Logger: logger,
		ReadReplica: func(group ids.GroupID, visit func(kv.Reader) error) error {
			if !cluster.servesReplicas.Load() {
				return nil
			}
			return visit(cluster.groups.GetTestGroup(group).CloneStore())
		},
	})
	cluster.Service = repair.NewService(repair.Config{
		Groups:    cluster.groups,
		Fleet:     cluster,
		Checker:   scanner,
		Keys:      cluster.keys,
		Losses:    &cluster.losses,
		SyncFleet: cluster.maintainer.SyncFleet,
		Logger:    logger,
		ReportQueue: func(ctx context.Context, request *repairpb.ReportQueueRequest) (*repairpb.ReportQueueResponse, error) {
			response, err := cluster.ReportQueue(ctx, request)
			if err == nil && slices.Max(request.SegmentCounts) > 0 {
				cluster.reportedShardMask.Or(1 << request.Shard)
			}
			return response, err
		},
		SchedulerState: schedulerState,
		GetIncarnation: func() ids.Incarnation { return ids.Incarnation(cluster.incarnation.Load()) },
	})
	cluster.Register(cluster)
	cluster.addNodes(nodeCount)
	cluster.tasks.Go(func() { _ = scanner.Run(t.Context()) })
	cluster.tasks.Go(func() { _ = cluster.Run(t.Context()) })
	return cluster
}

// RegisterService implements grpc.ServiceRegistrar, to obtain the scheduler.
func (cluster *testCluster) RegisterService(_ *grpc.ServiceDesc, server any) {
	if scheduler, isScheduler := server.(*schedule.Service); isScheduler {
		cluster.ScheduleServiceServer = scheduler
		cluster.CustomerLoadServiceServer = scheduler
		cluster.RepairLoadServiceServer = scheduler
	}
}

func (cluster *testCluster) CommitResults(
	ctx context.Context, request *repairpb.CommitResultsRequest,
) (*repairpb.CommitResultsResponse, error) {
	if hook := cluster.beforeCommit.Load(); hook != nil {
		if err := (*hook)(ctx, request); err != nil {
			return nil, err
		}
	}
	return cluster.Service.CommitResults(ctx, request)
}

func (cluster *testCluster) ReportRepairLoad(
	ctx context.Context, report *repairpb.RepairLoadReport,
) (*repairpb.RepairLoadResponse, error) {
	response, err := cluster.RepairLoadServiceServer.ReportRepairLoad(ctx, report)
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	if err == nil {
		cluster.workerRates = append(cluster.workerRates, response.Rate)
	}
	return response, err
}

func (cluster *testCluster) listWorkerRates() []float64 {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	return slices.Clone(cluster.workerRates)
}

func (cluster *testCluster) haveAllShardsReported() bool {
	return cluster.reportedShardMask.Load() == 1<<shardCount-1
}

func (cluster *testCluster) setCommitHook(hook func(context.Context, *repairpb.CommitResultsRequest) error) {
	cluster.beforeCommit.Store(&hook)
}

func (cluster *testCluster) startWorker() (stop context.CancelFunc) {
	return cluster.startWorkerWithPool(piecerpc.PoolConfig{})
}

func (cluster *testCluster) startWorkerWithPool(poolConfig piecerpc.PoolConfig) (stop context.CancelFunc) {
	ctx, stop := context.WithCancel(cluster.t.Context())
	pool := piecerpc.NewPool(poolConfig)
	worker := rebuild.NewWorker(rebuild.Config{
		Coordinator: distantCoordinator{Coordinator: cluster, coordinatorLink: cluster.coordinatorLink},
		Fleet:       cluster,
		Transfers: transfer.NewScheduler(transfer.SchedulerConfig{
			Pool:             pool,
			MinTransferCount: rebuild.MinTransferCount,
			Keys:             cluster.keys,
			GetControlTime:   func() clustertime.Time { return replicationtest.StartTime },
		}),
		Fitness:       testFitness{Monitor: fitness.NewMonitor(fitness.Config{}), isSuspended: &cluster.areWorkersSuspended},
		MemoryBudget:  cmp.Or(cluster.workerMemoryBudget, 1<<30),
		Spool:         cluster.spool,
		Checkpoints:   checkpoint.NewDirectory(cluster.checkpointPath, cluster.checkpointCapacity),
		Logger:        slog.New(slog.DiscardHandler),
		ReportSuspect: func(alias ids.NodeAlias, _ ids.PieceID) { cluster.suspects.Store(alias, true) },

		AreProcessorsSaturated: cluster.areWorkersSaturated.Load,
	})
	cluster.worker = worker
	cluster.tasks.Go(func() {
		defer pool.Close()
		_ = worker.Run(ctx)
	})
	return stop
}

func (cluster *testCluster) GetView() (fleet.View, <-chan struct{}) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	return cluster.view, cluster.viewChanged
}

func (cluster *testCluster) publishView(changes []fleet.Node, overrides map[string]string) {
	view, _ := cluster.GetView()
	epoch := view.Nodes.GetEpoch() + 1
	for index := range changes {
		changes[index].ChangedAt = epoch
	}
	values, err := view.Settings.WithOverrides(overrides)
	testcheck.RequireNoError(cluster.t, err)
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	close(cluster.viewChanged)
	cluster.view = fleet.View{Nodes: view.Nodes.WithChanges(epoch, changes), Settings: values}
	cluster.viewChanged = make(chan struct{})
}

func (cluster *testCluster) addNodes(count int) {
	var rows []fleet.Node
	for range count {
		alias := ids.NodeAlias(len(cluster.nodes))
		nodeConfig := piecetest.Config{Keys: cluster.keys, ControlTime: replicationtest.StartTime}
		node := &testNode{Node: piecetest.StartNode(cluster.t, nodeConfig)}
		address, err := cluster.links.AddLink(node.Address)
		testcheck.RequireNoError(cluster.t, err)
		node.row = fleet.Node{
			Alias: alias, ID: node.ID, Address: address,
			Region: fleet.RegionID(alias % regionCount), Subnet: fleet.SubnetID(alias),
		}
		cluster.nodes, rows = append(cluster.nodes, node), append(rows, node.row)
	}
	cluster.publishView(rows, nil)
}

// setFacts replaces the facts of the aliases from 1 to lastAlias.
func (cluster *testCluster) setFacts(lastAlias int, facts fleet.Facts) {
	cluster.setRangeFacts(1, lastAlias, facts)
}

func (cluster *testCluster) setRangeFacts(firstAlias, lastAlias int, facts fleet.Facts) {
	var rows []fleet.Node
	for _, node := range cluster.nodes[firstAlias : lastAlias+1] {
		rows = append(rows, node.row)
		rows[len(rows)-1].Facts = facts
	}
	cluster.publishView(rows, nil)
}

func (cluster *testCluster) setBehavior(first, last int, behavior piecetest.Behavior) {
	for _, node := range cluster.nodes[first : last+1] {
		node.SetBehavior(behavior)
	}
}

func (cluster *testCluster) encodeSegment(size int) *upload {
	id := ids.NewSegmentID(ids.ShardID(len(cluster.uploads)%shardCount), replicationtest.StartTime)
	plaintext := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(len(cluster.uploads))}).Read(plaintext)
	encoded, err := segment.Encode(segment.NewKey(), id, plaintext)
	testcheck.RequireNoError(cluster.t, err)
	return &upload{id: id, encoded: encoded}
}

// commitSegment stores random pieces of added on the aliases from 1 to health.
func (cluster *testCluster) commitSegment(added *upload, health int) {
	cluster.commitSegmentFromAlias(added, 1, health)
}

// commitSegmentFromAlias stores random pieces of added on health consecutive aliases, starting at firstAlias.
func (cluster *testCluster) commitSegmentFromAlias(added *upload, firstAlias, health int) {
	layout := added.encoded.Layout
	stored := record.Segment{
		ShareSize:     uint32(layout.ShareSize),
		PlaintextSize: uint32(layout.PlaintextSize),
		PieceSize:     uint32(layout.PieceLength),
		Account:       1,
		Bucket:        bucketID,
		Root:          added.encoded.Root,
	}
	for index, number := range rand.New(rand.NewPCG(uint64(len(cluster.uploads)), 0)).Perm(ids.TotalPieces)[:health] {
		piece := added.encoded.Pieces[number]
		stored.Slots[number].Alias = ids.NodeAlias(firstAlias + index)
		cluster.nodes[firstAlias+index].StorePiece(ids.PieceID{Segment: added.id, Number: piece.Number}, piece.Data, piece.Path)
	}
	encoded, err := stored.Encode()
	testcheck.RequireNoError(cluster.t, err)
	cluster.proposeMutation(
		added.id,
		&shardpb.Mutation{Key: added.id.String(), Operation: &shardpb.Mutation_CommitObject{
			CommitObject: &shardpb.CommitObject{Content: &shardpb.NewContent{Record: encoded}},
		}},
	)
	cluster.uploads = append(cluster.uploads, added)
}

func (cluster *testCluster) addSegments(count, size, health int) {
	for range count {
		cluster.commitSegment(cluster.encodeSegment(size), health)
	}
}

func (cluster *testCluster) proposeMutation(id ids.SegmentID, mutation *shardpb.Mutation) {
	view, _ := cluster.GetView()
	testcheck.RequireNoError(
		cluster.t, cluster.maintainer.SyncFleet(cluster.t.Context(), id.Shard(), view.Nodes.GetEpoch()),
	)
	mutation.Id, mutation.BucketId, mutation.Deadline = id[:], bucketID, int64(replicationtest.StartTime.Add(time.Hour))
	_, err := metadata.Propose(
		cluster.t.Context(),
		cluster.groups.GetGroup(id.Shard().Group()),
		&shardpb.Command{Command: &shardpb.Command_Mutation{Mutation: mutation}},
	)
	testcheck.RequireNoError(cluster.t, err)
}

func (cluster *testCluster) deleteSegment(id ids.SegmentID) {
	cluster.proposeMutation(
		ids.NewSegmentID(id.Shard(), 0),
		&shardpb.Mutation{Operation: &shardpb.Mutation_DeleteObjects{
			DeleteObjects: &shardpb.DeleteObjects{Targets: []*shardpb.DeleteObjects_Target{{Key: id.String()}}},
		}},
	)
}

// readSegment returns nil for a deleted segment.
func (cluster *testCluster) readSegment(id ids.SegmentID) *record.Segment {
	segments, err := metadata.GetSegments(
		cluster.t.Context(), cluster.groups.GetGroup(id.Shard().Group()), []ids.SegmentID{id},
	)
	testcheck.RequireNoError(cluster.t, err)
	return segments[0]
}

// totals is the sum of fresh reports of all shards.
type totals struct {
	belowThreshold, unrecoverable, inconsistent   uint64
	queued, leased, deferred                      uint64
	repaired, bytesRead, bytesWritten             uint64
	remainingExitPieces, blockedExitPieces, total uint64
}

func (cluster *testCluster) getTotals() (sum totals, err error) {
	for shard := range uint32(shardCount) {
		report, err := cluster.GetShardReport(
			cluster.t.Context(), &repairpb.GetShardReportRequest{Shard: shard, Fresh: true},
		)
		if err != nil {
			return sum, err
		}
		sum.total += report.SegmentCount
		sum.belowThreshold += report.BelowThreshold
		sum.unrecoverable += report.Unrecoverable
		sum.inconsistent += report.Inconsistent
		sum.queued += report.Repair.Queued
		sum.leased += report.Repair.Leased
		sum.deferred += report.Repair.Deferred
		sum.repaired += report.Repair.SegmentsRepaired
		sum.bytesRead += report.Repair.BytesRead
		sum.bytesWritten += report.Repair.BytesWritten
		for _, backlog := range report.Exits {
			sum.remainingExitPieces += backlog.RemainingPieces
			sum.blockedExitPieces += backlog.BlockedPieces
		}
	}
	return sum, nil
}

func (cluster *testCluster) waitUntil(description string, condition func(totals) bool) totals {
	cluster.t.Helper()
	var sum totals
	testcheck.WaitForSuccess(cluster.t, waitTimeout, 20*time.Millisecond, func(context.Context) (err error) {
		sum, err = cluster.getTotals()
		if err == nil && !condition(sum) {
			return fmt.Errorf("wait until %s: totals are %+v", description, sum)
		}
		return err
	})
	return sum
}

func (cluster *testCluster) waitUntilRepaired() totals {
	cluster.t.Helper()
	return cluster.waitUntil("every segment is repaired", func(sum totals) bool {
		return sum.belowThreshold == 0 && sum.queued == 0 && sum.remainingExitPieces == 0
	})
}

// checkPieces requires that each segment has expectedHealth, and that the holder of each
// healthy slot stores the uploader's bytes.
func (cluster *testCluster) checkPieces(expectedHealth int) {
	cluster.t.Helper()
	for _, checked := range cluster.uploads {
		if health, err := cluster.verifySegment(checked); err != nil || health != expectedHealth {
			cluster.t.Fatalf("segment %s has health %d and error %v, expected %d",
				checked.id, health, err, expectedHealth)
		}
	}
}

func (cluster *testCluster) verifySegment(checked *upload) (health int, err error) {
	view, _ := cluster.GetView()
	for number, slot := range cluster.readSegment(checked.id).Slots {
		if !slot.IsOnHealthyNode(view.Nodes) {
			continue
		}
		expected := checked.encoded.Pieces[number]
		piece, _ := cluster.nodes[slot.Alias].LoadPiece(ids.PieceID{Segment: checked.id, Number: expected.Number})
		if !bytes.Equal(piece.Data, expected.Data) || !bytes.Equal(piece.Path, expected.Path) {
			return health, fmt.Errorf("piece %d on node %d differs from the upload", number, slot.Alias)
		}
		health++
	}
	return health, nil
}

func (cluster *testCluster) countTransfers() (getCount, putCount, putCallCount int64) {
	for _, node := range cluster.nodes[1:] {
		getCount += node.GetCount.Load()
		putCount += node.PutCount.Load()
		putCallCount += node.PutCallCount.Load()
	}
	return getCount, putCount, putCallCount
}
