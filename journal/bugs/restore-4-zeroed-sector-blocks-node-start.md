# restore-4: one zeroed sector at the end of the last log makes a node refuse its store

A model that tested the fix of node-1 found this regression. The node had lost 6 of 1,000 pieces.

**Cause.** Zeros look like preallocated space, and any shortfall of the last log was refused.

**Fix.** Up to 16 KiB of zeros in place of a log's last records count as damage. A larger shortfall, or a missing last log, is
accepted if the ID file names missing pieces and the loss is within 1% of the store's pieces and bytes. The node reports those
pieces, and `status` shows a problem.

**Tests.** `TestZeroedLastSectorDoesNotStopSmallStore`, `TestSmallLossInTheLastLogIsReportedAtOpen`.

**Cost.** A copy of a running node whose last log is older than its manifest by no more than these limits is accepted.
