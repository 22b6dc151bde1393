# ledger-1: a statement without lines erased all held pay and balances

A model that tested the product found it. It restored a backup from the first minutes of a period twice, and resumed the second
time from the statement of that period.

**Cause.** Only an interval gave a node with held pay or a balance its line. An interrupted period can close without one, and
`ledger resume` takes a missing line as 0.

**Fix.** From feature version 3, closing an interrupted period adds those lines.

**Test.** `TestInterruptedPeriodWithoutAnIntervalListsHeldPay`.

**Cost.** None.
