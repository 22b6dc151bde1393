package placement

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// RebalancePeriod is the time that background work gets to meet lower caps, before they define health.
const RebalancePeriod = 7 * 24 * time.Hour

// FindMemberCaps returns the caps of view without its outages. Only those are retained, so a segment that was written
// during an outage has its true health as soon as that ends. It visits every node.
func FindMemberCaps(view fleet.View) Caps {
	return NewDomains(view).deriveLimits(classMember, view.Settings).caps
}

// RetainCaps returns the next value of settings.PlacementRetainedCaps, for the FindMemberCaps of a view with values.
// A cap that only the operator has raised is not retained, so a change of its setting takes effect at once.
func RetainCaps(caps Caps, values settings.Values, now time.Time) settings.RetainedCaps {
	var required settings.RetainedCaps
	if caps.Region > settings.PlacementRegionCap.Get(values) {
		required.Region = caps.Region
	}
	if caps.Owner > settings.PlacementOwnerCap.Get(values) {
		required.Owner = caps.Owner
	}
	stored := settings.PlacementRetainedCaps.Get(values)
	hasEnded := !stored.EndsAt.IsZero() && !now.Before(stored.EndsAt)
	if (stored.Region <= caps.Region && stored.Owner <= caps.Owner) || hasEnded {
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
