package fleet

// Facts is a set of independent statements about a node. Each predicate takes
// the most restrictive value among the facts that hold. The bit values are part
// of the stored format.
type Facts uint32

const (
	// Contained holds while the node has a pending challenge that counts against it.
	Contained Facts = 1 << iota
	// ContainmentOverdue holds once a pending challenge is older than containment.overdue.
	ContainmentOverdue
	// Offline holds after node.offline_timeout without a heartbeat.
	Offline
	// OfflineBeyondGrace holds, with Offline, after repair.offline_grace.
	OfflineBeyondGrace
	// Exiting holds from the node's exit request on. It is irrevocable.
	Exiting
	// Suspended holds after an audit verdict or an operator's command.
	Suspended
	// Disqualified is final, unless an operator overturns it.
	Disqualified
	// Exited is final.
	Exited
	// Full holds while the node reports too little space for new pieces.
	Full
	// Unvetted holds until the node has passed vetting.
	Unvetted
	// Unserving holds while the node leaves too many reads unserved. It exists from
	// feature.Version2 on.
	Unserving
	// Outdated holds while the node's version is below node.minimum_version.
	Outdated
	// Unreachable holds while the node's last heartbeat named an address at which it does not
	// answer. It only explains Offline, which follows.
	Unreachable
	// PayProtected holds, with Unserving, if most nodes failed together or the node is overloaded. The cause may then be the
	// cluster's, so the node stays paid, and recovers with its first served piece.
	PayProtected
	// OfflineBeyondRetention holds, with Offline, after repair.slot_retention.
	OfflineBeyondRetention
	// OfflineBeyondBackgroundGrace holds, with Offline, after repair.background_grace.
	OfflineBeyondBackgroundGrace
	// AwaitsSample holds, with Exiting, while no undisclosed sample is stored. The exit moves no piece meanwhile,
	// but repair does not wait. It exists from feature.Version4 on.
	AwaitsSample
)

// ShardFacts are the facts that a shard stores.
const ShardFacts = AwaitsSample - 1

const (
	// OfflineBeyondEveryGrace is the facts of a long outage. A node's return clears them.
	OfflineBeyondEveryGrace = Offline | OfflineBeyondGrace | OfflineBeyondBackgroundGrace | OfflineBeyondRetention

	finalFacts     = Disqualified | Exited
	unhealthyFacts = ContainmentOverdue | Unserving | Offline | Exiting | Suspended | finalFacts
)

// HasAny reports whether at least one fact of set holds.
func (facts Facts) HasAny(set Facts) bool { return facts&set != 0 }

// IsFinal reports whether the node has left the network permanently.
func (facts Facts) IsFinal() bool { return facts.HasAny(finalFacts) }

// IsEligible reports whether a commit may place a new piece on the node. Full is
// not considered, because a receipt proves that the piece was stored.
func (facts Facts) IsEligible() bool { return !facts.HasAny(unhealthyFacts | Contained) }

// IsSelectable reports whether placement may choose the node.
func (facts Facts) IsSelectable() bool { return facts.IsEligible() && !facts.HasAny(Full|Outdated) }

// IsHealthy reports whether the node's pieces count toward segment health.
func (facts Facts) IsHealthy() bool { return !facts.HasAny(unhealthyFacts) }

// IsWithinGrace reports whether the node is unhealthy only because of an outage
// shorter than repair.offline_grace.
func (facts Facts) IsWithinGrace() bool {
	return facts&(unhealthyFacts|OfflineBeyondGrace) == Offline
}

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

// IsReachable reports whether the node is online, whatever its other facts.
func (facts Facts) IsReachable() bool { return !facts.HasAny(Offline) }

// IsPaid reports whether the node earns for its pieces.
func (facts Facts) IsPaid() bool {
	if facts.HasAny(PayProtected) {
		facts &^= Unserving
	}
	return !facts.HasAny(unhealthyFacts &^ Exiting)
}

// IsPayDeferred reports whether the node is unpaid only because it is unserving, and so earns for its pieces
// if it recovers in time.
func (facts Facts) IsPayDeferred() bool {
	return facts.HasAny(Unserving) && !facts.IsPaid() && (facts &^ Unserving).IsPaid()
}
