package adminaction

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/cli"
)

// confirmedReviewTimeout bounds the review of a change that has --yes, whose result only informs.
const confirmedReviewTimeout = 3 * time.Second

// maxReviewCount bounds the reviews of one change. Each repetition means that a concurrent command has succeeded.
const maxReviewCount = 100

// Proposal is a change that has been planned but not made.
type Proposal struct {
	Change *admin.Change
	// Apply makes the change.
	Apply func(context.Context) (Output, error)
	// ApplySteps replaces Apply for a change with many calls. Each call of reportProgress restarts --timeout.
	ApplySteps func(ctx context.Context, reportProgress func()) (Output, error)
}

// Output is the result of a command: Document with --json, and otherwise what WriteText writes.
type Output struct {
	Document  any
	WriteText func(io.Writer)
}

// MarshalJSON implements json.Marshaler.
func (output Output) MarshalJSON() ([]byte, error) { return json.Marshal(output.Document) }

// FormatOutput returns the Output of a command whose result is a sentence.
func FormatOutput(format string, arguments ...any) Output {
	result := confirmation{Result: fmt.Sprintf(format, arguments...)}
	return Output{Document: result, WriteText: func(output io.Writer) { cli.WriteRow(output, result.Result) }}
}

// NewUnconfirmedError returns the error of a command that has hazards and lacks --yes.
func NewUnconfirmedError(hazards ...string) error {
	return fmt.Errorf("nothing was changed: %s; repeat with --yes to confirm", strings.Join(hazards, "; "))
}

// BindChange is Bind for a command that can harm nodes or segments. It adds --yes and --dry-run.
// Unless the change is harmless it prints the impact on standard error, and with a hazard it
// needs --yes. --timeout applies to plan and to Proposal.Apply, but not to the scan between them.
func BindChange(
	command *cobra.Command, plan func(context.Context, Invocation, *admin.Fleet) (Proposal, error),
) *cobra.Command {
	timeout := addTimeoutFlag(command)
	isConfirmed := command.Flags().Bool("yes", false, "make the change even if it is irreversible or endangers data")
	isDryRun := command.Flags().Bool("dry-run", false, "print the effect on nodes and segments, and change nothing")
	planChange := func(ctx context.Context, run Invocation) (Proposal, error) {
		ctx, cancel := context.WithTimeout(ctx, *timeout)
		defer cancel()
		current, err := run.Client.GetFleet(ctx)
		if err != nil {
			return Proposal{}, err
		}
		return plan(ctx, run, current)
	}
	attemptChange := func(ctx context.Context, run Invocation) (Output, error) {
		proposal, err := planChange(ctx, run)
		if err != nil {
			return Output{}, err
		}
		if *isDryRun {
			return previewChange(ctx, run.Client, proposal.Change)
		}
		if err := reviewChange(ctx, run.Client, proposal.Change, *isConfirmed, command.ErrOrStderr()); err != nil {
			return Output{}, err
		}
		if isHarmless, _ := proposal.Change.IsHarmless(); !isHarmless && !*isConfirmed {
			ctx = proposal.Change.WithPrecondition(ctx)
		}
		limitedContext, cancel := context.WithTimeout(ctx, *timeout)
		defer cancel()
		if err := run.Client.CheckKeepsFleetBaseline(limitedContext, proposal.Change); err != nil {
			return Output{}, err
		}
		if proposal.ApplySteps != nil {
			return applyWithIdleTimeout(ctx, proposal, *timeout)
		}
		return proposal.Apply(limitedContext)
	}
	return BindWithoutTimeout(command, func(ctx context.Context, run Invocation) (Output, error) {
		for attemptCount := 1; ; attemptCount++ {
			output, err := attemptChange(ctx, run)
			if !errors.Is(err, controlerror.ErrFleetChanged) || attemptCount == maxReviewCount {
				return output, err
			}
			cli.WriteRow(command.ErrOrStderr(), fmt.Sprintf("Checking the effect again: %v", err))
		}
	}, func(writer io.Writer, output Output) { output.WriteText(writer) })
}

func previewChange(ctx context.Context, client *admin.Client, change *admin.Change) (Output, error) {
	impact, err := client.AssessChange(ctx, change)
	return Output{Document: impact, WriteText: func(output io.Writer) {
		cli.WriteRow(output, strings.Join(FormatImpact(change.Action, impact), "\n"))
		if len(impact.Hazards) > 0 {
			cli.WriteRow(output, "Needs --yes:", strings.Join(impact.Hazards, "; "))
		}
	}}, err
}

// reviewChange returns nil if change may be made.
func reviewChange(
	ctx context.Context, client *admin.Client, change *admin.Change, isConfirmed bool, log io.Writer,
) error {
	if isConfirmed {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, confirmedReviewTimeout)
		defer cancel()
	}
	isHarmless, err := change.IsHarmless()
	if isHarmless {
		return nil
	}
	impact := change.GetNodeImpact()
	if err == nil {
		impact, err = client.AssessChange(ctx, change)
	}
	if err != nil {
		impact.Hazards = append(impact.Hazards, fmt.Sprintf("the effect on segments is unknown (%v)", err))
	}
	table := cli.NewTable(log)
	cli.WriteRow(table, strings.Join(FormatImpact(change.Action, impact), "\n"))
	_ = table.Flush() // A closed standard error does not decide about the change.
	if len(impact.Hazards) > 0 && !isConfirmed {
		return NewUnconfirmedError(impact.Hazards...)
	}
	return nil
}

// applyWithIdleTimeout cancels proposal.ApplySteps once it has reported no progress for timeout.
func applyWithIdleTimeout(ctx context.Context, proposal Proposal, timeout time.Duration) (Output, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	errIdle := fmt.Errorf("no call has succeeded for %s", timeout)
	timer := time.AfterFunc(timeout, func() { cancel(errIdle) })
	defer timer.Stop()
	output, err := proposal.ApplySteps(ctx, func() { timer.Reset(timeout) })
	if err != nil && errors.Is(context.Cause(ctx), errIdle) {
		err = fmt.Errorf("%w: %w", errIdle, err)
	}
	return output, err
}
