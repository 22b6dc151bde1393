package storm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/faultynode"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/operator/verify"
)

const (
	cheaterDropFraction = 0.5
	// DefaultVerdictTimeout bounds the wait for the cheaters' suspension.
	DefaultVerdictTimeout = 5 * time.Minute
)

// startCheaters restarts each cheater with part of its pieces removed.
func (storm *run) startCheaters(ctx context.Context) error {
	if len(storm.cheaters) == 0 {
		return nil
	}
	dropFraction := cheaterDropFraction
	if storm.options.WipesCheaters {
		dropFraction = 1
	}
	storm.Logf("Dropping %.0f%% of the pieces of %d nodes", 100*dropFraction, len(storm.cheaters))
	for _, node := range storm.cheaters {
		if err := storm.Kill(node.Name); err != nil {
			return err
		}
		damage := faultynode.Damage{
			Action:    faultynode.Drop,
			Fraction:  dropFraction,
			Selection: faultynode.SelectRandom,
			Seed:      storm.options.Seed,
		}
		if _, err := faultynode.ApplyDamage(ctx, node.DataDirectory, damage); err != nil {
			return err
		}
		if err := storm.Start(node.Name); err != nil {
			return err
		}
	}
	return nil
}

// CheckNodes waits for the verdicts on the cheaters and for the repair that follows
// them, and counts the other nodes that have a failed audit or a verdict.
func (result *NodeFigures) CheckNodes(
	ctx context.Context, session *testbed.Session, cheaterIDs NodeIDSet, verdictTimeout, repairTimeout time.Duration,
) error {
	errCheaterActive := errors.New("a cheater has no verdict")
	verdictContext, cancel := context.WithTimeout(ctx, verdictTimeout)
	defer cancel()
	err := poll.WaitUntil(verdictContext, time.Second, func() error {
		nodes, err := session.Admin.ListNodes(ctx)
		if err != nil {
			return poll.NewPermanentError(err)
		}
		result.CheatersCaught = 0
		result.HonestNodesPenalised = 0
		for _, node := range nodes {
			isCheater := cheaterIDs[node.NodeID.String()]
			hasVerdict := node.Facts.HasAny(fleet.Suspended | fleet.Disqualified)
			if isCheater && hasVerdict {
				result.CheatersCaught++
			} else if !isCheater && (hasVerdict || node.AuditsFailed > 0) {
				result.HonestNodesPenalised++
			}
		}
		result.CheatersMissed = len(cheaterIDs) - result.CheatersCaught
		if result.CheatersMissed > 0 {
			return errCheaterActive
		}
		return nil
	})
	if err != nil && !errors.Is(err, errCheaterActive) {
		return err
	}
	repairContext, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	return poll.WaitUntil(repairContext, time.Second, func() error {
		view, _ := session.Fleet.GetView()
		current, err := observe(repairContext, session, true)
		if err == nil &&
			(current.belowThreshold > current.unrecoverable || current.fleetEpoch < view.Nodes.GetEpoch()) {
			err = fmt.Errorf("%d segments are below the threshold at fleet epoch %d",
				current.belowThreshold, current.fleetEpoch)
		}
		return err
	})
}

func (storm *run) checkNodes(ctx context.Context) error {
	return storm.result.CheckNodes(
		ctx, storm.Session, newNodeIDSet(storm.cheaters), DefaultVerdictTimeout, storm.options.RepairTimeout,
	)
}

// checkData runs while the lost nodes are still frozen.
func (storm *run) checkData(ctx context.Context) error {
	defer storm.BypassLinks()()
	storm.Logf("Verifying every piece on the nodes")
	report, err := storm.VerifyPieces(ctx, verify.Scope{})
	if err != nil {
		return err
	}
	storm.result.MinVerifiedPieces = report.MinVerifiedPieces
	storm.result.VerifiedBelowThreshold = max(0, report.BelowThreshold-storm.result.UnrecoverableSegments)
	lostCount := 0
	for _, objects := range slices.Compact([]*workload.Objects{storm.objects, storm.trafficObjects}) {
		storm.Logf("Reading %d objects back", objects.CountKeys())
		check := objects.CheckAll(ctx, workload.ClientStore{Client: storm.Client}, min(storm.getConcurrency(), 64))
		lostCount += check.LostCount
		storm.result.WrongObjects += check.WrongCount
		if check.FirstError != nil {
			storm.Logf("First failed read: %v", check.FirstError)
		}
	}
	storm.result.LostObjects = max(0, max(lostCount, report.Unrecoverable)-storm.result.UnrecoverableSegments)
	return ctx.Err()
}
