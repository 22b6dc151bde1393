# A lost call kept a link reported for a minute

**Found by** a model that compared a changed test with its original.

**Cause.** A call of the link report had timed out after 2 s. Once it failed by being overtaken instead, nothing ended it before the bound of 60 s, and
no other call measured the link meanwhile. The test's fake had been changed to end its delays with the fault, which hid that.

**Fix.** An overtaken call is canceled. The fake is the original again, and `TestOnlyLinksThatAreWorseThanTheOthersAreReported` fails without the fix.
