// Package poll holds the timed loops that end with a context: sleeping, periodic
// tasks, and waiting for a condition that offers no notification.
package poll

import (
	"context"
	"errors"
	"fmt"
	"time"
)

type permanentError struct{ error }

// NewPermanentError marks err as a result that makes WaitUntil stop.
func NewPermanentError(err error) error { return permanentError{err} }

// WaitUntil calls check every interval until it returns nil or a permanent error.
// When ctx ends it returns the last error of check, which says what is missing.
func WaitUntil(ctx context.Context, interval time.Duration, check func() error) error {
	var lastError error
	for {
		err := check()
		if err == nil {
			return nil
		}
		if permanent, found := errors.AsType[permanentError](err); found {
			return permanent.error
		}
		// A check that the deadline interrupted says less than the one before it.
		if lastError == nil || ctx.Err() == nil {
			lastError = err
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ctx.Err(), lastError)
		}
	}
}
