# core-4: an exiting node that was offline in maintenance blocked background repair

**Found by** a model that tested the product. Segments stayed at a health of 52 to 59 beside idle workers, and the loss of two regions then destroyed
17 of 60 objects.

**Cause.** Background repair waited for the move of every exiting holder. One that is offline within its grace is not moved, and maintenance extends
that grace to 7 days.

**Fix.** Background repair waits only for slots that can be moved. For those, see [repair-9](repair-9-slow-exit-delays-background-repair.md).

**Test.** The case "background with an offline exit" of `TestWorkOfASegment` fails without the fix. **Cost:** none.
