# procedure-5: the unlock of an earlier release skipped the node count

**Found by** a model that tested the product. `access unlock` of v0.3.0 succeeded while all 42 nodes stayed with the old coordinators, which then
acknowledged 10 uploads that were lost.

**Cause.** The admin program checks every condition of an unlock, and the coordinator accepted the request of any supported release.

**Fix.** The coordinator refuses an unlock by a program below feature version 5. That of v0.4.0 lacks the present quorum and the check of the fleet's size.

**Test.** `TestAdminProgramOfAnEarlierReleaseCannotUnlock` fails without the fix.
