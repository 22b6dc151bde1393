# consensus-1: the status promised to survive a zone that the groups depended on

A model that tested the product found it. With one coordinator that acknowledged nothing, or a broken link between two zones, the status showed no dependency.
The loss of another zone then failed every PUT.

**Cause.** `ListZones` counted every voter whose gossip arrived, whether or not the survivors reached each other.

**Fix.** It counts the voters of [`isWorking`](consensus-3-set-replicas-keeps-unusable-voters.md), and needs one survivor that is connected to a quorum of them. A new leader
first reports its slower followers as lagging, so it repeats its gossip one tick later.

**Tests.** `TestZoneStatusCountsOnlyWorkingVoters` and `TestZoneStatusRequiresLinksBetweenTheOtherZones`.
