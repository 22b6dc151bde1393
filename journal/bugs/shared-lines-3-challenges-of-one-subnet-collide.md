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

**What remains.** Nothing shows that nodes of different subnets share a line. `TestChallengesOfTenNodesOnALineForOneDoNotMakeThemUnserving` is the expected failure.

## Failing nodes of one subnet delayed each other's verdicts

A model compared the simulation with v0.4.0, and found that one challenge at a time divided the rate of evidence by the number of nodes, even for refusals.

**Fix.** A subnet's concurrency limit is the rate of its fastest served piece since the last failure, divided by the minimum rate. A challenge that fails within that limit has not collided, so one
concurrent round at the failing nodes follows. A failure in it also counts for up to two intervals of waiting, so a verdict still takes 140 s. On a line that serves a piece slowly, a round has only the nodes that have failed alone. A single failing node makes its subnet contended
after a collision, because the spare challenges of its neighbours could keep a slow line busy.

| Simulation | v0.4.0 | One at a time | Now |
|---|---|---|---|
| Mean minutes to the last verdict on 12 nodes of a subnet that refuse (40 trials) | 2.1 | 29.2 | 2.2 |
| That stall | 2.2 | 31.9 | 2.3 |
| That are intermittent (longest) | 7.3 (8.3) | 18.7 (42.1) | 7.5 (10.6) |
| That trickle (longest) | 22.0 (26.9) | 70.2 (80.6) | 19.7 (32.3) |
| That trickle and are not read (10 trials) | 461 | 62 | 33 |
| Minutes until 750 nodes in subnets of 16 have recovered (4 trials) | 3.7 | 7.0 to 7.7 | 4.2 to 4.5 |
| Trials of 100 with a verdict on 10 honest nodes of a subnet on 110 kB/s, after an outage of 25, 60 or 90 s | 100 | 0 | 0 |
| The same for 8 honest nodes beside 4 that stall | 100 | 0 | 0 |
| Trials of 1,000 with a verdict on 6 honest nodes of different subnets on 110 kB/s | 468 | 456 | 241 |
| The same for 10 on 180 kB/s; 6 on 150; 3 on 106 | 275; 2; 0 | 243; 1; 1 | 161; 4; 1 |
| Seconds to the verdict on a node that serves only retries: 99th percentile in four runs of 10,000 trials | 216 to 221 | Not run | 219 to 225 |

Two differences that smaller samples had shown were noise: 42 against 36 verdicts in 100 trials, and 4 against 3 minutes for retries. In v0.4.0, the latter percentile of 200 trials ranges from 199 to 249 s.

**What failed.** A fixed weight of 2 for a round gave verdicts after 110 s, and to honest nodes in 43 of 100 outages of 90 s. Rounds of only those nodes that had failed a piece challenge left
others waiting for up to 49 minutes. Rounds of all failing nodes on a slow line gave those 8 honest nodes a verdict in 51 trials, and taking small pieces as the sign of such a line cost 7 minutes
for 12 that trickle. Rounds after a served piece were rejected by reasoning: they would repeat on a line that carries a few challenges, but not all.

On separate processes with the default intervals and a challenge of each node every 30 s, 7 of a subnet's 16 nodes refused pieces of 414 kB. All were unserving after 181 s with v0.4.0, and none after
270 s with one challenge at a time. A first version of the fix found one, because it took the rate from the time of the report, and so every line seemed slow. Reporters now send the duration of a challenge, and all
were unserving after 226 s (one run each, polled every 15 s).

**Tests.** `TestFastNeighboursDoNotDelayTheVerdictsOfTheirSubnet`, `TestNodesOfOneSubnetDoNotDelayTheirVerdicts`, `TestLargeSubnetsRecoverFromAnOutageInMinutes`, `TestConcurrentRoundsEndWithTheOutageOfASlowLine`,
`TestStallingNodesDoNotMakeTheirNeighboursOnASlowLineUnserving` and
`TestSpareChallengesOfASubnetDoNotMakeItsOnlyFailedNodeUnserving`. None of it was run on real slow links.

**Cost.** A subnet recovers 30 to 50 s later than in v0.4.0, because it measures its line first. A subnet's outage of 140 s that heartbeats do not show again ends in verdicts, as for any node.
