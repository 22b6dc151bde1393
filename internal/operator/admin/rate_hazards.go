package admin

import (
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/nimbara/nimbara/internal/model/bandwidth"
	"github.com/nimbara/nimbara/internal/model/settings"
)

const (
	// maxDetectionSlowdown is the factor by which a setting may delay the detection of lost or unserved pieces, relative to
	// its default, without confirmation.
	maxDetectionSlowdown = 2
	// A repair limit needs confirmation below minSafeRepairRate, at which one full segment takes about 20 minutes, or if
	// writing the pieces of one average node takes over maxNodeRepairTime.
	minSafeRepairRate = 100_000
	maxNodeRepairTime = 7 * 24 * time.Hour
)

// addDetectionHazard covers the settings that determine how soon health reflects a node's faults.
func (change *Change) addDetectionHazard(before, after settings.Values) {
	names := slices.Concat(
		listReducedRates(before, after, settings.AuditChallengesPerDay),
		listReducedRates(before, after, settings.ServiceMinimumRate),
		listReducedRates(before, after, settings.CheckerCPUBudget),
	)
	if isLimitLowered(settings.AuditBandwidthLimit.Get(before), settings.AuditBandwidthLimit.Get(after),
		settings.AuditBandwidthLimit.Get(settings.Values{})/maxDetectionSlowdown) {
		names = append(names, settings.AuditBandwidthLimit.GetName())
	}
	for _, delay := range []settings.Setting[time.Duration]{
		settings.AuditTimeout, settings.AuditEscalatedInterval, settings.ContainmentRetryInterval, settings.ContainmentDeadline,
		settings.ServiceInterval, settings.ServiceChallengeInterval, settings.ServiceResponseTimeout,
	} {
		names = append(names, listRaisedSettings(before, after, maxDetectionSlowdown*delay.Get(settings.Values{}), delay)...)
	}
	if len(names) > 0 {
		change.addHazard("with the new value of %s, lost or unserved pieces would count as healthy for much longer", strings.Join(names, ", "))
	}
}

// listReducedRates names rate if it falls below its previous value, and by over maxDetectionSlowdown below its default.
func listReducedRates[T int | int64 | float64](before, after settings.Values, rate settings.Setting[T]) []string {
	if rate.Get(after) < min(rate.Get(before), rate.Get(settings.Values{})/maxDetectionSlowdown) {
		return []string{rate.GetName()}
	}
	return nil
}

// isLimitLowered reports whether after is below both before and safeValue. A limit of 0 is none.
func isLimitLowered(before, after, safeValue int64) bool {
	return after > 0 && after < safeValue && (before == 0 || after < before)
}

func (change *Change) addRepairRateHazard(before, after settings.Values) {
	meanUsedBytes := int64(0)
	if nodeCount := change.fleet.countActiveNodes(); nodeCount > 0 {
		meanUsedBytes = int64(sumCapacity(change.fleet.nodes).UsedBytes / uint64(nodeCount))
	}
	safeRate := max(minSafeRepairRate, meanUsedBytes/int64(maxNodeRepairTime.Seconds()))
	for _, isEmergency := range []bool{false, true} {
		limit := bandwidth.GetLimit(after, isEmergency)
		if isLimitLowered(bandwidth.GetLimit(before, isEmergency), limit, safeRate) {
			change.addHazard("repair would be limited to %s/s, expected at least %s/s for it to keep up with failures",
				humanize.Bytes(uint64(limit)), humanize.Bytes(uint64(safeRate)))
			return
		}
	}
}
