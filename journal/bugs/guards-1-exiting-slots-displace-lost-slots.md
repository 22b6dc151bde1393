# guards-1: exiting slots kept holders from storing their lost pieces again

**Found by** a model that tested the fix of [backlog-1](backlog-1-scarce-space-skips-lost-slots.md). 30 of 64 nodes were drained and then stopped.
An object's health fell to 28 without a repair as its other holders lost their pieces.

**Cause.** That fix took its room only from empty and lost slots. The exiting ones, which had no target, filled the whole job.

**Fix.** The room is reserved from every preceding kind of slot. There was no failed attempt.

**Cost.** The displaced exiting slots need a later job.

**Test.** `TestExitingSlotsLeaveRoomForALostSlotThatItsHolderCanStore`.
