# verdicts-2: the first upgraded coordinator kept groups that no gateway reached

A model that tested the product found it in the fix of [rollouts-1](rollouts-1-worker-complaint-hands-groups-to-probation.md). While the
other replicas were on probation, that coordinator kept 3 groups, and 4 of 40 requests failed.

**Cause.** Peers of 7556186 forward a complaint without its kind, which counted as a worker's.

**Fix.** Such a complaint allows a successor on probation. On separate processes, the leader then handed over all groups within 15 s.

**Test.** `TestComplaintWithoutAKindHandsGroupsToMembersOnProbation`.

**Cost.** By the code, rollouts-1 can occur until the last coordinator is upgraded.

**Obsolete.** Releases below version 3 [are refused](../minimum-version.md), so the code and the tests for them were deleted.
