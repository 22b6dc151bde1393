package storagenode

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coding/bloom"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/node/piecestore"
	"github.com/nimbara/nimbara/proto/nodepb"
)

const (
	// maxFilterMessageSize is bloom.MaxSize plus the other fields.
	maxFilterMessageSize = 64 << 20
	// filterFetchTimeout bounds one coordinator's stream. A fetch that exceeds it
	// continues later with the filters that it has not applied.
	filterFetchTimeout = 10 * time.Minute
)

// runFilterFetches applies the filters of all coordinators, when a heartbeat reply
// announces new ones and at the poll interval, until ctx ends.
func (n *node) runFilterFetches(ctx context.Context) {
	timer := time.NewTimer(defaultFilterPollInterval)
	defer timer.Stop()
	var retryDelay time.Duration
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case <-n.filtersChanged:
		}
		// The whole fleet learns of a generation within one heartbeat interval.
		if poll.SleepFor(ctx, rand.N(n.session.Load().heartbeatInterval)) != nil {
			return
		}
		current := n.session.Load()
		var errs []error
		addresses := current.CoordinatorAddresses
		if len(addresses) == 0 {
			addresses = n.token.CoordinatorAddresses
		}
		for _, address := range addresses {
			if err := n.fetchFilters(ctx, address); err != nil && status.Code(err) != codes.Unimplemented {
				errs = append(errs, &coordinatorError{address: address, cause: err})
			}
		}
		if len(errs) == 0 || ctx.Err() != nil {
			retryDelay = 0
			timer.Reset(current.filterPollInterval)
			continue
		}
		if retryDelay == 0 {
			n.logger.Warn("cannot fetch garbage collection filters; retrying", "error", errors.Join(errs...))
		}
		retryDelay = poll.DoubleDelay(retryDelay, current.OfflineTimeout, current.filterPollInterval)
		timer.Reset(retryDelay)
	}
}

func (n *node) fetchFilters(ctx context.Context, address string) error {
	connection, err := n.dialCoordinator(address)
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, filterFetchTimeout)
	defer cancel()
	request := &nodepb.FetchFiltersRequest{AppliedShardTimes: map[uint32]int64{}}
	for shard, filterTime := range n.store.GetFilterTimes() {
		request.AppliedShardTimes[uint32(shard)] = int64(filterTime)
	}
	stream, err := nodepb.NewFilterServiceClient(connection).FetchFilters(
		ctx, request, grpc.MaxCallRecvMsgSize(maxFilterMessageSize),
	)
	for err == nil {
		var message *nodepb.Filter
		if message, err = stream.Recv(); err == nil {
			err = n.applyFilter(message)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (n *node) applyFilter(message *nodepb.Filter) error {
	// A coordinator from before cluster IDs names none, but its certificate has been verified.
	cluster := ids.ClusterID(message.GetClusterId())
	if expected := n.store.GetOwner().Cluster; cluster != "" && cluster != expected {
		return fmt.Errorf("filter is from cluster %s, expected %s", cluster, expected)
	}
	filter, err := bloom.Decode(message.GetSeed(), message.GetHashCount(), message.GetBits())
	if err != nil {
		return fmt.Errorf("filter of shard %d: %w", message.GetShard(), err)
	}
	if message.GetShard() > math.MaxUint16 || message.GetTrashRetentionNanos() < 0 {
		return fmt.Errorf("filter has shard %d and retention %d ns, expected a 16-bit shard and no negative retention",
			message.GetShard(), message.GetTrashRetentionNanos())
	}
	result, err := n.store.ApplyFilter(piecestore.Filter{
		Shard:     ids.ShardID(message.GetShard()),
		Time:      clustertime.Time(message.GetShardTime()),
		Retention: time.Duration(message.GetTrashRetentionNanos()),
		HistoryID: message.GetHistoryId(),
		Contains:  filter.Contains,
	})
	// After an error the filter is in effect, and a full disk needs those of the other shards too.
	logTrashChange(n.logger, "applied garbage collection filter", ids.ShardID(message.GetShard()), result, err)
	return nil
}

func logTrashChange(
	logger *slog.Logger, cause string, shard ids.ShardID, result piecestore.FilterResult, saveError error,
) {
	if result != (piecestore.FilterResult{}) {
		logger.Info(cause, "shard", shard,
			"trashed", result.TrashedCount, "restored", result.RestoredCount, "purged", result.PurgedCount)
	}
	if saveError != nil {
		logger.Warn("cannot save the trash; compaction will retry", "error", saveError)
	}
}
