# manual-1: after a restore, an earlier suspension counted toward lifecycle ages

**Found by** a model that tested the product. After a suspension of 70 days and a restore 70 days later, a rule of 60 days destroyed a version at an age of 19.

**Cause.** The fix of [retention-3](retention-3-suspended-account-loses-objects.md) looked for suspensions in the last control time of the age's length. The control time counts the
jump of a restore and the outages of a shard, which the age omits. So that window began too late.

**Fix.** A suspension also counts as far as its end follows the event by the wall clock.

**Sibling.** The jump also counted toward a `Date`, which other downtime postpones. A restore now adds it to each date. An override's jump is unknown to the
control state, so a date then waits only for the majority's wall clock and the operator's resumption of the rules.

**Cost.** If the account is suspended in the backup, the time before the restore postpones its dates twice. `TestSuspensionThatSpansARestorePostponesADateOnce` is expected to fail.

**Test.** `TestSuspensionBeforeARestoreCountsTowardNoAge` and `TestTimeBeforeARestorePostponesEachDate`.
