package storm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/fleet"
	"github.com/nimbara/nimbara/internal/ids"
	"github.com/nimbara/nimbara/internal/lab/faultynode"
	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/poll"
	"github.com/nimbara/nimbara/internal/record"
	"github.com/nimbara/nimbara/internal/settings"
)

const (
	cheaterDropFraction = 0.5
	// verdictTimeout bounds the wait for the cheaters' suspension.
	verdictTimeout = 5 * time.Minute
)

// plantCheaters restarts each cheater with part of its pieces removed.
func (storm *run) plantCheaters(ctx context.Context) error {
	if len(storm.cheaters) == 0 {
		return nil
	}
	storm.Logf("Dropping half of the pieces of %d nodes", len(storm.cheaters))
	for _, node := range storm.cheaters {
		if err := storm.Kill(node.Name); err != nil {
			return err
		}
		damage := faultynode.Damage{Action: faultynode.Drop, Fraction: cheaterDropFraction, Selection: faultynode.SelectRandom, Seed: storm.options.Seed}
		if _, err := faultynode.ApplyDamage(ctx, node.DataDirectory, damage); err != nil {
			return err
		}
		if err := storm.Start(node.Name); err != nil {
			return err
		}
	}
	return nil
}

// countInjuries derives the expected work from the segment records, for all nodes
// that the run freezes.
func (storm *run) countInjuries(ctx context.Context) error {
	view, _ := storm.Fleet.GetView()
	frozenIDs := newNodeIDSet(slices.Concat(storm.lostNodes, storm.secondLoss))
	var changes []fleet.Node
	for node := range view.Nodes.AllNodes() {
		if frozenIDs[node.ID.String()] {
			changes = append(changes, fleet.Node{Alias: node.Alias, Facts: fleet.Offline})
		}
	}
	facts := record.NewDenseFacts(view.Nodes.WithChanges(view.Nodes.GetEpoch(), changes))
	threshold := settings.RepairThreshold.Get(view.Settings)
	return storm.VisitSegments(ctx, func(segment record.View) {
		if health := segment.CountSlots(facts).Healthy; health < threshold {
			storm.result.InjuredSegments++
			storm.result.MinimumBytes += uint64(ids.RequiredPieces+ids.TotalPieces-health) * uint64(segment.GetPieceSize())
		}
	})
}

// checkNodes waits for the verdicts on the cheaters and for the repair that follows
// them, and counts the other nodes that have a failed audit or a verdict.
func (storm *run) checkNodes(ctx context.Context) error {
	cheaterIDs, result := newNodeIDSet(storm.cheaters), &storm.result
	errCheaterActive := errors.New("a cheater has no verdict")
	verdictContext, cancel := context.WithTimeout(ctx, verdictTimeout)
	defer cancel()
	err := poll.WaitUntil(verdictContext, time.Second, func() error {
		nodes, err := storm.Admin.ListNodes(ctx)
		if err != nil {
			return poll.NewPermanentError(err)
		}
		result.CheatersCaught, result.HonestNodesPenalised = 0, 0
		for _, node := range nodes {
			isCheater, hasVerdict := cheaterIDs[node.NodeID.String()], node.Facts.HasAny(fleet.Suspended|fleet.Disqualified)
			if isCheater && hasVerdict {
				result.CheatersCaught++
			} else if !isCheater && (hasVerdict || node.AuditsFailed > 0) {
				result.HonestNodesPenalised++
			}
		}
		if result.CheatersMissed = len(cheaterIDs) - result.CheatersCaught; result.CheatersMissed > 0 {
			return errCheaterActive
		}
		return nil
	})
	if err != nil && !errors.Is(err, errCheaterActive) {
		return err
	}
	repairContext, cancel := context.WithTimeout(ctx, storm.options.RepairTimeout)
	defer cancel()
	return poll.WaitUntil(repairContext, time.Second, func() error {
		view, _ := storm.Fleet.GetView()
		current, err := storm.observe(repairContext, true)
		if err == nil && (current.belowThreshold > 0 || current.fleetEpoch < view.Nodes.GetEpoch()) {
			err = fmt.Errorf("%d segments are below the threshold at fleet epoch %d", current.belowThreshold, current.fleetEpoch)
		}
		return err
	})
}

// checkData runs while the lost nodes are still frozen.
func (storm *run) checkData(ctx context.Context) error {
	storm.Logf("Verifying every piece on the nodes")
	report, err := storm.VerifyPieces(ctx)
	if err != nil {
		return err
	}
	storm.result.MinVerifiedPieces, storm.result.VerifiedBelowThreshold = report.MinVerifiedPieces, report.BelowThreshold
	storm.Logf("Reading %d objects back", storm.objects.CountKeys())
	check := storm.objects.CheckAll(ctx, workload.ClientStore{Client: storm.Client}, min(storm.getConcurrency(), 64))
	storm.result.LostObjects = max(check.LostCount, report.Unrecoverable)
	storm.result.WrongObjects += check.WrongCount
	if check.FirstError != nil {
		storm.Logf("First failed read: %v", check.FirstError)
	}
	return ctx.Err()
}
