package gc

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/proto/gcpb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

const (
	// sendMemoryLimit bounds the filters that are read and not yet handed to gRPC.
	// It exceeds bloom.MaxSize.
	sendMemoryLimit = 256 << 20
	// fetchCooldown extends a fetch that sent filters. A node has one fetch at a time,
	// so this bounds its rate.
	fetchCooldown = 100 * time.Millisecond
)

// BuildFilters implements gcpb.FilterBuilderServer. The filters stay valid after a loss
// of leadership, because they depend only on the snapshot.
func (service *Service) BuildFilters(ctx context.Context, request *gcpb.BuildFiltersRequest) (*gcpb.Pass, error) {
	group, err := replication.GetShardGroup(service.config.Groups, request.Shard)
	if err != nil {
		return nil, err
	}
	if err := service.buildLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer service.buildLock.Release(1)
	shard := ids.ShardID(request.Shard)
	incarnation := service.config.Control.GetIncarnation()
	unlistedAliases := service.config.Control.ListHoldersOfUnlistedPieces()
	snapshot, err := group.OpenSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	// From here on the local control state has every alias in the snapshot, and every
	// challenge that was issued for a piece that the snapshot lacks.
	if err := service.config.SynchronizeControl(ctx); err != nil {
		return nil, err
	}
	view, _ := service.config.Control.GetView()
	if settings.GCPaused.Get(view.Settings) {
		return nil, ErrPaused
	}

	generation := service.config.State.lastCycle.Load().GetGeneration()
	if held := service.spools[shard].Load(); request.MayResume && held != nil && held.generation == generation &&
		held.incarnation == incarnation && time.Since(held.startedAt) < settings.GCInterval.Get(view.Settings) {
		return held.pass, nil
	}

	hasEarlierChallenge := service.config.WaitForOpenRounds(ctx)
	startedAt := time.Now()
	built, err := newSpool(service.config.SpoolDirectory, shard, tagFilterTime(snapshot.Time(), incarnation))
	if err != nil {
		return nil, err
	}
	built.incarnation = incarnation
	built.hasEarlierChallenge = hasEarlierChallenge
	// The second list adds the nodes whose join the local replica had not applied before.
	built.unlistedAliases = slices.Concat(unlistedAliases, service.config.Control.ListHoldersOfUnlistedPieces())
	slices.Sort(built.unlistedAliases)
	pass, err := buildFilters(ctx, snapshot, buildPlan{
		aliasLimit:        max(view.Nodes.GetAliasLimit(), 1),
		seed:              rand.Uint64(),
		falsePositiveRate: settings.GCFalsePositiveRate.Get(view.Settings),
		memoryBudget:      settings.GCMemoryBudget.Get(view.Settings),
	}, built.appendFilter)
	if err = errors.Join(err, built.flushWrites()); err != nil {
		built.closeFile()
		return nil, fmt.Errorf("build the filters of shard %d: %w", shard, err)
	}
	for range view.Nodes.AllNodes() {
		pass.FilterCount++
	}
	pass.ShardTime = int64(built.shardTime)
	pass.DurationNanos = int64(time.Since(startedAt))
	built.pass = pass
	built.generation = generation
	built.startedAt = startedAt
	service.spools[shard].Swap(built).closeFile()
	return pass, nil
}

// FetchFilters implements nodepb.FilterServiceServer. A node whose filters are
// withheld gets an empty stream, and asks again at its poll interval.
func (service *Service) FetchFilters(
	request *nodepb.FetchFiltersRequest, stream grpc.ServerStreamingServer[nodepb.Filter],
) error {
	// A replica that is recovering does not know which nodes exist or have a pending challenge.
	if err := service.config.Groups.GetGroup(ids.ControlGroup).CheckCurrent(); err != nil {
		return err
	}
	id := peerauth.GetPeer(stream.Context()).NodeID
	node := service.config.Control.FindNode(id)
	if node == nil {
		// The node may have joined through a coordinator that is ahead of this one.
		if err := service.config.SynchronizeControl(stream.Context()); err != nil {
			return err
		}
		node = service.config.Control.FindNode(id)
		if node == nil {
			return fmt.Errorf("the caller is not a node of this cluster: %w", rpcerror.ErrPermissionDenied)
		}
	}
	alias := ids.NodeAlias(node.Alias)
	if _, isFetching := service.fetchingNodes.LoadOrStore(alias, nil); isFetching {
		return fmt.Errorf("node %d is limited to one fetch at a time: %w", alias, rpcerror.ErrResourceExhausted)
	}
	var cooldown time.Duration
	defer func() {
		time.Sleep(cooldown)
		service.fetchingNodes.Delete(alias)
	}()
	for shard := range service.spools {
		held := service.spools[shard].Load()
		appliedTime := clustertime.Time(request.AppliedShardTimes[uint32(shard)])
		if held == nil || !held.hasFilter(alias) || held.shardTime <= appliedTime {
			continue
		}
		if held.incarnation != service.config.Control.GetIncarnation() {
			continue
		}
		// These checks must follow the load of the spool, and so its control read. An issued challenge
		// can become pending, so it is checked first.
		if held.hasEarlierChallenge(alias) {
			return fmt.Errorf("node %d has an issued challenge: %w", alias, rpcerror.ErrUnavailable)
		}
		view, _ := service.config.Control.GetView()
		if settings.GCPaused.Get(view.Settings) || !service.config.AllowsCollection(alias) {
			return nil
		}
		cooldown = fetchCooldown
		if held.followsOtherHistory(appliedTime) {
			if err := service.sendFilter(stream, held, held.newRestoringFilter()); err != nil {
				return err
			}
		}
		if err := service.sendSpooledFilter(stream, held, alias); err != nil {
			return err
		}
	}
	return nil
}

func (service *Service) sendSpooledFilter(
	stream grpc.ServerStreamingServer[nodepb.Filter], held *spool, alias ids.NodeAlias,
) error {
	size := int64(held.filters[alias].size)
	if err := service.sendMemory.Acquire(stream.Context(), size); err != nil {
		return err
	}
	defer service.sendMemory.Release(size)
	filter, err := held.readFilter(alias)
	if errors.Is(err, os.ErrClosed) {
		return nil // A newer pass has replaced the spool, and its cycle will be announced.
	}
	if err != nil {
		service.config.Logger.Error("cannot send a garbage collection filter", "error", err)
		return nil
	}
	return service.sendFilter(stream, held, filter)
}

func (service *Service) sendFilter(
	stream grpc.ServerStreamingServer[nodepb.Filter], held *spool, filter *nodepb.Filter,
) error {
	view, _ := service.config.Control.GetView()
	filter.TrashRetentionNanos = int64(settings.GCTrashRetention.Get(view.Settings))
	filter.ClusterId = string(service.config.ClusterID)
	filter.HistoryId = uint64(held.incarnation) + 1
	return stream.Send(filter)
}

// dropOutdatedSpools frees the filters of shards for which another coordinator has
// built newer ones. During a pause it frees all, because reconciliation may adopt pieces that they lack.
func (service *Service) dropOutdatedSpools() {
	if view, _ := service.config.Control.GetView(); settings.GCPaused.Get(view.Settings) {
		service.dropAllSpools()
		return
	}
	for shard, pass := range service.config.State.lastCycle.Load().GetPasses() {
		held := service.spools[shard].Load()
		if held != nil && int64(held.shardTime) < pass.ShardTime && service.spools[shard].CompareAndSwap(held, nil) {
			held.closeFile()
		}
	}
}

func (service *Service) dropAllSpools() {
	for shard := range service.spools {
		service.spools[shard].Swap(nil).closeFile()
	}
}
