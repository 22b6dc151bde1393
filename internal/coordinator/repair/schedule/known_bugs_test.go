package schedule

import (
	"errors"
	"fmt"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// The loss of a zone lengthens every quorum, and so every request.
func TestHigherLatencyOfAllRequestsDoesNotSlowDownRepair(t *testing.T) {
	bug := testcheck.KnownBug{Name: "K52", ExpectedError: errors.New("repair yields to latency that it has not caused")}
	usual := runMeteredRepair(t, slowCustomer{requestsPerSecond: 10}).firstMinuteUtilization
	actual := runMeteredRepair(t, slowCustomer{requestsPerSecond: 10, slowFraction: 1}).firstMinuteUtilization
	testcheck.ExpectFailure(t, bug, func() error {
		if actual < 0.9*usual {
			return fmt.Errorf("the utilization is %.2f, expected about %.2f: %w", actual, usual, bug.ExpectedError)
		}
		return nil
	})
}
