# spread-7: successive exits put several pieces of a segment in one subnet

**Found by** a model that tested the product, by reading. A unit test showed it. It was not repeated on processes.

**Cause.** An excess slot reserved no subnet, so each job that exceeded the caps could select the subnet of an earlier one.

**Fix.** The checker and the workers take no target beyond the caps in the subnet of an excess slot. Health and the checks of the shards are unchanged.

**Test.** `TestExitsBeyondTheCapsUseDistinctSubnets` fails without the fix.

**Second fix.** A model that read the first found that an urgent repair waited if only such targets remained, where it had added pieces before.
A segment with fewer than `repair.threshold` healthy and excess pieces now takes them last. `TestUrgentWorkUsesTheSubnetOfAnExcessSlotLast` fails without that.

**Cost.** The exit of a piece of any other segment waits if only such targets remain, as it does for the subnets of healthy slots. So does the restoration of vetted pieces.

**Since the [survival model](../survival-model.md).** No piece is added in an occupied subnet, also for urgent work (`TestUrgentWorkAddsNoPieceInTheSubnetOfAnExcessSlot`).
