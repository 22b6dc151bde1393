# rebalance-1: a vetted move from a slow node blocked urgent repair

**Found by** a model that tested the fix of [placement-5](placement-5-outage-replaces-vetted-pieces.md), which caused it. Four of seven regions failed during such moves, and then 12 more nodes. 29 and 30 of 500 objects were lost.

**Cause.** A shard revoked only the leases of exits and salvage attempts when their segments were injured. Vetted and region moves had the rank of a background repair, and workers reported them as repairs.

**Fix.** They have the last background rank, which every lower one supersedes, and are reported as moves.

**Tests.** `TestRepairSupersedesARegionMove` and `TestRegionMoveReplacesFailedTargetsOutsideTheRegion` fail without the fix. The original scenario loses no object.

**Cost.** A background repair at a health of 79 also loses its lease if that health falls.
