# fleet-1: a coordinator that catches up reports a slow disk

**Found by** a model that ran [20,020 nodes](../limits-at-fleet-size.md). After each of two partitions of a zone for 150 s, one or two of its three coordinators raised `coordinator_slow_disk`, with no disk slowed.
They were rightly unfit for their lag, so only the cause is wrong.

**Cause,** from reading. `describeSlowApply` compares the age of a pending apply with that of the current peers, also while this coordinator applies its backlog.

**Open.** It has not been reproduced on one machine, and has no test. No fix was tried.
