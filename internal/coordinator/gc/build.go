// Package gc builds and serves the Bloom filters with which storage nodes find the
// pieces that no segment record lists. The control leader schedules cycles; in a
// cycle each shard's leader builds one filter per node from one snapshot.
// journal/garbage-collection.md states the rules.
package gc

import (
	"context"
	"fmt"

	"github.com/nimbara/nimbara/internal/base/processlimit"
	"github.com/nimbara/nimbara/internal/coding/bloom"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/gcpb"
)

// buildPlan holds the parameters of one pass.
type buildPlan struct {
	// aliasLimit is above the alias of every node that the control group knows.
	aliasLimit        int
	seed              uint64
	falsePositiveRate float64
	// memoryBudget bounds the filters of one range, which has at least one filter.
	memoryBudget int64
}

// buildFilters calls emit with the filter of each alias from 0 to plan.aliasLimit-1,
// in order. A filter has every slot that names the alias, lost or not. The emitted
// filters are valid only if the error is nil.
func buildFilters(
	ctx context.Context, snapshot kv.Reader, plan buildPlan, emit func(*bloom.Filter) error,
) (*gcpb.Pass, error) {
	pass := &gcpb.Pass{}
	pieceCounts := make([]int, plan.aliasLimit)
	err := scanSegments(ctx, snapshot, func(segment record.View) error {
		pass.SegmentCount++
		for number := range ids.PieceNumber(ids.TotalPieces) {
			switch slot := segment.GetSlot(number); {
			case int(slot.Alias) < plan.aliasLimit:
				pieceCounts[slot.Alias]++
			case !slot.Lost: // If an override has lost the holder's join, reconciliation marks the slot lost.
				return fmt.Errorf("segment %s names alias %d, expected less than %d",
					segment.GetID(), slot.Alias, plan.aliasLimit)
			}
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("count pieces: %w", err)
	}
	pieceCounts[0] = 0 // Alias 0 counted the empty slots.

	for firstAlias := 0; firstAlias < plan.aliasLimit; pass.RangeCount++ {
		var filters []*bloom.Filter
		var rangeBytes int64
		for _, pieceCount := range pieceCounts[firstAlias:] {
			size := int64(bloom.ComputeSize(pieceCount, plan.falsePositiveRate))
			if len(filters) > 0 && rangeBytes+size > plan.memoryBudget {
				break
			}
			filters = append(filters, bloom.New(plan.seed, pieceCount, plan.falsePositiveRate))
			rangeBytes += size
			pass.PieceCount += uint64(pieceCount)
		}
		if err := fillFilters(ctx, snapshot, plan.seed, ids.NodeAlias(firstAlias), filters); err != nil {
			return nil, fmt.Errorf("fill the filters from alias %d: %w", firstAlias, err)
		}
		for _, filter := range filters {
			if err := emit(filter); err != nil {
				return nil, err
			}
		}
		pass.FilterBytes += uint64(rangeBytes)
		firstAlias += len(filters)
	}
	return pass, nil
}

func scanSegments(ctx context.Context, snapshot kv.Reader, visit func(record.View) error) error {
	yielder := processlimit.NewYielder()
	return metadata.ScanSegments(snapshot, func(segment record.View) error {
		if err := visit(segment); err != nil {
			return err
		}
		return yielder.CountRow(ctx)
	})
}
