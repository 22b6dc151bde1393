package auditshard

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/coding/bloom"
	"github.com/nimbara/nimbara/internal/coordinator/checker"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/rpc/piecelist"
	"github.com/nimbara/nimbara/proto/auditpb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

const (
	// maxComparisonsPerShard bounds the memory of a shard's filters to 2 MiB, and its lookups to one
	// in four rows at 20,000 nodes. Further nodes wait in a queue, without their filters.
	maxComparisonsPerShard = 64
	// maxMissingPieces bounds the result of one comparison. The node's next one finds the others.
	maxMissingPieces = 256
	// comparisonRetention follows the last request. It exceeds the longest delay between two of a node.
	comparisonRetention = 10 * time.Minute
	// comparisonCallTimeout covers a change of the shard's leader.
	comparisonCallTimeout = 10 * time.Second
)

// Comparator finds, during the checker's scans, the listed pieces that nodes lack. It keeps no durable
// state, and its results are only hints: a node checks its index before it reports a piece.
// The zero value is ready for use.
type Comparator struct {
	// mutex guards shards, and the fields of each comparison.
	mutex  sync.Mutex
	shards map[ids.ShardID]*shardComparisons
}

// shardComparisons has each node at most once, in admitted or in queue.
type shardComparisons struct {
	admitted map[ids.NodeAlias]*comparison
	// queue is in the order of the first refused requests.
	queue []queuedNode
}

type queuedNode struct {
	alias       ids.NodeAlias
	requestedAt time.Time
}

type comparison struct {
	seed        uint64
	requestedAt time.Time
	// filter is nil once missingIDs is complete.
	filter     *bloom.Filter
	missingIDs []byte
}

// ComparePieces implements auditpb.AuditShardServer.
func (server *Server) ComparePieces(
	ctx context.Context, request *auditpb.ComparePiecesRequest,
) (*nodepb.FindMissingPiecesResponse, error) {
	encoded := request.GetFilter()
	group, err := replication.GetShardGroup(server.groups, encoded.GetShard())
	if err != nil {
		return nil, err
	}
	if err := group.CheckLeader(); err != nil {
		return nil, err
	}
	if size := len(encoded.GetBits()); size > piecelist.MaxFilterSize {
		return nil, fmt.Errorf("filter size is %d bytes, expected at most %d: %w",
			size, piecelist.MaxFilterSize, rpcerror.ErrInvalidArgument)
	}
	filter, err := bloom.Decode(encoded.GetSeed(), encoded.GetHashCount(), encoded.GetBits())
	if err != nil {
		return nil, fmt.Errorf("%w: %w", err, rpcerror.ErrInvalidArgument)
	}
	alias := ids.NodeAlias(request.Alias)
	response := server.Comparator.requestComparison(ids.ShardID(encoded.Shard), alias, filter)
	response.ShardCount = uint32(server.groups.GetShardCount())
	if len(response.PieceIds) == 0 {
		return response, nil
	}
	// Minutes can have passed since the scan, in which the node has rightly purged deleted pieces.
	candidates := piecelist.ParsePieceIDs(response.PieceIds)
	err = server.readShard(ctx, encoded.Shard, func(store kv.Reader) (err error) {
		response.PieceIds, err = encodeListedPieces(store, alias, candidates)
		return err
	})
	return response, err
}

// encodeListedPieces returns those of pieces whose slots have alias and are not lost.
func encodeListedPieces(store kv.Reader, alias ids.NodeAlias, pieces []ids.PieceID) (encoded []byte, err error) {
	for _, piece := range pieces {
		segment, err := readSegment(store, piece.Segment)
		if err != nil {
			return nil, err
		}
		if segment != nil && segment.Slots[piece.Number].Alias == alias && !segment.Slots[piece.Number].Lost {
			encoded = piecelist.AppendPieceID(encoded, piece)
		}
	}
	return encoded, nil
}

// requestComparison takes the result for the seed of filter, or adds filter to the next scan.
func (comparator *Comparator) requestComparison(
	shard ids.ShardID, alias ids.NodeAlias, filter *bloom.Filter,
) *nodepb.FindMissingPiecesResponse {
	seed, _, _ := filter.Encode()
	comparator.mutex.Lock()
	defer comparator.mutex.Unlock()
	comparisons := comparator.getComparisons(shard)
	existing := comparisons.admitted[alias]
	switch {
	case existing == nil || existing.seed != seed:
		delete(comparisons.admitted, alias)
		comparisons.admitOrEnqueue(alias, &comparison{seed: seed, requestedAt: time.Now(), filter: filter})
	case existing.filter != nil:
		existing.requestedAt = time.Now()
	default:
		delete(comparisons.admitted, alias)
		return &nodepb.FindMissingPiecesResponse{IsComplete: true, PieceIds: existing.missingIDs}
	}
	return &nodepb.FindMissingPiecesResponse{}
}

// admitOrEnqueue admits requested if that leaves capacity for all nodes before alias in the queue.
//
// No node starves: each new seed starts at the end of the queue, and no request extends a completed
// comparison or a reservation, so both end within comparisonRetention.
func (comparisons *shardComparisons) admitOrEnqueue(alias ids.NodeAlias, requested *comparison) {
	index := slices.IndexFunc(comparisons.queue, func(queued queuedNode) bool { return queued.alias == alias })
	if index < 0 {
		index = len(comparisons.queue)
		comparisons.queue = append(comparisons.queue, queuedNode{alias: alias})
	}
	comparisons.queue[index].requestedAt = requested.requestedAt
	if len(comparisons.admitted)+index < maxComparisonsPerShard {
		comparisons.queue = slices.Delete(comparisons.queue, index, index+1)
		comparisons.admitted[alias] = requested
	}
}

// getComparisons first removes the requests for shard that have expired. It requires mutex.
func (comparator *Comparator) getComparisons(shard ids.ShardID) *shardComparisons {
	if comparator.shards == nil {
		comparator.shards = map[ids.ShardID]*shardComparisons{}
	}
	if comparator.shards[shard] == nil {
		comparator.shards[shard] = &shardComparisons{admitted: map[ids.NodeAlias]*comparison{}}
	}
	comparisons := comparator.shards[shard]
	minRequestTime := time.Now().Add(-comparisonRetention)
	maps.DeleteFunc(comparisons.admitted, func(_ ids.NodeAlias, existing *comparison) bool {
		return existing.requestedAt.Before(minRequestTime)
	})
	comparisons.queue = slices.DeleteFunc(comparisons.queue, func(queued queuedNode) bool {
		return queued.requestedAt.Before(minRequestTime)
	})
	return comparisons
}

// BeginScan implements checker.Observer.
func (comparator *Comparator) BeginScan(scan checker.Scan) checker.Pass {
	// After a restore, the records may list pieces that the nodes have rightly deleted.
	if settings.AuditPaused.Get(scan.Fleet.Settings) {
		return nil
	}
	comparator.mutex.Lock()
	defer comparator.mutex.Unlock()
	pass := &comparisonPass{comparator: comparator}
	for alias, existing := range comparator.getComparisons(scan.Shard).admitted {
		if existing.filter != nil {
			pass.aliases = append(pass.aliases, alias)
			pass.comparisons = append(pass.comparisons, existing)
			pass.filters = append(pass.filters, existing.filter)
		}
	}
	if len(pass.aliases) == 0 {
		return nil
	}
	pass.missingIDs = make([][]byte, len(pass.aliases))
	pass.positions = make([]uint8, slices.Max(pass.aliases)+1)
	for index, alias := range pass.aliases {
		pass.positions[alias] = uint8(index + 1)
	}
	return pass
}

type comparisonPass struct {
	comparator *Comparator
	// These four are parallel.
	aliases     []ids.NodeAlias
	comparisons []*comparison
	filters     []*bloom.Filter
	missingIDs  [][]byte
	// positions is indexed by alias, and has 1 plus the index in aliases, or 0.
	positions []uint8
}

func (pass *comparisonPass) findIndex(alias ids.NodeAlias) int {
	if int(alias) >= len(pass.positions) {
		return -1
	}
	return int(pass.positions[alias]) - 1
}

func (pass *comparisonPass) ObserveSegment(segment record.View, holders []ids.NodeAlias) {
	// holders is in the order of the slots, so a holder's slot is at or after its index.
	for holderIndex, alias := range holders {
		index := pass.findIndex(alias)
		if index < 0 || len(pass.missingIDs[index]) == maxMissingPieces*piecelist.PieceIDSize {
			continue
		}
		piece := ids.PieceID{Segment: segment.GetID(), Number: ids.PieceNumber(holderIndex)}
		for segment.GetSlot(piece.Number).Alias != alias {
			piece.Number++
		}
		if !pass.filters[index].Contains(piece) {
			pass.missingIDs[index] = piecelist.AppendPieceID(pass.missingIDs[index], piece)
		}
	}
}

func (pass *comparisonPass) Complete() {
	pass.comparator.mutex.Lock()
	defer pass.comparator.mutex.Unlock()
	for index, completed := range pass.comparisons {
		completed.filter = nil
		completed.missingIDs = pass.missingIDs[index]
	}
}

// Fail leaves the filters for the next scan.
func (pass *comparisonPass) Fail(error) {}
