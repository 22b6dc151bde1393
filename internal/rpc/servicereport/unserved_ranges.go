package servicereport

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// recordUnservedRange keeps the largest range, so that small unserved reads do not conceal large ones.
func (partition *partition) recordUnservedRange(alias ids.NodeAlias, stripes merkle.StripeRange) {
	if partition.unservedRanges == nil {
		partition.unservedRanges = map[ids.NodeAlias]merkle.StripeRange{}
	}
	if stripes.Count >= partition.unservedRanges[alias].Count {
		partition.unservedRanges[alias] = stripes
	}
}

// getUnservedRange returns an empty range if the node has none.
func (recorder *Recorder) getUnservedRange(alias ids.NodeAlias) merkle.StripeRange {
	partition := &recorder.partitions[alias%partitionCount]
	partition.mutex.Lock()
	defer partition.mutex.Unlock()
	return partition.unservedRanges[alias]
}

func (recorder *Recorder) deleteUnservedRange(alias ids.NodeAlias) {
	partition := &recorder.partitions[alias%partitionCount]
	partition.mutex.Lock()
	defer partition.mutex.Unlock()
	delete(partition.unservedRanges, alias)
}

// readChallengedRanges executes challenge. After a served extended challenge, it also reads from the same piece
// the stripes that the node has left unserved in a real read, and returns that result if it is a failure.
// Load would otherwise excuse every range that the leader does not draw.
func (reporter *Reporter) readChallengedRanges(
	ctx context.Context, challenge *auditpb.PieceChallenge,
) (*auditpb.PieceChallengeResult, error) {
	result, err := reporter.config.ReadPiece(ctx, challenge)
	if err != nil || !challenge.IsExtended || result.VerifiedBytes < result.RequestedBytes {
		return result, err
	}
	alias := ids.NodeAlias(challenge.Alias)
	geometry := merkle.Geometry{PieceLength: int(challenge.PieceSize), ShareSize: int(challenge.ShareSize)}
	stripes := reporter.config.Recorder.getUnservedRange(alias)
	stripes.Count = min(stripes.Count, geometry.GetStripeCount()-stripes.First)
	if stripes.Count <= 0 {
		return result, nil
	}
	if stripes != (merkle.StripeRange{First: int(challenge.FirstStripe), Count: int(challenge.StripeCount)}) {
		repeated := proto.CloneOf(challenge)
		repeated.FirstStripe = uint32(stripes.First)
		repeated.StripeCount = uint32(stripes.Count)
		repeatedResult, err := reporter.config.ReadPiece(ctx, repeated)
		if err != nil || repeatedResult.VerifiedBytes < repeatedResult.RequestedBytes {
			return repeatedResult, err
		}
	}
	reporter.config.Recorder.deleteUnservedRange(alias)
	return result, nil
}
