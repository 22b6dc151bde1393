package replication

import (
	"context"

	"github.com/nimbara/nimbara/internal/model/clustertime"
)

// ProposalCheck admits a command to the log, or returns the error of its Propose. The commands that the checks of a
// group admit enter its log in that order. termStart is the group's time when this replica began to lead. It must
// not block.
type ProposalCheck func(termStart clustertime.Time) error

type proposalCheckKey struct{}

// WithProposalCheck returns a context in which Group.Propose calls check.
func WithProposalCheck(ctx context.Context, check ProposalCheck) context.Context {
	return context.WithValue(ctx, proposalCheckKey{}, check)
}

// GetProposalCheck returns the check of ctx, or one that admits every command.
func GetProposalCheck(ctx context.Context) ProposalCheck {
	if check, hasCheck := ctx.Value(proposalCheckKey{}).(ProposalCheck); hasCheck {
		return check
	}
	return func(clustertime.Time) error { return nil }
}
