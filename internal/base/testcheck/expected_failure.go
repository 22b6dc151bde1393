package testcheck

import (
	"errors"
	"testing"
)

// KnownBug identifies an open bug that README.md or docs/known-issues.md lists.
type KnownBug struct {
	// Name is the start of the name of the bug's file in journal/bugs.
	Name string
	// ExpectedError is the error that a scenario wraps when it observes this bug and no other failure.
	ExpectedError error
	// IsIntermittent permits a run in which the bug does not occur.
	IsIntermittent bool
}

// ExpectFailure runs a scenario that returns nil if the system is correct. The test passes if the
// result matches bug.ExpectedError. It fails for any other error, and if a deterministic bug does not occur.
func ExpectFailure(t testing.TB, bug KnownBug, runScenario func() error) {
	t.Helper()
	err := runScenario()
	switch {
	case err == nil && bug.IsIntermittent:
		t.Logf("intermittent bug %s did not occur", bug.Name)
	case err == nil:
		t.Errorf("bug %s did not occur: make this test a regression test and remove the known issue", bug.Name)
	case errors.Is(err, bug.ExpectedError):
		t.Logf("expected failure, bug %s: %v", bug.Name, err)
	default:
		t.Errorf("the scenario of bug %s returned %q, expected %q", bug.Name, err, bug.ExpectedError)
	}
}
