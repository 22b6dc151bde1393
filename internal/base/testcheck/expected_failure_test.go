package testcheck

import (
	"errors"
	"fmt"
	"testing"
)

// failureRecorder records a failure instead of reporting it.
type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (recorder *failureRecorder) Errorf(string, ...any) { recorder.hasFailed = true }

func TestExpectFailureAcceptsOnlyTheExpectedError(t *testing.T) {
	errExpected := errors.New("expected error")
	errUnrelated := errors.New("unrelated")
	for name, test := range map[string]struct {
		result         error
		isIntermittent bool
		expectsFailure bool
	}{
		"expected error":                {result: fmt.Errorf("read: %w", errExpected)},
		"another error":                 {result: errUnrelated, expectsFailure: true},
		"fixed":                         {expectsFailure: true},
		"intermittent without an error": {isIntermittent: true},
		"intermittent, another error":   {result: errUnrelated, isIntermittent: true, expectsFailure: true},
	} {
		recorder := &failureRecorder{TB: t}
		bug := KnownBug{Name: "example", ExpectedError: errExpected, IsIntermittent: test.isIntermittent}
		ExpectFailure(recorder, bug, func() error { return test.result })
		if recorder.hasFailed != test.expectsFailure {
			t.Errorf("%s: failure is %t, expected %t", name, recorder.hasFailed, test.expectsFailure)
		}
	}
}
