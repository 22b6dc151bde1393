package audit

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/nimbara/nimbara/internal/coordinator/audit/auditshard"
	"github.com/nimbara/nimbara/internal/coordinator/checker"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/auditpb"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// editableShard is the real shard state machine, plus recordCommand.
type editableShard struct{ *metadata.StateMachine }

func (shard editableShard) Apply(transaction kv.Transaction, entry replication.Entry) (any, error) {
	if entry.Command[0] != recordCommand {
		return shard.StateMachine.Apply(transaction, entry)
	}
	const rowOffset = 1 + len(ids.SegmentID{})
	if key := append([]byte{'s'}, entry.Command[1:rowOffset]...); len(entry.Command) == rowOffset {
		transaction.Delete(key)
	} else {
		transaction.Set(key, entry.Command[rowOffset:])
	}
	return nil, nil
}

// localShards calls the real shard server in process.
type localShards struct {
	*auditshard.Server
	harness *harness
	// afterDraw and afterMark, if set, run after the shard has served the call.
	afterDraw func(*auditpb.DrawStripesResponse)
	afterMark func() error
	// isFirstShardDown omits shard 0 from FetchUsage.
	isFirstShardDown atomic.Bool
}

func (shards *localShards) DrawStripes(
	ctx context.Context, request *auditpb.DrawStripesRequest,
) (*auditpb.DrawStripesResponse, error) {
	response, err := shards.Server.DrawStripes(ctx, request)
	if shards.afterDraw != nil {
		shards.afterDraw(response)
	}
	return response, err
}

func (shards *localShards) MarkPieces(
	ctx context.Context, request *auditpb.MarkPiecesRequest,
) (*auditpb.MarkPiecesResponse, error) {
	response, err := shards.Server.MarkPieces(ctx, request)
	if shards.afterMark != nil {
		err = errors.Join(err, shards.afterMark())
	}
	return response, err
}

// FetchUsage scans every shard, which also refreshes the samples.
func (shards *localShards) FetchUsage(context.Context) ([]*repairpb.NodeUsage, error) {
	var usages []*repairpb.NodeUsage
	for shard := range ids.ShardID(testShardCount) {
		group := shards.harness.groups.GetTestGroup(shard.Group())
		usage := &repairpb.NodeUsage{
			PieceCounts: make([]uint64, testNodeCount+1),
			PieceBytes:  make([]uint64, testNodeCount+1),
		}
		view, _ := shards.harness.core.GetView()
		pass := shards.BeginScan(checker.Scan{Shard: shard, Time: group.GetTime(), Fleet: view})
		var holders record.Holders
		err := metadata.ScanSegments(group.CloneStore(), func(segment record.View) error {
			if segment.ReadHolders(&holders); pass != nil {
				pass.ObserveSegment(segment, holders.GetAliases())
			}
			for _, alias := range holders.GetAliases() {
				usage.PieceCounts[alias]++
				usage.PieceBytes[alias] += uint64(segment.GetPieceSize())
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		if pass != nil {
			pass.Complete()
		}
		usages = append(usages, usage)
	}
	if shards.isFirstShardDown.Load() {
		usages[0] = nil
		return usages, errors.New("shard 0 has no leader")
	}
	return usages, nil
}
