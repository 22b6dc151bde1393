package placement

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/settings"
)

// RebalancePeriod is the time that background work gets to meet lower caps, before they define health.
const RebalancePeriod = 7 * 24 * time.Hour

// RetainCaps returns the next value of settings.PlacementRetainedCaps, for the values from which goals were derived.
// A cap that only the operator has raised is not retained, so a change of its setting takes effect at once.
func (goals Goals) RetainCaps(values settings.Values, now time.Time) settings.RetainedCaps {
	var required settings.RetainedCaps
	if goals.Caps.Region > settings.PlacementRegionCap.Get(values) {
		required.Region = goals.Caps.Region
	}
	if goals.Caps.Owner > settings.PlacementOwnerCap.Get(values) {
		required.Owner = goals.Caps.Owner
	}
	stored := settings.PlacementRetainedCaps.Get(values)
	hasEnded := !stored.EndsAt.IsZero() && !now.Before(stored.EndsAt)
	if goals.HealthCaps == goals.Caps || hasEnded {
		return required
	}
	retained := settings.RetainedCaps{
		Region: max(stored.Region, required.Region), Owner: max(stored.Owner, required.Owner), EndsAt: stored.EndsAt,
	}
	if retained.EndsAt.IsZero() {
		retained.EndsAt = now.Add(RebalancePeriod).UTC()
	}
	return retained
}
