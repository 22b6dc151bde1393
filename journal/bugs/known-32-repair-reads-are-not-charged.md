# known-32: repair reads are paid and not charged

**Found by** reading and calculation, in the [review of the promises](../promise-review.md).

**The bug.** An owner with 6 of a repair's 29 sources earns 0.41 per terabyte by uploading with too few pieces and deleting again. This also
uses up repair bandwidth.

**Not changed.** It breaks no promise, and each fix would break one: [the manual](../../docs/accounting.md#traffic) promises that repair
reads are paid, and that they are not charged. It also states this consequence.
