package auditshard

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/coordinator/audit/sample"
	"github.com/nimbara/nimbara/internal/coordinator/checker"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// shardCandidateBudget is divided among the requested samples, down to a shard's even part of each. One shard
// can therefore fill a few samples, as it must if a large object has most pieces, and 3,000 samples take 2 MB in it.
const shardCandidateBudget = 8 * reputation.SampleSize

// SampleDrawer draws each shard's part of a reputation.Sample in the first scan that follows its request. That
// scan is the first to queue repairs because of the suspension or the exit, so its snapshot precedes them, and
// none waits for the draw.
//
// A part is in memory until the control leader has sealed the sample, and a new leader of the shard draws
// it again. fleet.AwaitsSample stops the moves of an exit until then.
type SampleDrawer struct {
	shardCount   int
	listRequests func() []*auditpb.SampleRequest

	mutex sync.Mutex
	// parts has the samples that were requested at the start of the last scan of any shard.
	parts map[sampleKey]map[ids.ShardID]*samplePart
}

type sampleKey struct {
	alias       ids.NodeAlias
	requestedAt int64
}

func newSampleKey(request *auditpb.SampleRequest) sampleKey {
	return sampleKey{ids.NodeAlias(request.GetAlias()), request.GetRequestedAt()}
}

// samplePart is immutable once it is in SampleDrawer.parts.
type samplePart struct {
	pieceCount, pieceBytes uint64
	candidates             []reputation.Challenge
}

func newSampleDrawer(shardCount int, listRequests func() []*auditpb.SampleRequest) *SampleDrawer {
	return &SampleDrawer{shardCount: shardCount, listRequests: listRequests}
}

// GetSampleParts implements auditpb.AuditShardServer.
func (server *Server) GetSampleParts(
	_ context.Context, request *auditpb.GetSamplePartsRequest,
) (*auditpb.GetSamplePartsResponse, error) {
	group, err := replication.GetShardGroup(server.groups, request.Shard)
	if err != nil {
		return nil, err
	}
	if err := group.CheckLeader(); err != nil {
		return nil, err
	}
	response := &auditpb.GetSamplePartsResponse{Parts: map[uint32]*auditpb.SamplePart{}}
	for _, requested := range request.Samples {
		key := newSampleKey(requested)
		part := server.SampleDrawer.findPart(key, ids.ShardID(request.Shard))
		if part == nil {
			continue
		}
		encoded := &auditpb.SamplePart{
			PieceCount: part.pieceCount, PieceBytes: part.pieceBytes, CandidateCount: uint32(len(part.candidates)),
		}
		for _, challenge := range part.candidates[:min(encoded.CandidateCount, request.StripeCounts[requested.Alias])] {
			encoded.Stripes = append(encoded.Stripes, auditpb.NewStripe(key.alias, challenge))
		}
		response.Parts[requested.Alias] = encoded
	}
	return response, nil
}

func (drawer *SampleDrawer) findPart(key sampleKey, shard ids.ShardID) *samplePart {
	drawer.mutex.Lock()
	defer drawer.mutex.Unlock()
	return drawer.parts[key][shard]
}

// updateRequests frees the parts of the samples that are no longer requested, and returns those that shard lacks.
func (drawer *SampleDrawer) updateRequests(shard ids.ShardID) (undrawn []sampleKey, requestCount int) {
	drawer.mutex.Lock()
	defer drawer.mutex.Unlock()
	parts := map[sampleKey]map[ids.ShardID]*samplePart{}
	for _, request := range drawer.listRequests() {
		key := newSampleKey(request)
		parts[key] = drawer.parts[key]
		if parts[key] == nil {
			parts[key] = map[ids.ShardID]*samplePart{}
		}
		if parts[key][shard] == nil {
			undrawn = append(undrawn, key)
		}
	}
	drawer.parts = parts
	return undrawn, len(parts)
}

// BeginScan implements checker.Observer.
func (drawer *SampleDrawer) BeginScan(scan checker.Scan) checker.Pass {
	undrawn, requestCount := drawer.updateRequests(scan.Shard)
	if len(undrawn) == 0 {
		return nil
	}
	evenPart := (reputation.SampleSize + drawer.shardCount - 1) / drawer.shardCount
	capacity := min(max(shardCandidateBudget/requestCount, evenPart), reputation.SampleSize)
	var maxAlias ids.NodeAlias
	for _, key := range undrawn {
		maxAlias = max(maxAlias, key.alias)
	}
	pass := &drawingPass{
		drawer: drawer, shard: scan.Shard, random: sample.NewSecureRandom(), draws: make([]*nodeDraw, maxAlias+1),
	}
	for _, key := range undrawn {
		pass.draws[key.alias] = &nodeDraw{key: key, reservoir: sample.NewReservoir[reputation.Challenge](capacity)}
	}
	return pass
}

type drawingPass struct {
	drawer *SampleDrawer
	shard  ids.ShardID
	random *rand.Rand
	// draws is indexed by alias. The draws are independent, so one node's sample discloses nothing about another's.
	draws []*nodeDraw
}

type nodeDraw struct {
	key                    sampleKey
	pieceCount, pieceBytes uint64
	reservoir              *sample.Reservoir[reputation.Challenge]
}

func (pass *drawingPass) ObserveSegment(segment record.View, holders []ids.NodeAlias) {
	for _, alias := range holders {
		if int(alias) >= len(pass.draws) || pass.draws[alias] == nil {
			continue
		}
		draw := pass.draws[alias]
		draw.pieceCount++
		draw.pieceBytes += uint64(segment.GetPieceSize())
		draw.reservoir.OfferPiece(pass.random, segment.GetPieceSize(), func() reputation.Challenge {
			return pass.newChallenge(segment, alias)
		})
	}
}

// newChallenge returns a challenge for a random share of the piece that alias holds.
func (pass *drawingPass) newChallenge(segment record.View, alias ids.NodeAlias) reputation.Challenge {
	var number ids.PieceNumber
	for segment.GetSlot(number).Alias != alias {
		number++
	}
	geometry := merkle.Geometry{PieceLength: int(segment.GetPieceSize()), ShareSize: int(segment.GetShareSize())}
	return reputation.Challenge{
		Piece:       ids.PieceID{Segment: segment.GetID(), Number: number},
		Generation:  uint32(segment.GetSlot(number).Generation),
		Root:        segment.GetRoot(),
		PieceSize:   segment.GetPieceSize(),
		ShareSize:   segment.GetShareSize(),
		StripeIndex: uint32(pass.random.IntN(geometry.GetStripeCount())),
	}
}

func (pass *drawingPass) Complete() {
	pass.drawer.mutex.Lock()
	defer pass.drawer.mutex.Unlock()
	for _, draw := range pass.draws {
		if draw != nil && pass.drawer.parts[draw.key] != nil {
			pass.drawer.parts[draw.key][pass.shard] = &samplePart{
				pieceCount: draw.pieceCount, pieceBytes: draw.pieceBytes, candidates: draw.reservoir.ListPieces(),
			}
		}
	}
}

// Fail leaves the draws to the next scan.
func (pass *drawingPass) Fail(error) {}
