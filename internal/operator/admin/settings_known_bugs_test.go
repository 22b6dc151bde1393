package admin

import (
	"errors"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/settings"
)

func TestRatesThatAlmostStopAuditsOrRepairNeedConfirmation(t *testing.T) {
	snapshot := &Fleet{Members: make([]Member, 140), view: fleettest.NewEvenView(7, 20)}
	for _, assignment := range []string{"audit.challenges_per_day=1", "repair.bandwidth_limit=50"} {
		overrides, err := settings.ParseAssignments([]string{assignment})
		testcheck.RequireNoError(t, err)
		change, err := snapshot.planSettings(overrides, nil)
		testcheck.RequireNoError(t, err)
		bug := testcheck.KnownBug{Name: "operations-9", ExpectedError: errors.New(assignment + " needs no confirmation")}
		testcheck.ExpectFailure(t, bug, func() error {
			isHarmless, err := change.IsHarmless()
			if err == nil && isHarmless {
				return bug.ExpectedError
			}
			return err
		})
	}
}
