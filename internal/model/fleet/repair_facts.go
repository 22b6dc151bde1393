package fleet

const (
	// OfflineBeyondRetention holds, with Offline, after repair.slot_retention.
	OfflineBeyondRetention Facts = 1 << 14
	// OfflineBeyondBackgroundGrace holds, with Offline, after repair.background_grace.
	OfflineBeyondBackgroundGrace Facts = 1 << 15
	// OfflineBeyondEveryGrace is the facts of a long outage. A node's return clears them.
	OfflineBeyondEveryGrace = Offline | OfflineBeyondGrace | OfflineBeyondBackgroundGrace | OfflineBeyondRetention
)

// IsRetrievable reports whether a read of the node's pieces is expected to succeed: the
// node is healthy, or unhealthy only because it is exiting.
func (facts Facts) IsRetrievable() bool { return (facts &^ Exiting).IsHealthy() }

// IsOnlyOffline reports whether the node is offline, and is healthy if it returns.
func (facts Facts) IsOnlyOffline() bool {
	return facts.HasAny(Offline) && (facts &^ Offline).IsHealthy()
}

// IsWithinBackgroundGrace reports whether the node is unhealthy only because of an outage
// shorter than repair.background_grace or repair.offline_grace.
func (facts Facts) IsWithinBackgroundGrace() bool {
	return facts.IsWithinGrace() || (facts.IsOnlyOffline() && !facts.HasAny(OfflineBeyondBackgroundGrace))
}
