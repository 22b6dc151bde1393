package servicereport

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// A download from the start of an object requests ranges of maxRangeStripeCount stripes, and repair does too. The
// download splits its first one in half.
const maxRangeStripeCount = 32

type rangeKind uint8

const (
	// kindStandard is a range that such a download or a repair requests, except for the last.
	kindStandard rangeKind = iota
	// kindLast stands for the last range of whichever piece is challenged, and has no stripes.
	kindLast
	// kindOther is the largest of the other ranges, so that small unserved reads do not conceal large ones.
	kindOther
)

// unservedRange is an element of a node's queue, of which each extended challenge repeats one.
//
// A node's owner can cause any unserved read. But no such read removes or passes an element, and only kindOther is
// replaced. A piece has at most 19 standard ranges, so the owner can delay a repetition by at most 20 challenges.
type unservedRange struct {
	kind    rangeKind
	stripes merkle.StripeRange
}

func isStandardRange(stripes merkle.StripeRange) bool {
	if stripes.Count == maxRangeStripeCount/2 {
		return stripes.First == 0 || stripes.First == stripes.Count
	}
	return stripes.Count == maxRangeStripeCount && stripes.First%maxRangeStripeCount == 0
}

// selectStripes returns the range to read from a piece of stripeCount stripes. Count is at most 0 if it is too short.
func (unserved unservedRange) selectStripes(stripeCount int) merkle.StripeRange {
	if unserved.kind == kindLast {
		first := (stripeCount - 1) / maxRangeStripeCount * maxRangeStripeCount
		return merkle.StripeRange{First: first, Count: stripeCount - first}
	}
	first := unserved.stripes.First
	return merkle.StripeRange{First: first, Count: min(unserved.stripes.Count, stripeCount-first)}
}

func (partition *partition) recordUnservedRead(alias ids.NodeAlias, read Read) {
	if partition.unservedRanges == nil {
		partition.unservedRanges = map[ids.NodeAlias][]unservedRange{}
	}
	queue := partition.unservedRanges[alias]
	otherIndex := slices.IndexFunc(queue, func(queued unservedRange) bool { return queued.kind == kindOther })
	switch {
	case isStandardRange(read.Stripes):
		queue = appendIfAbsent(queue, unservedRange{kind: kindStandard, stripes: read.Stripes})
	case otherIndex < 0:
		queue = append(queue, unservedRange{kind: kindOther, stripes: read.Stripes})
	case read.Stripes.Count >= queue[otherIndex].stripes.Count:
		queue[otherIndex].stripes = read.Stripes
	}
	if read.EndsPiece {
		queue = appendIfAbsent(queue, unservedRange{kind: kindLast})
	}
	partition.unservedRanges[alias] = queue
}

func appendIfAbsent(queue []unservedRange, unserved unservedRange) []unservedRange {
	if slices.Contains(queue, unserved) {
		return queue
	}
	return append(queue, unserved)
}

// findUnservedRange returns the oldest element that a piece of stripeCount stripes can test.
func (recorder *Recorder) findUnservedRange(alias ids.NodeAlias, stripeCount int) (_ unservedRange, found bool) {
	partition := &recorder.partitions[alias%partitionCount]
	partition.mutex.Lock()
	defer partition.mutex.Unlock()
	for _, queued := range partition.unservedRanges[alias] {
		if queued.selectStripes(stripeCount).Count > 0 {
			return queued, true
		}
	}
	return unservedRange{}, false
}

func (recorder *Recorder) deleteUnservedRange(alias ids.NodeAlias, served unservedRange) {
	partition := &recorder.partitions[alias%partitionCount]
	partition.mutex.Lock()
	defer partition.mutex.Unlock()
	partition.unservedRanges[alias] = slices.DeleteFunc(partition.unservedRanges[alias], func(queued unservedRange) bool {
		return queued == served
	})
	if len(partition.unservedRanges[alias]) == 0 {
		delete(partition.unservedRanges, alias)
	}
}

// readChallengedRanges executes challenge. After a served extended challenge, it also reads from the same piece
// one range that the node has left unserved in a real read, and returns that result if it is a failure.
// Load would otherwise exempt every range that the leader does not draw.
func (reporter *Reporter) readChallengedRanges(
	ctx context.Context, challenge *auditpb.PieceChallenge,
) (*auditpb.PieceChallengeResult, error) {
	result, err := reporter.config.ReadPiece(ctx, challenge)
	if err != nil || !challenge.IsExtended || result.VerifiedBytes < result.RequestedBytes {
		return result, err
	}
	alias := ids.NodeAlias(challenge.Alias)
	geometry := merkle.Geometry{PieceLength: int(challenge.PieceSize), ShareSize: int(challenge.ShareSize)}
	unserved, found := reporter.config.Recorder.findUnservedRange(alias, geometry.GetStripeCount())
	if !found {
		return result, nil
	}
	stripes := unserved.selectStripes(geometry.GetStripeCount())
	if stripes != (merkle.StripeRange{First: int(challenge.FirstStripe), Count: int(challenge.StripeCount)}) {
		repeated := proto.CloneOf(challenge)
		repeated.FirstStripe = uint32(stripes.First)
		repeated.StripeCount = uint32(stripes.Count)
		repeatedResult, err := reporter.config.ReadPiece(ctx, repeated)
		if err != nil || repeatedResult.VerifiedBytes < repeatedResult.RequestedBytes {
			return repeatedResult, err
		}
	}
	reporter.config.Recorder.deleteUnservedRange(alias, unserved)
	return result, nil
}
