# stores-2: a leader that the gateways could not reach kept its groups while their other replicas were on probation

**Found by** a model that tested the fix of [joins-1](joins-1-slow-leader-keeps-groups-during-probation.md).

**How it showed.** With 7 coordinators and 3 replicas, the leader kept 19 groups for all 45 s of the cut, and 22 of 586 probes failed.

**Cause.** Such a leader accepted only a fit successor. A probation ends early only if most of all members are demoted, not most of a group's.

**Fix.** Without a fit successor, it hands over to a member on probation. It then led no group after 20 s, and none of 586 probes failed.

**Cost.** A member on probation can lead again, so its relapse costs one more transfer. The first fix also applied to a worker's complaint,
which caused [rollouts-1](rollouts-1-worker-complaint-hands-groups-to-probation.md).

**Test.** `TestUnfitLeaderHandsOverToMembersInHoldDown`.
