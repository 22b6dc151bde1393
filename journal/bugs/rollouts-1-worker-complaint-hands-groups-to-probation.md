# rollouts-1: a leader that only a worker could not reach handed its groups to a member on probation

**Found by** a model that tested the fix of [stores-2](stores-2-cut-off-leader-keeps-groups-during-probation.md), which caused it.

**How it showed.** The successor lost its links to the gateways again, and kept 19 groups for all 40 s of that cut. 16 of 516 probes failed.

**Cause.** Any caller's complaint allowed a successor on probation. After the relapse, the former leader was unfit, so it was no successor.

**Fix.** Only a gateway's complaint allows it. None of 484 probes then failed. In the cases of stores-2 and
[joins-1](joins-1-slow-leader-keeps-groups-during-probation.md), the leader still handed over all groups.

**Cost.** As before the fix of stores-2, that worker cannot reach a group until another of its replicas has ended its probation.

**Replaced** by [one order](../fitness-to-lead.md#one-order-for-hand-overs), in which the successor returns the groups, so that cost is gone.

**Test.** `TestLeaderThatOnlyAWorkerCannotReachLeadsOnceTheGatewayLosesTheOthers`.
