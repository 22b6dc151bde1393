# preemptions-3: stragglers keep the link priority of the health at which they were leased

**Found by** a model that tested the product, with default settings. 70 segments rose from 33 to 43 and queued writes for eight targets
at 2 Mbit/s. Three others fell to 34 and had only those targets. They gained no piece in 60 s, and were lost with six more holders.

**Cause.** `promoteIfUrgent` assesses a job's record without the pieces that the job has stored.

**Open.** No fix was tried. A session's priority must be able to fall.

**Test.** `TestLinkPriorityOfAStragglerCountsItsStoredPieces` is expected to fail.
