package checker

import (
	"context"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/base/processlimit"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

// ScanReplicaUsage calls visit with the local replica of shard, which may lag, and a Summary of it that has only
// Shard, Time, StartedAt, Nodes and Accounts. It returns an error if this coordinator has no replica.
func (checker *Checker) ScanReplicaUsage(ctx context.Context, shard uint32, visit func(*Summary, kv.Reader) error) error {
	group, err := replication.GetShardGroup(checker.config.Groups, shard)
	if err != nil {
		return err
	}
	select {
	case checker.replicaCores <- struct{}{}:
		defer func() { <-checker.replicaCores }()
	case <-ctx.Done():
		return ctx.Err()
	}
	summary := &Summary{Scan: Scan{Shard: ids.ShardID(shard), Time: group.GetTime()}, StartedAt: time.Now()}
	hasReplica := false
	scanStore := func(store kv.Reader) error {
		hasReplica = true
		nodes := newNodeCounter(checker.GetAssessor().GetView().Nodes)
		accounts := newAccountCounter()
		yielder := processlimit.NewYielder()
		var holders record.Holders
		err := metadata.ScanSegments(store, func(segment record.View) error {
			segment.ReadHolders(&holders)
			nodes.countSlots(segment.GetPieceSize(), &holders)
			accounts.countSegment(segment.GetAccount(), segment.GetPlaintextSize())
			return yielder.CountRow(ctx)
		})
		if err != nil {
			return fmt.Errorf("scan the replica of shard %d: %w", shard, err)
		}
		nodes.flushWords()
		summary.Nodes = nodes.usage
		summary.Accounts = accounts.listUsage()
		return visit(summary, store)
	}
	if checker.config.ReadReplica != nil {
		err = checker.config.ReadReplica(summary.Shard.Group(), scanStore)
	}
	if err == nil && !hasReplica {
		return fmt.Errorf("this coordinator has no replica of shard %d: %w", shard, rpcerror.ErrUnavailable)
	}
	return err
}
