package storage

import (
	"context"
	"errors"
	"fmt"
)

// ErrFailed reports a failed read or write of a database, or corrupt data in it. Pebble retries a
// failed flush without limit and blocks writers meanwhile, so calls in progress may never return.
// The process must exit without waiting for them and without closing the database.
var ErrFailed = errors.New("the coordinator's storage has failed")

// failureSignal records the first failure of one database. It is safe for concurrent use.
type failureSignal struct {
	directory string
	// ctx is canceled at the first failure, with a cause that wraps ErrFailed.
	ctx    context.Context
	cancel context.CancelCauseFunc
}

func newFailureSignal(directory string) *failureSignal {
	ctx, cancel := context.WithCancelCause(context.Background())
	return &failureSignal{directory: directory, ctx: ctx, cancel: cancel}
}

// reportFailure records cause, unless it is nil or an earlier failure was recorded.
func (s *failureSignal) reportFailure(cause error) {
	if cause != nil {
		s.cancel(fmt.Errorf("%w in %s: %w", ErrFailed, s.directory, cause))
	}
}

// WatchFailure returns a channel that is closed at the first failure.
func (s *failureSignal) WatchFailure() <-chan struct{} { return s.ctx.Done() }

// GetFailure returns the first failure, which wraps ErrFailed, or nil.
func (s *failureSignal) GetFailure() error { return context.Cause(s.ctx) }

// runUntilFailure returns the result of task, or the first failure without waiting for task.
func (s *failureSignal) runUntilFailure(task func() error) error {
	result := make(chan error, 1)
	go func() { result <- s.runAndRecover(task) }()
	select {
	case err := <-result:
		return err
	case <-s.WatchFailure():
		return s.GetFailure()
	}
}

// runAndRecover returns the result of task. Pebble reports some failed writes with a panic.
func (s *failureSignal) runAndRecover(task func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			s.reportFailure(fmt.Errorf("%v", cause))
			err = s.GetFailure()
		}
	}()
	return task()
}
