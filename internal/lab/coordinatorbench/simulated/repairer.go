package simulated

import (
	"context"
	"math"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/rpc/fleetwatch"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/internal/rpc/workwire"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	// repairBatchSize and maxPendingRepairBatches are about those of the commits of a fleet of workers.
	repairBatchSize         = 20
	maxPendingRepairBatches = 512
)

// Repairer leases queued segments, and commits receipts that it signs itself. It plans with
// the fleet as of its creation.
type Repairer struct {
	coordinators *router.Router
	keys         *order.Keyring
	assessor     *ranking.Assessor
	selector     *placement.Selector
}

// NewRepairer returns a repairer. coordinators needs the worker role.
func NewRepairer(coordinators *router.Router, fleet *fleetwatch.Watcher) *Repairer {
	view, _ := fleet.GetView()
	return &Repairer{
		coordinators: coordinators,
		keys:         fleet.GetKeyring(),
		assessor:     ranking.NewAssessor(view),
		selector:     placement.NewSelector(view),
	}
}

// Run takes up to segmentsPerSecond from the shards in turn, until ctx ends. It returns the
// error of the first batch that failed, whose segments the coordinator leases again.
func (repairer *Repairer) Run(ctx context.Context, shardCount int, segmentsPerSecond float64) error {
	var batches errgroup.Group
	batches.SetLimit(maxPendingRepairBatches)
	batchCount := 0
	for range measure.GenerateArrivals(ctx.Done(), segmentsPerSecond/repairBatchSize) {
		shard := ids.ShardID(batchCount % shardCount)
		batchCount++
		batches.TryGo(func() error {
			if err := repairer.repairBatch(ctx, shard); ctx.Err() == nil {
				return err
			}
			return nil
		})
	}
	return batches.Wait()
}

func (repairer *Repairer) repairBatch(ctx context.Context, shard ids.ShardID) error {
	lease, err := router.CallMethod(ctx, repairer.coordinators, shard.Group(),
		repairpb.NewWorkServiceClient, repairpb.WorkServiceClient.LeaseSegments,
		&repairpb.LeaseSegmentsRequest{
			Shard:       uint32(shard),
			MaxRank:     uint32(ranking.RankSalvage - 1),
			MaxSegments: repairBatchSize,
			MaxBytes:    math.MaxInt64,
		})
	if err != nil || len(lease.Records) == 0 {
		return err
	}
	commit := &repairpb.CommitResultsRequest{
		Shard:          uint32(shard),
		Lease:          &repairpb.Traffic{LeaseId: lease.LeaseId},
		CommitDeadline: lease.CommitDeadline,
		FleetEpoch:     lease.FleetEpoch,
		IsRepair:       true,
	}
	for index, encoded := range lease.Records {
		id := ids.SegmentID(lease.SegmentIds[index*len(ids.SegmentID{}):])
		stored, err := record.NewView(id, encoded)
		if err != nil {
			return err
		}
		replacements := repairer.encodeReplacements(stored, clustertime.Time(lease.CommitDeadline))
		commit.Results = append(commit.Results, &repairpb.SegmentResult{SegmentId: id[:], Replacements: replacements})
	}
	_, err = router.CallMethod(ctx, repairer.coordinators, shard.Group(),
		repairpb.NewWorkServiceClient, repairpb.WorkServiceClient.CommitResults, commit)
	return err
}

func (repairer *Repairer) encodeReplacements(stored record.View, deadline clustertime.Time) (encoded []byte) {
	slots := &stored.ToSegment().Slots
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	plan := repairer.assessor.PlanSlots(slots, stored.GetFlags())
	for index, target := range plan.SelectTargets(slots, repairer.selector, random) {
		if target == nil {
			continue
		}
		number := plan.Slots[index]
		receipt := order.Receipt{
			Node:           target.ID,
			Piece:          ids.PieceID{Segment: stored.GetID(), Number: number},
			Root:           stored.GetRoot(),
			Length:         stored.GetPieceSize(),
			ShareSize:      stored.GetShareSize(),
			CommitDeadline: deadline,
			KeyVersion:     target.KeyVersion,
		}
		key := repairer.keys.GetKey(target.ID, target.KeyVersion)
		key.SignReceipt(&receipt)
		slot := stored.GetSlot(number)
		encoded = workwire.AppendReplacement(encoded, workwire.Replacement{
			Slot:       workwire.Slot{Number: number, Alias: slot.Alias, Generation: slot.Generation},
			Target:     target.Alias,
			KeyVersion: target.KeyVersion,
			MAC:        receipt.MAC,
		})
	}
	return encoded
}
