# known-32: repair reads are paid and not charged

**Found by** reading and calculation, in the [review of the promises](../promise-review.md).

**The bug.** An owner with 6 of a repair's 29 sources earns 0.41 per terabyte by uploading with too few pieces and deleting again. This also
uses up repair bandwidth.

**Not fixed.** A fix needs a new charge. [The manual](../../docs/accounting.md) states the limit.

**Test.** None.
