# stragglers-1: a worker canceled the writes that an unrecoverable segment needed

**Found by** a model that tested the product. With `repair.background_threshold=0`, 6 holders failed at a health of 34 while two pieces of each segment
were pending on slow targets. The worker canceled them, and 7 of 8 objects were lost.

**Cause.** The fix of targets-1 took a segment as repaired if no work was queued and its health met `repair.background_threshold`. A segment that waits for
sources or targets is not queued either, and that setting can be 0 or below `repair.threshold`.

**Fix.** The segment must need no work, and its health must meet both thresholds and 60. The original scenario then lost no object, in one run.

**Test.** All three cases of `TestRepairKeepsTheStragglerOfASegmentThatNeedsIt` fail without the fix.

**Cost.** With such settings, more repairs wait for their slow targets.
