# fleet-7: full downlinks of the witnesses make an honest node unserving and unpaid (open)

A model that tested the product found it, also in 7556186. With two gateways and the workers behind full links of 6 Mbit/s, the first of 48
honest nodes was unserving after 4 to 6 minutes.

**Cause.** In one traced run, the gateways left 1% of their real reads unserved, but over 40% of their challenges at nodes with a score. Single
nodes failed both gateways for a minute, even for 4 KiB, while they served a worker. The likely cause is TCP's backoff after repeated losses;
no packets were captured. Too few nodes fail to put the witness at fault, and two such witnesses corroborate each other.

**Failed attempt.** Including the nodes that were already failing in the witness's baseline lowered the verdicts of the test below from 96 to
17. Intermittent cheaters then failed `TestManySelectiveNodesAreFoundAndRecover`, so it was undone.

**Not built.** A witness could report that its link is full, for example from the round trips of its sockets. Discarding its timeouts would then
keep stalling nodes healthy during every uncapped repair, and an extended challenge may not outlast these stalls.

**Expected failure.** `TestStalledConnectionsOfCongestedWitnessesMakeNoNodeUnserving`, whose stalls are modelled.
