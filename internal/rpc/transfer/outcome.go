package transfer

import (
	"context"
	"errors"

	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// Outcome is how the transfer of one piece, or of one range of it, ended.
type Outcome uint8

const (
	// OutcomeOK means a range that matches the segment root, or a receipt for the piece.
	OutcomeOK Outcome = iota + 1
	// OutcomeMissing means that the node states that it does not hold the piece.
	OutcomeMissing
	// OutcomeCorrupt means an invalid proof or receipt, or that the node states that its copy is damaged.
	OutcomeCorrupt
	// OutcomeBusy means that the node declined the call because of its load.
	OutcomeBusy
	// OutcomeRejected means any other error status.
	OutcomeRejected
	// OutcomeUnanswered means a timeout, a failed connection or a malformed answer.
	OutcomeUnanswered
	// OutcomeLocal means that this process could not send the call. It says nothing about the node.
	OutcomeLocal
	// OutcomeCanceled means that the transfer was no longer needed.
	OutcomeCanceled
)

// classifyError returns the outcome of every piece of a call that failed with err.
func classifyError(err error) Outcome {
	switch {
	case errors.Is(err, context.Canceled):
		return OutcomeCanceled
	case errors.Is(err, piecerpc.ErrLocal):
		return OutcomeLocal
	case errors.Is(err, piecerpc.ErrBusy):
		return OutcomeBusy
	default:
		return OutcomeUnanswered
	}
}

// classifyStatus returns OutcomeOK for a result that has yet to be verified.
func classifyStatus(status piecerpc.Status) Outcome {
	switch status {
	case piecerpc.StatusOK:
		return OutcomeOK
	case piecerpc.StatusNotFound:
		return OutcomeMissing
	case piecerpc.StatusCorrupt, piecerpc.StatusInvalidRange:
		// Every requested range is valid in the geometry that the root commits to.
		return OutcomeCorrupt
	default:
		return OutcomeRejected
	}
}
