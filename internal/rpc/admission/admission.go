// Package admission lets an account's rate limit refuse an operation only at its first call.
// The later calls wait for the limit, and precede the calls of new operations.
package admission

import (
	"context"
	"sync/atomic"
)

// The gRPC metadata keys with which a client describes a call.
const (
	// ContinuationHeader is present on a later call of an operation, and has its Phase.
	ContinuationHeader = "nimbara-continuation"
	// ShardCountHeader is the number of shards to which the operation sends this kind of call.
	ShardCountHeader = "nimbara-shard-count"
)

// Phase orders the calls that wait for the limit.
type Phase string

const (
	// PhaseDefault is that of every call except a commit.
	PhaseDefault Phase = "default"
	// PhaseCommit has priority, because a commit that waits past its apply deadline must begin again.
	PhaseCommit Phase = "commit"
)

type commitKey struct{}

// WithCommitPhase returns a context whose calls have PhaseCommit.
func WithCommitPhase(ctx context.Context) context.Context {
	return context.WithValue(ctx, commitKey{}, true)
}

// GetPhase returns the phase of the calls of ctx.
func GetPhase(ctx context.Context) Phase {
	if ctx.Value(commitKey{}) != nil {
		return PhaseCommit
	}
	return PhaseDefault
}

type operationKey struct{}

type operation struct{ isAdmitted, wasRefused atomic.Bool }

// WithOperation returns a context whose calls form one operation, unless those of ctx already do.
func WithOperation(ctx context.Context) context.Context {
	if ctx.Value(operationKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, operationKey{}, new(operation))
}

// WithAdmittedOperation is WithOperation for calls that all wait for the limit.
func WithAdmittedOperation(ctx context.Context) context.Context {
	ctx = WithOperation(ctx)
	MarkAdmitted(ctx)
	return ctx
}

// MarkAdmitted records that a call of the operation of ctx, if it has one, has passed the limit.
func MarkAdmitted(ctx context.Context) {
	if state, found := ctx.Value(operationKey{}).(*operation); found {
		state.isAdmitted.Store(true)
	}
}

// IsAdmitted reports whether MarkAdmitted has been called for the operation of ctx.
func IsAdmitted(ctx context.Context) bool {
	state, found := ctx.Value(operationKey{}).(*operation)
	return found && state.isAdmitted.Load()
}

// MarkRefused records that the limit has refused a call of the operation of ctx, if it has one.
func MarkRefused(ctx context.Context) {
	if state, found := ctx.Value(operationKey{}).(*operation); found {
		state.wasRefused.Store(true)
	}
}

// WasRefused reports whether MarkRefused has been called for the operation of ctx.
func WasRefused(ctx context.Context) bool {
	state, found := ctx.Value(operationKey{}).(*operation)
	return found && state.wasRefused.Load()
}

type retryKey struct{}

// WithRetries returns a context whose operations repeat a refused first call. Unlike the calls of an admitted
// operation, that call does not precede the account's other new operations.
func WithRetries(ctx context.Context) context.Context {
	return context.WithValue(ctx, retryKey{}, true)
}

// HasRetries reports whether ctx derives from WithRetries.
func HasRetries(ctx context.Context) bool { return ctx.Value(retryKey{}) != nil }
