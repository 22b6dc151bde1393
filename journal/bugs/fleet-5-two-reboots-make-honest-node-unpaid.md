# fleet-5: two outages cost a loaded honest node its pay

A model that tested the product found it, and another reproduced it in the simulation. With two outages of 70 s a minute apart, a node that
delivered 70 kB/s was unserving and unpaid in 21 of 30 runs.

**Cause.** A loaded node gets extended challenges. One that an outage failed counted as 8 intervals, in addition to the reads that failed
before the node was offline.

**Fix.** It counts as 2 if the node was offline meanwhile. No verdict followed in 900 runs with outages of 40 s to 5 minutes. A weight of 0
would let a node [time its outages](audit-8-timed-outages-escape-containment.md).

**Tests.** `TestTwoOutagesDoNotMakeALoadedNodeUnserving` and `TestOutagesDoNotExemptExtendedChallenges`.

**Cost.** A loaded cheater that is offline during each extended challenge needs about 8 of them for its verdict, instead of 2.
