# shared-lines-3: the challenges of many nodes on a slow line make them unserving

A model found it in the simulation. After an outage of 25 s, ten honest nodes on a line of 110 kB/s got a verdict in every trial.

**Cause.** Their follow-up challenges ran at once, so each missed the minimum rate and caused the next. [Random idle times](../shared-lines.md#more-nodes-on-a-line) do not suffice for a line that carries one challenge.

**Fix.** While two nodes of a subnet with at most 16 are being followed up, that subnet gets one whole piece at a time. The node that has waited longest goes first, the roles alternate, and audits do not
lower the score of a node that waits. A subnet holds one piece of each segment, so a late verdict overstates a segment's health by one.

| Simulated trials of 100 with a verdict | 6 nodes on 110 kB/s | 10 on 180 | 10 on 110 | 16 on 80 |
|---|---|---|---|---|
| Before | 36 | 25 | 100 | Not run |
| In one subnet | 0 | 0 | 0 | 0 |

**What failed.** Taking only slow challenges as the sign of a shared line left 50 of 100 verdicts, because ten concurrent ones receive no range at all. Audits then also outweighed the rare
challenges of cheaters, and their neighbours got no spare challenge: 12 that trickled in one subnet took 7 to 10 hours. With a short budget, an unserving node that was never affordable blocked its
subnet, so the selected node now takes the priority of the most urgent one (`TestUnservingNodeDoesNotDelayTheVerdictOnItsSubnetWhileTheBudgetIsShort`).

**Tests.** `TestChallengesOfTenNodesOfOneSubnetOnALineForOneDoNotMakeThemUnserving` and `TestNodesThatStallDoNotWithholdTheChallengesOfTheirSubnet`. It was not run on real links.

**Cost.** The last of 12 unread nodes that trickle in one subnet is unserving after 59 minutes instead of 21, and the last of 2 after 14 instead of 13 (means of 10 trials). After an outage of
750 nodes in subnets of 16, the last recovers after 8 minutes instead of 4 (one trial, as in `TestLargeSubnetsRecoverFromAnOutageInMinutes`).

**What remains.** Nothing shows that nodes of different subnets share a line. `TestChallengesOfTenNodesOnALineForOneDoNotMakeThemUnserving` is the expected failure.
