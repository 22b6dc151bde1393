# samples-2: a few minutes of timeouts at its verdict disqualify a suspended node

A model that tested the product found it. A suspended node had restored its pieces, and was killed for 7 s just after the disclosure of its sample. With a retry interval of
1 s and an offline timeout of 10 s, it was disqualified.

**Cause.** A challenge of a due verdict was unproven after about five retry intervals without an answer, as a recheck was before. With the defaults a crash was safe,
because the node is offline first. A disk that hung for 3 minutes while heartbeats continued was not.

**Fix.** From feature version 4 on, the sample stores how long the node has been online without answering. Timeouts count only once that reaches the longer of
`containment.overdue` and `node.offline_timeout`. A clock per challenge was rejected, because a node could stall each of the 16 batches for that long. An absence does
not reset the clock, and adds at most one step to it, as for a pending challenge. Each repetition of a sample before its verdict is due starts at 0.

**Cost.** A stalling node is disqualified about 10 minutes later.

**Tests.** `TestDiskThatHangsBrieflyAtItsVerdictIsNotDisqualified`, `TestStallingEveryBatchPostponesTheVerdictOnce`,
`TestOfflinePeriodsNeitherExpireNorResetTheVerdictTimeout` and `TestFailoverDoesNotPostponeTheVerdictOfAStallingNode`.

## A second hang

The time was a sum, so after one hung sector had used it up, a short hang during a later batch left 64 challenges unproven.

**Fix.** From feature version 5, a batch that has used up the time and left a challenge unproven restarts it. So does the repetition of the failures before the first batch.

**Cost.** A node that stalls one challenge of each batch delays its disqualification by up to about 80 minutes, during which it is suspended or has no pieces.

**Tests.** `TestShortHangAfterAHungSectorDoesNotDisqualify` and `TestStallingOneChallengeOfEachBatchPostponesTheVerdictByABoundedTime`. It was not run on separate processes.
