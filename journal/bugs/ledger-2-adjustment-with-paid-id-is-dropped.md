# ledger-2: another adjustment with a paid ID was confirmed and dropped

A model that tested the product found it. The fix of [tools-4](tools-4-restored-ledger-repeats-adjustment.md) caused it.

**Cause.** A statement had only the IDs of the paid adjustments, so after a restore any party and amount matched.

**Fix.** It also has a digest of the party and the amount, and a different adjustment is refused.

**Test.** `TestPaidAdjustmentIsNotRepeatedAfterARestore`.

**Cost.** 12 bytes for each adjustment in a statement.
