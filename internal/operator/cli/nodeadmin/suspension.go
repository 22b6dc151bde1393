package nodeadmin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
)

// concurrentSuspensionCount bounds the proofs that reinstatements demand at one time.
const concurrentSuspensionCount = 8

func addReasonFlag(command *cobra.Command) *string {
	return command.Flags().String("reason", "operator's command", "text to keep in the node's record")
}

func newSuspendCommand() *cobra.Command {
	command := newChangeCommand("suspend", "Stop the uploads and storage pay of nodes, and repair their pieces",
		"The suspension lasts until \"node reinstate\".")
	return bindSuspension(command, true)
}

func newReinstateCommand() *cobra.Command {
	command := newChangeCommand("reinstate", "End the suspension or the disqualification of nodes",
		"A disqualified or retired node must be online and prove its pieces.")
	return bindSuspension(command, false)
}

func bindSuspension(command *cobra.Command, suspends bool) *cobra.Command {
	reason := addReasonFlag(command)
	bindSelection(command, func(_ context.Context, selected selection) (adminaction.Proposal, error) {
		change := selected.fleet.PlanReinstatement(selected.members)
		if suspends {
			change = selected.fleet.PlanSuspension(selected.members)
		}
		if len(selected.nodeIDs) != 1 {
			applySteps := func(ctx context.Context, reportProgress func()) (adminaction.Output, error) {
				return selected.setSuspensions(ctx, suspends, *reason, reportProgress)
			}
			return adminaction.Proposal{Change: change, ApplySteps: applySteps}, nil
		}
		return adminaction.Proposal{Change: change, Apply: func(ctx context.Context) (adminaction.Output, error) {
			report, err := selected.client.SetNodeSuspension(ctx, selected.members[0].Alias, suspends, *reason)
			writeText := func(output io.Writer) { writeReport(output, report) }
			return adminaction.Output{Document: report, WriteText: writeText}, err
		}}, nil
	})
	return command
}

// setSuspensions continues after a failure, so that one node cannot block the others.
func (selected selection) setSuspensions(
	ctx context.Context, suspends bool, reason string, reportProgress func(),
) (adminaction.Output, error) {
	verb := "Reinstated"
	members := selected.fleet.PlanReinstatement(selected.members).Members
	if suspends {
		verb = "Suspended"
		// This includes nodes that a verdict has suspended, whose disqualification it prevents.
		members = admin.FilterMembers(selected.members, func(member admin.Member) bool {
			return !member.Facts.IsFinal()
		})
	}
	var changedCount atomic.Int64
	var calls errgroup.Group
	calls.SetLimit(concurrentSuspensionCount)
	for _, member := range members {
		calls.Go(func() error {
			if _, err := selected.client.SetNodeSuspension(ctx, member.Alias, suspends, reason); err != nil {
				return fmt.Errorf("node %s: %w", member.NodeID, err)
			}
			changedCount.Add(1)
			reportProgress()
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return adminaction.Output{}, describeFailedSuspensions(int(changedCount.Load()), len(members), err)
	}
	return adminaction.FormatOutput("%s %d nodes.", verb, len(members)), nil
}

// describeFailedSuspensions wraps cause only if no node was changed. After controlerror.ErrFleetChanged the command
// is reviewed again, and a refusal then states that nothing was changed.
func describeFailedSuspensions(changedCount, memberCount int, cause error) error {
	err := fmt.Errorf("at least %d of %d nodes were changed, and the command is safe to repeat: %w",
		changedCount, memberCount, cause)
	if changedCount > 0 {
		return errors.New(err.Error())
	}
	return err
}
