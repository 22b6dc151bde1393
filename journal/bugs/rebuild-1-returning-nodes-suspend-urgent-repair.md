# rebuild-1: urgent repair stopped while other offline nodes returned

**Found by** a model that tested the product. While one of five lost regions returned slowly, readable segments stayed at a health of 29 to 36 beside
idle workers, and six further failures destroyed an object.

**Cause.** The postponement for returning nodes was tested before urgency, and counted every offline slot, however old.

**Fix.** `Policy.getPriority` tests urgency first, and also gives the reason that the status shows. Urgent repair has no exception.
[The journal](../repair-progress.md#returning-nodes) has the bytes that this wastes.

**Tests.** `TestEverySegmentThatCanBeRebuiltIsQueuedWithinItsBound` and `TestUrgentRepairDoesNotWaitForReturningNodes` fail without the fix.
