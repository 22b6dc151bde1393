# flaky-3: `TestPendingChallengesSurviveFailover` missed the failure of the owed share

**Found by** a model that ran the whole test suite under load, in one run.

**How it showed.** The wiped node was disqualified with 17 failures and no pending challenge, but no failure had the segment and the stripe of the owed share.

**Cause.** It was deduced from the node's record, since the test did not print the owed share. The node failed 8 random challenges in the 4 s before its
pending ones were retried. A piece counts once (`Record.recordFailure`), so if one of those names the owed piece, the record keeps that stripe.

**Fix.** The test was wrong. It now requires the coordinator's log line for the exact share, and a failure of that piece in the record.

**Cost.** None for the product.
