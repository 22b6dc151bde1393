# known-3: load excuses a node that serves no large read

The journal listed it as open, and a model reproduced it: 16 of 35 nodes answered "busy" to every large read, and kept their health while a
small object was downloaded.

**Cause.** Load excused every timeout and "busy", also of piece challenges, without a limit. A download's retries also kept the challenge
from being sent, and most nodes could time out for every witness as long as they served the coordinators.

**Fix.** A loaded node gets an *extended* challenge: one range of a random piece, requested again for 65 s. Load does not excuse it, and two
failures make the node unserving but paid. Until it serves one, reads that its owner can choose replace no challenge. If most nodes fail
every worker and every gateway, the witnesses' own challenges replace the cross-checks. Rejected by reasoning: counting ordinary challenges
after some time. An honest node with 30 readers fails those, and the repair of its pieces would add load.

**Test.** `TestLoadDoesNotExemptANodeThatServesNoOtherPiece` and `TestMajorityThatServesOnlyTheCoordinatorsLosesOnlyHealth`.
`TestHonestSlowNodesNeverBecomeUnserving` passes unchanged.

**Cost.** A cluster whose workers and gateways all lose their route reports its nodes as unhealthy until it returns. Piece challenges have
new fields, which an older witness ignores.

**What remains.** Most nodes can time out for one role and serve the other role and the coordinators. That is also what the broken route of
a single gateway looks like, and the pieces are readable, so it only raises an alert.

**Failed attempt.** The witnesses' challenges replaced the cross-checks as soon as most nodes failed every witness of one role. The 70 cheaters
below then lost their health. So did 76 honest nodes of 84 in `TestFaultOfAReporterMakesNoNodeUnserving`, whose workers or gateways had lost a
shared route, and the alert that names those witnesses ended. That would stop all uploads for a fault of the workers' network.

**Why no rule separates them.** A node that drops a role's packets and a router that drops them produce the same observations in every
process of the cluster. A rule can only choose between the two errors. Lower health would gain little if the workers are the role, since
under 40% of 80 pieces is at most 31, and they need 29. If it is the gateways, it would start to rebuild over 60% of all data on the other nodes.

**Inherent limit.** [The manual](../../docs/audits.md#service) therefore states the remaining case. In
`TestMajorityThatStallsOneRoleKeepsHealthAndPay`, 70 of 84 simulated nodes fail every read of one role, and all are healthy and paid after 15 minutes.
