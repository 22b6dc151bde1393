package fleetbench

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/lab/storm"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/operator/verify"
)

type verifyResult struct {
	storm.NodeFigures
	verify.Report
}

func newVerifyCommand() *cobra.Command {
	var cheaters []string
	var scope verify.Scope
	var verdictTimeout time.Duration
	command := &cobra.Command{
		Use:   "verify",
		Short: "Wait for verdicts and repair, then check the nodes' audit records and every listed piece",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if isInRange := scope.SampleFraction > 0 && scope.SampleFraction <= 1; !isInRange {
				return fmt.Errorf("--sample is %v, expected above 0 and at most 1", scope.SampleFraction)
			}
			cheaterIDs := storm.NodeIDSet{}
			for _, id := range cheaters {
				cheaterIDs[id] = true
			}
			return runSession(command, func(session *testbed.Session) (err error) {
				var result verifyResult
				if err := result.CheckNodes(command.Context(), session, cheaterIDs, verdictTimeout, defaultRepairTimeout); err != nil {
					return err
				}
				session.Logf("%d cheaters caught, %d honest nodes penalised; verifying pieces", result.CheatersCaught, result.HonestNodesPenalised)
				if result.Report, err = session.VerifyPieces(command.Context(), scope); err != nil {
					return err
				}
				return errors.Join(testbed.PrintResult(command, result), result.check(cheaterIDs))
			})
		},
	}
	command.Flags().StringSliceVar(&cheaters, "cheaters", nil, "IDs of the nodes whose pieces you damaged")
	command.Flags().DurationVar(&verdictTimeout, "verdict-timeout", storm.DefaultVerdictTimeout, "time after which a cheater without a verdict is missed")
	command.Flags().Float64Var(&scope.SampleFraction, "sample", 1, "verify this random fraction of the segments")
	return command
}

func (result verifyResult) check(cheaterIDs storm.NodeIDSet) error {
	if result.Unrecoverable+result.BelowThreshold+result.HonestNodesPenalised+result.CheatersMissed > 0 {
		return fmt.Errorf("%d segments unrecoverable, %d below the threshold, %d honest nodes penalised and %d cheaters missed, expected 0 of each",
			result.Unrecoverable, result.BelowThreshold, result.HonestNodesPenalised, result.CheatersMissed)
	}
	for _, node := range result.Nodes {
		if node.CountInvalid() > 0 && !cheaterIDs[node.ID.String()] {
			return fmt.Errorf("node %s has %d missing and %d corrupt pieces, expected 0 since it is not in --cheaters", node.ID, node.MissingPieces, node.CorruptPieces)
		}
	}
	return nil
}
