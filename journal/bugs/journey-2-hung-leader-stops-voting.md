# journey-2: a leader whose disk had hung stopped voting, so two dead coordinators of five stopped the cluster

**Found by** a model that recorded requests under faults. One coordinator was dead, the syncs of another hung for 12 s, and those of the rest took 1 s.
A second one then died and all disks recovered. 33 groups had no leader until both dead coordinators returned.

**Cause.** A leader that could not hand over became passive, as after a restart. That ends only by a leader's grant or a poll of all members,
although the process had lost nothing.

**Fix.** It becomes an ordinary follower in its term, by Raft's own check of the quorum. Its votes and acknowledgements still wait for their sync,
and a restart makes it passive as before. There is no cost.

**Not changed.** A replica that has joined an override stays passive if that expires. The operator repeats the override.

**Test.** `TestLeaderThatStepsDownForItsDiskStillVotes`.

Its limit of 11 s assumed that a quorum has the write after two syncs of 1 s, to which the rule adds at most 8 s. But the simulated network reorders messages,
and a repeated append takes four syncs. At least 4 of 400 seeds failed for that reason. The test now has two cases: links that keep the order, with the original
limits, and links that do not, with 13 s. Each passed 400 seeds. The product is unchanged.
