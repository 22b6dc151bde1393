package testcheck

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
)

const (
	defaultWaitTimeout  = time.Minute
	defaultPollInterval = 10 * time.Millisecond
)

// WaitUntil ends the test unless isSatisfied returns true within defaultWaitTimeout.
func WaitUntil(t testing.TB, description string, isSatisfied func() bool) {
	t.Helper()
	WaitForSuccess(t, defaultWaitTimeout, defaultPollInterval, func(context.Context) error {
		if isSatisfied() {
			return nil
		}
		return fmt.Errorf("wait until %s", description)
	})
}

// WaitForSuccess calls check at each interval until it returns nil, and ends the
// test with its last error after timeout. It also works in a cleanup function.
func WaitForSuccess(t testing.TB, timeout, interval time.Duration, check func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(t.Context()), timeout)
	defer cancel()
	RequireNoError(t, poll.WaitUntil(ctx, interval, func() error { return check(ctx) }))
}
