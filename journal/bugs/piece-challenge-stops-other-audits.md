# piece-challenge: under a low bandwidth limit, one piece challenge stops all audits for minutes

A model found it by rerunning the script of [leads-8](leads-8-interrupted-exit-takes-audit-budget.md), which failed in some runs. With
`audit.bandwidth_limit=20kB`, 39 nodes got 4 audits in 90 s instead of 182.

**Cause.** The expected 2.3 MB of a piece challenge were taken from the budget at once, and no node was audited until it was positive again.
That is 115 s at this limit, and 0.2 s at the default. With more frequent piece challenges, the next run failed in the same way.

**Fix.** The charge takes at most 40% of the budget as it accrues. That run then had 194 audits.

**Test.** `TestPieceChallengeIsChargedWithoutStoppingOtherChallenges`.

**Cost.** The budget needs 2.5 times as long to offset a burst of piece challenges.
