# hosts-3: leaderships moved back and forth between a cut-off coordinator and those with slow disks

**Found by** a model that tested the fix of [tally-2](tally-2-unfit-leader-stays-on-slow-disks.md).

**How it showed.** Four disks took 1 s for a sync, and the gateways were cut off from the fifth coordinator. In two runs there were about 1,450
transfers, and 13 and 17% of the probes failed.

**Cause.** A leader whose write was 2 s old handed over to any member that did not decline, which was only the unfit one. That handed the group back.

**Fix.** Only a leader that stops or is removed hands over to a demoted member. In two runs on a loaded machine there were then 394 and 529
transfers, and 0.5 and 4.9% of the probes failed. What remains is the open part of tally-2.
That excluded too much: see [joins-1](joins-1-slow-leader-keeps-groups-during-probation.md).

**Cost.** If all others are demoted, a leader with a hung disk steps down after 4 s instead of handing over after 2 s.

**Test.** `TestSlowLeadersReturnNoGroupToAnUnfitMember`.
