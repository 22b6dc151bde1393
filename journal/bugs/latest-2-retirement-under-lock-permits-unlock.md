# latest-2: a retirement under the access lock permitted an unsafe unlock

A model that tested the product found it. After a correct refusal it retired the 20 unreachable nodes. The unlock succeeded, and the old side acknowledged writes with those nodes, which were lost.

**Cause.** The unlock took the present fleet for that of the backup. A reinstatement, an exit, a recount and a lower `node.offline_timeout` under the lock misled it in the same way.

**Fix.** The first command under the lock stores a [baseline](../two-histories.md#the-fleet-of-the-backup), which the unlock and the confirmation of an override use. A retired node that the backup's lease still counts
is a possible member of the old side.

**Cost.** If more nodes are lost than the unlock allows, it needs `--old-coordinators-stopped` even after their retirement.

**Test.** `TestNoCommandUnderTheAccessLockChangesTheFleetBaseline` and `TestUnlockCoversEveryFleetOfTheLostHistory`.
