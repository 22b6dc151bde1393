# tools-5: the first close after a restore released held pay to nodes that had not exited

**Found by** a model that tested the operator's tools. All held pay of 42 online nodes was paid out.

**Cause.** `ledger resume` restored the held pay but not the peak holdings, which limit it.

**Fix.** From feature version 3, the resumption raises each peak to the least value that explains the held pay.

**Sibling.** A lower `accounting.held_pay_per_tb` released the difference to a disqualified node. From feature version 3 all of it is forfeited.

**Cost.** None.

**Test.** `TestHeldPayOfALostPeakIsNotReleased` and `TestLowerLimitReleasesNothingToADisqualifiedNode`.
