# audit-8: a node escapes containment by being offline for 1 s in every 31

A model that tested the product found it. A node without 90% of its pieces was healthy and paid 96% of the time.

**Cause.** A retry counted as offline if the node was offline at its report, and the node chooses when a retry ends. A worker's timeout was
also forgotten after 192 s, so a second worker never confirmed it.

**Fix.** A retry or recheck counts as online if the node was online when it was leased. Every return causes a retry, so the node cannot
avoid those. Timeouts are kept while their challenge is open.

**Test.** `TestOutageAtTheEndOfEachRetryDoesNotStopItsClock` and `TestOutagesBetweenRetriesDoNotKeepATimeoutUnconfirmed`. The real cheater
is paid 0% of the time.

**Cost.** A retry during which an honest node crashes counts as one online attempt.
