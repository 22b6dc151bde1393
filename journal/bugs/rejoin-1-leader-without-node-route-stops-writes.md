# rejoin-1: with nodes of 7556186, a control leader without a route to them stopped all writes

**Found by** a model that tested the last fix of [history-5](history-5-known-old-quorum-acknowledges-lost-writes.md), which caused it.

**Cause.** Those nodes extend the fleet lease only by accepting an order, and only the leader sent any.

**Fix.** A follower also probes once half of its lease is used up, and forwards the results to the leader. That dates them back by the timeout of a probe.

**Cost.** While the fleet is unreachable, every coordinator probes it.

**Test.** `TestOrderThatAFollowerSentExtendsTheLease`. The reproduction passes on separate processes.
