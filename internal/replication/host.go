package replication

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/base/batchqueue"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	"github.com/nimbara/nimbara/internal/replication/transport"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// retainedLogBytes bounds the flushed entries kept in memory for lagging
	// replicas, over all groups. It covers 100 s of 4,000 uploads a second.
	retainedLogBytes = 384 << 20
	// requestInterval is the period in which a busy host collects the requests of all groups.
	// They then share one message to each peer and one sync; see journal/coordinator-cost.md.
	requestInterval = 2 * time.Millisecond
	// drainPollInterval is the interval at which Drain checks its progress.
	drainPollInterval = 10 * time.Millisecond
)

// Host runs the local replicas of all groups. It implements Groups.
//
// The protocol is a consensus.Node behind a mutex that is never held across I/O.
// One goroutine syncs the log of all groups, and up to one per group applies entries.
type Host struct {
	config    Config
	disk      *disk
	transport *transport.Transport
	groups    []*hostedGroup
	startTime time.Time
	clusterID atomic.Uint64
	// majorityClock and confirmedClock are each a fitness.ClockOrigin.
	majorityClock, confirmedClock atomic.Int64
	// schedulingDelay is the time.Duration that runSchedulingProbes has measured last.
	schedulingDelay atomic.Int64
	changes         *changeBuffer
	cutter          *Cutter

	requests        *batchqueue.Queue[func(*consensus.Node)]
	logWrites       *batchqueue.Queue[consensus.LogWrite]
	followerApplies *batchqueue.Queue[consensus.ApplyTask]
	snapshotSends   *batchqueue.Queue[snapshotSend]
	// followerApplyPermits has an element for each running batch of followed shards.
	followerApplyPermits chan struct{}
	// unflushedBytes counts the entries applied since the last flush.
	unflushedBytes atomic.Int64
	flushRequests  chan struct{}
	// stopped is closed when Run returns.
	stopped chan struct{}
	// storageUsers is read-locked by the gRPC handlers that use the disk.
	storageUsers sync.RWMutex

	mutex     sync.Mutex
	node      *consensus.Node
	isStopped bool
	// newLogWrites collects the writes of one updateNode, so that they share a sync.
	newLogWrites []consensus.LogWrite
	// newApplies collects the tasks of one updateNode for which requests may wait.
	newApplies []consensus.ApplyTask
	diskSpace  DiskSpace
	// cutWindows has the calls of MarkCut whose window or delay has not ended.
	cutWindows []*cutWindow
	// delayedProposals waits while delaysProposals is set.
	delayedProposals []func(*consensus.Node)
	delaysProposals  bool
	// membership is the version that the transport's peers were taken from.
	membership *pb.Membership
	// resolvedAddresses has the arguments of ResolveAddressConflict.
	resolvedAddresses map[AddressConflict]string
	// announcedAddresses is keyed by member name.
	announcedAddresses map[string]string
}

// Open loads the local replicas. Call Register, serve gRPC, call Run, and call
// Close after Run has returned and the users of the groups have stopped.
func Open(config Config) (*Host, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.FeatureVersion = max(config.FeatureVersion, feature.Minimum)
	disk, err := openDisk(
		config.Directory, config.Name, config.ShardCount, cmp.Or(config.CacheSize, DefaultCacheSize),
		config.ShardIndex, config.Logger,
	)
	if err != nil {
		return nil, err
	}
	if err := disk.checkRestored(config.Directory, config.ShardCount+1); err != nil {
		return nil, errors.Join(err, disk.close())
	}
	h := &Host{
		config: config, disk: disk, startTime: time.Now(), changes: newChangeBuffer(config), cutter: NewCutter(config.ShardCount + 1),
		requests:        batchqueue.NewPaced[func(*consensus.Node)](requestInterval),
		logWrites:       batchqueue.New[consensus.LogWrite](),
		followerApplies: batchqueue.NewPaced[consensus.ApplyTask](followerApplyInterval),
		snapshotSends:   batchqueue.New[snapshotSend](),
		flushRequests:   make(chan struct{}, 1), stopped: make(chan struct{}),
		followerApplyPermits: newFollowerApplyPermits(),
		resolvedAddresses:    map[AddressConflict]string{}, announcedAddresses: map[string]string{},
	}
	h.cutter.leadsAnyGroup = h.leadsAnyGroup
	h.transport = transport.New(transport.Config{
		Name:        config.Name,
		ShardCount:  config.ShardCount,
		TLS:         config.TLS,
		Handler:     hostAdapter{h},
		Logger:      config.Logger,
		DialOptions: config.DialOptions,
	})
	if err := h.loadNode(); err != nil {
		return nil, errors.Join(err, disk.close())
	}
	return h, nil
}

func (h *Host) loadNode() error {
	replicas := make([]consensus.StoredReplica, h.config.ShardCount+1)
	for id := range ids.GroupID(len(replicas)) {
		group := newHostedGroup(h, id)
		h.groups = append(h.groups, group)
		if err := group.loadStateMachine(); err != nil {
			return err
		}
		header, entries, err := h.disk.log.Load(id)
		if err != nil {
			return err
		}
		record := group.store.GetRecord()
		replicas[id] = consensus.StoredReplica{
			ReplicaID: record.ReplicaId,
			State:     record.State,
			Tombstone: record.Tombstone,
			Header:    header,
			Entries:   entries,
		}
	}
	var seeds []string
	for _, member := range h.config.Members {
		seeds = append(seeds, member.Name)
	}
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // crypto/rand.Read never returns an error.
	h.node = consensus.NewNode(consensus.Config{
		Name: h.config.Name, Seeds: seeds, Replicas: replicas, FeatureVersion: h.config.FeatureVersion,
		RetainedLogBytes: cmp.Or(h.config.RetainedLogBytes, retainedLogBytes) / len(replicas),
		Random:           rand.New(rand.NewChaCha8(seed)), Environment: hostAdapter{h}, Logger: h.config.Logger,
	})
	h.majorityClock.Store(int64(h.node.GetMajorityClock()))
	return nil
}

// Register adds nimbara.replication.v1.Replication and CutPeer (coordinator role) and
// nimbara.replication.v1.CoordinatorAdmin (admin role) to registrar.
func (h *Host) Register(registrar grpc.ServiceRegistrar) {
	pb.RegisterReplicationServer(registrar, h.transport)
	pb.RegisterCoordinatorAdminServer(registrar, adminServer{host: h})
	pb.RegisterCutPeerServer(registrar, cutPeerServer{adminServer: adminServer{host: h}})
}

// Run replicates until ctx is canceled, which returns nil, or until storage or a
// state machine fails. It may be called once.
func (h *Host) Run(ctx context.Context) error {
	defer h.stop()
	h.mutex.Lock()
	h.updatePeers()
	h.mutex.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return h.runTicks(ctx) })
	tasks.Go(func() error { return h.requests.Consume(ctx, h.submitRequests) })
	tasks.Go(func() error { return h.logWrites.Consume(ctx, h.syncLog) })
	tasks.Go(func() error { return h.runFollowerApplies(ctx) })
	tasks.Go(func() error { return h.runFlushes(ctx) })
	tasks.Go(func() error { return h.runDiskSpaceChecks(ctx) })
	tasks.Go(func() error { return h.runSchedulingProbes(ctx) })
	tasks.Go(func() error { return h.runSnapshotSends(ctx) })
	tasks.Go(func() error { return h.transport.WaitForClusterConflict(ctx) })
	for _, group := range h.groups {
		tasks.Go(func() error { return h.runApplyBatches(ctx, group.applyBatches) })
	}
	return h.disk.runUntilFailure(tasks.Wait)
}

func (h *Host) stop() {
	h.mutex.Lock()
	wasStopped := h.isStopped
	h.isStopped = true
	h.mutex.Unlock()
	if wasStopped {
		return
	}
	for _, group := range h.groups {
		group.publish(consensus.View{})
	}
	close(h.stopped)
	h.transport.Close()
}

// Close releases the storage, unless that has failed.
func (h *Host) Close() error {
	h.stop()
	if h.disk.hasFailed() {
		return nil
	}
	return h.disk.runUntilFailure(func() error {
		h.storageUsers.Lock()
		defer h.storageUsers.Unlock()
		return h.disk.close()
	})
}

// useStorage runs use unless the host has stopped. Close waits for it.
func (h *Host) useStorage(use func() error) error {
	h.storageUsers.RLock()
	defer h.storageUsers.RUnlock()
	select {
	case <-h.stopped:
		return &NotLeaderError{}
	default:
		return use()
	}
}

// updateNode calls update and issues the resulting requests, unless the host has stopped.
func (h *Host) updateNode(update func(*consensus.Node)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isStopped {
		return
	}
	h.advanceCutWindows()
	update(h.node)
	if h.node.GetMembership() != h.membership {
		h.updatePeers()
	}
	h.node.Flush()
	h.transport.Flush()
	h.logWrites.Push(h.newLogWrites...)
	clear(h.newLogWrites)
	h.newLogWrites = h.newLogWrites[:0]
	h.dispatchApplies(h.newApplies)
	clear(h.newApplies)
	h.newApplies = h.newApplies[:0]
}

// updatePeers requires h.mutex.
func (h *Host) updatePeers() {
	h.membership = h.node.GetMembership()
	addresses := map[string]string{}
	for _, member := range append(h.listMembers(), h.config.Members...) {
		addresses[member.Name] = cmp.Or(addresses[member.Name], member.Address)
	}
	h.transport.SetPeers(addresses)
}

func (h *Host) runTicks(ctx context.Context) error {
	poll.RunAtEachTick(ctx, consensus.TickInterval, func() { h.updateNode(h.tickNode) })
	return nil
}

func (h *Host) submitRequests(requests []func(*consensus.Node)) error {
	h.updateNode(func(node *consensus.Node) {
		for _, request := range requests {
			request(node)
		}
	})
	return nil
}

// Drain hands every local leadership that has a possible successor to another
// member. For a graceful shutdown, call it with a short deadline while Run and the
// gRPC server are still running.
func (h *Host) Drain(ctx context.Context) error {
	h.updateNode((*consensus.Node).Drain)
	for {
		canHandOver := false
		h.updateNode(func(node *consensus.Node) { canHandOver = node.CanHandOver() })
		if !canHandOver {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("hand over leaderships: %w", ctx.Err())
		case <-time.After(drainPollInterval):
		}
	}
}

// SetOutdatedMembers is that of consensus.Node.
func (h *Host) SetOutdatedMembers(names []string) {
	h.updateNode(func(node *consensus.Node) { node.SetOutdatedMembers(names) })
}

// GetGroup implements Groups.
func (h *Host) GetGroup(id ids.GroupID) Group {
	if int(id) >= len(h.groups) {
		return nil
	}
	return h.groups[id]
}

// GetShardCount implements Groups.
func (h *Host) GetShardCount() int { return h.config.ShardCount }
