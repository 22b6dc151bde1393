# lead-offline-exit: an exiting node that was offline in maintenance blocked background repair

**Found by** a model that read the code.

**Cause.** Background repair waited for the move of every exiting holder. One that is offline within its grace is not moved, and maintenance extends
that grace to 7 days.

**Fix.** Background repair waits only for slots that can be moved.

**Test.** The case "background with an offline exit" of `TestWorkOfASegment` fails without the fix. It was not run on separate processes. **Cost:** none.
