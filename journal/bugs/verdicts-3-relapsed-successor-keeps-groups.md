# verdicts-3: a successor on probation keeps its groups after a relapse

A model that tested the product found it. One of two gateways lost a leader, which handed its groups to members on probation. Both
gateways then lost those. They kept 3 groups for all 30 s, and 4 of 40 requests failed through the gateway that reached the former leader.

**Cause.** The fix of [stores-2](stores-2-cut-off-leader-keeps-groups-during-probation.md) allows that handover, and an unfit member
is never a successor, even if more gateways reach it.

**Failed attempts.** Two further rules for a leader without another successor were tried. Both keep moving the group,
and each transfer restarts its scans and interrupts the gateways that it served.

| Successor | Result |
|---|---|
| Any reachable member | In the simulator, with one seed, the group had at least 6 changes of leader in a minute |
| A member about which fewer callers complain | On separate processes the groups returned and no request failed, but one group first had 25 transfers in 1.3 s. In the simulator, with two more gateways that reached no replica, the group still moved in the third minute |

A member hears only the callers that reach it, and gossip names at most four, so two members can each count the other as better. A stable order
needs counts on which all agree.

**Fix.** Each member gossips its own rank, and a leadership moves only to a strictly lower one. See [the order](../fitness-to-lead.md#one-order-for-hand-overs).

**Test.** `TestGroupReturnsToTheMemberThatMostGatewaysReach`, which also allows no election for three minutes with gateways that reach no replica.
