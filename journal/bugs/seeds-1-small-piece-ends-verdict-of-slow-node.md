# seeds-1: a small piece ends the verdict of a node that is still too slow

**Found by** a model that ran `TestManySelectiveNodesAreFoundAndRecover` with other seeds. Nodes that deliver 50 kB/s became honest after 12 hours, and
in 12 of 24 seeds one was still unserving 30 minutes later.

**Cause.** Any served challenge of 64 KiB started a recovery, which then counts every interval, with or without a challenge. A piece of 290 kB arrives within the
response timeout at 50 kB/s. So each role's verdict ended up to five times while the node was still slow, and the node was healthy whenever both had. Each
recurrence doubled the penalty, which was the visible failure. The first guess, a lack of challenge budget, was wrong.

**Fix.** After a slow challenge, the recovery starts only with a served one that passes the offset at which that failed. A node without such a piece still
recovers by 20 served intervals.

| 12 seeds of each of the two fleets | Verdicts that ended too early | Time until the last honest node has recovered |
|---|---|---|
| Before | 15 | 8 to 101 minutes |
| After | 0 | 8 to 10 minutes |

**The other cause** was the test's limit of 13 minutes. In 120 seeds the last intermittent node took 10 to 14, and the target is 15. The first seed keeps its limit.

**Test.** `TestManySelectiveNodesAreFoundAndRecoverWithOtherSeeds`.
