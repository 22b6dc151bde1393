# spread-7: successive exits put several pieces of a segment in one subnet

**Found by** a model that tested the product, by reading. A unit test showed it. It was not repeated on processes.

**Cause.** An excess slot reserved no subnet, so each job that exceeded the caps could select the subnet of an earlier one.

**Fix.** The checker and the workers take no target beyond the caps in the subnet of an excess slot. Health and the checks of the shards are unchanged.

**Test.** `TestExitsBeyondTheCapsUseDistinctSubnets` fails without the fix.

**Cost.** An exit or an urgent repair waits if only such targets remain, as it does for the subnets of healthy slots.
