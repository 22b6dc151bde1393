package bandwidth

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/settings"
)

// MaxOrdinaryRepairTime is the time that the injured segments may need at repair.bandwidth_limit without an emergency.
const MaxOrdinaryRepairTime = 24 * time.Hour

// GetLimit returns the limit in bytes per second, or 0 for none. An emergency never lowers it.
func GetLimit(values settings.Values, isEmergency bool) int64 {
	limit := settings.RepairBandwidthLimit.Get(values)
	if isEmergency && limit != 0 {
		return max(limit, settings.RepairEmergencyBandwidthLimit.Get(values))
	}
	return limit
}

// HasEmergencyLimit reports whether an emergency raises the limit.
func HasEmergencyLimit(values settings.Values) bool {
	return GetLimit(values, true) > GetLimit(values, false)
}

// Demand is the repair of injured segments that is possible and not finished.
type Demand struct {
	UrgentSegmentCount int64
	// InjuredBytes estimates the bytes to read plus write.
	InjuredBytes int64
}

// Emergency decides whether repair.emergency_bandwidth_limit applies. The zero value is no emergency.
type Emergency struct {
	HasUrgentSegment bool
	// HasLargeBacklog holds from when the demand exceeds MaxOrdinaryRepairTime until it is 0. If it ended sooner, the
	// last injured segments would still wait for that time.
	HasLargeBacklog bool
}

// ApplyDemand takes the current demand of the whole cluster.
func (emergency *Emergency) ApplyDemand(demand Demand, values settings.Values) {
	if !HasEmergencyLimit(values) || demand.InjuredBytes == 0 {
		*emergency = Emergency{}
		return
	}
	ordinarySeconds := float64(demand.InjuredBytes) / float64(GetLimit(values, false))
	emergency.HasUrgentSegment = demand.UrgentSegmentCount > 0
	emergency.HasLargeBacklog = emergency.HasLargeBacklog || ordinarySeconds > MaxOrdinaryRepairTime.Seconds()
}

// IsActive returns the second argument of GetLimit.
func (emergency *Emergency) IsActive() bool {
	return emergency.HasUrgentSegment || emergency.HasLargeBacklog
}
