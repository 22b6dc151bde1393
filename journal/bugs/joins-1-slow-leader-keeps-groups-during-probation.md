# joins-1: a leader with a slow disk kept its groups while their other replicas were on probation

**Found by** a model that tested the fix of [hosts-3](hosts-3-leaderships-return-to-cut-off-member.md), which caused it.

**How it showed.** With 7 coordinators and 3 replicas, two were on probation and a third took 1.5 s for a sync. It still led 19 groups after 40 s,
and 52 of 536 probes took over 2 s. None failed.

**Cause.** A leader with a stalled log excluded every demoted member. But a member on probation works, and returns a group only to a fit one.

**Fix.** A leader that is demoted itself also hands over to a member on probation. In the same case it then led no group after 20 s, and 2 of 532
probes took over 2 s. In the case of hosts-3, there were 378 transfers, and 0.8% of the probes failed.

**Rejected.** Accepting every member on probation. It would return the group to a fit leader with a slow disk, as in hosts-3.

**Cost.** None measured.

**Test.** `TestUnfitLeaderHandsOverToMembersInHoldDown`.
