# verdicts-3: a successor on probation keeps its groups after a relapse

A model that tested the product found it. One of two gateways lost a leader, which handed its groups to members on probation. Both
gateways then lost those. They kept 3 groups for all 30 s, and 4 of 40 requests failed through the gateway that reached the former leader.

**Cause.** The fix of [stores-2](stores-2-cut-off-leader-keeps-groups-during-probation.md) allows that handover, and an unfit member
is never a successor, even if more gateways reach it.

**Open.** No fix was tried. That of stores-2 stays, because its bug needs one fault fewer and affects all gateways.

**Test.** `TestGroupReturnsToTheMemberThatMostGatewaysReach` is expected to fail.
