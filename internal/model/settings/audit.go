package settings

import (
	"math"
	"time"
)

// Settings of audits, containment and reputation.
var (
	AuditPaused = defineBool(Definition{
		Name: "audit.paused", Default: "false",
		Help: "Stops challenges, containment deadlines and verdicts. Pending challenges remain.",
	})
	AuditChallengesPerDay = defineInt(Definition{
		Name: "audit.challenges_per_day", Default: "4500", Development: "14400",
		Help: "Minimum number of challenges a day for every node that holds a piece.",
	}, 1, 864_000)
	AuditEscalatedInterval = defineDuration(Definition{
		Name: "audit.escalated_interval", Default: "1s", Development: "250ms",
		Help: "Interval between the challenges of a node that recently failed one.",
	}, 10*time.Millisecond)
	AuditStripesPerMinute = defineInt(Definition{
		Name: "audit.stripes_per_minute", Default: "60", Development: "6",
		Help: "Cluster-wide rate of stripe audits, each of which challenges every holder of a segment.",
	}, 0, 60_000)
	AuditBandwidthLimit = defineBytes(Definition{
		Name: "audit.bandwidth_limit", Default: "10MB",
		Help: "Bytes per second of audit traffic for up to 20,000 nodes, and in proportion for more; 0 is unlimited.",
	})
	AuditTimeout = defineDuration(Definition{
		Name: "audit.timeout", Default: "15s", Development: "4s",
		Help: "A challenge that is unanswered after this long becomes pending.",
	}, 100*time.Millisecond)
	ContainmentRetryInterval = defineDuration(Definition{
		Name: "containment.retry_interval", Default: "30s", Development: "1s",
		Help: "Interval between the attempts at a pending challenge of an online node.",
	}, 100*time.Millisecond)
	ContainmentOverdue = defineDuration(Definition{
		Name: "containment.overdue", Default: "10m", Development: "15s",
		Help: "A node with a challenge pending for this long is not paid, and its pieces are not healthy.",
	}, time.Second)
	ContainmentDeadline = defineDuration(Definition{
		Name: "containment.deadline", Default: "24h", Development: "60s",
		Help: "A pending challenge fails after the node has been online this long without answering it.",
	}, time.Second)
	ReputationDisqualifyDelay = defineDuration(Definition{
		Name:        "reputation.disqualify_delay",
		Default:     "24h",
		Development: "10s",
		Help:        "Time from suspension until the node is asked for its sample of pieces, and disqualified unless it proves them.",
	}, 0)
	ReputationVettingPasses = defineInt(Definition{
		Name: "reputation.vetting_passes", Default: "1000", Development: "3",
		Help: "Number of passed challenges that a node needs to be vetted.",
	}, 1, math.MaxInt32)
	ReputationVettingPeriod = defineDuration(Definition{
		Name: "reputation.vetting_period", Default: "7d", Development: "10s",
		Help: "Minimum time from a node's first passed challenge until it is vetted.",
	}, 0)
)

// AuditBandwidthNodeCount is the size of the fleet above which AuditBandwidthLimit grows with it.
const AuditBandwidthNodeCount = 20_000
