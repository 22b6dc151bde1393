# After an outage, the samples of exits keep honest nodes contained

A model saw it with 20,020 nodes, of which 2,860 were being drained. Minutes after a fleet-wide outage, 127,000 challenges were pending, and 2,200 honest nodes were contained. That number fell by 5 a second.

**Cause.** Retries and verdicts share half of the audit budget in the order of the nodes, and an exit takes 64 challenges at a time. A simulation of the planner with those counts gives the same rate.

**No penalty follows.** The clocks of a challenge advance only when an attempt is unanswered, so waiting makes no node overdue (`TestWaitingForARetryDoesNotAgeAChallenge`). The node only gets no uploads.

**Fix.** The retries of contained, online nodes come first, for up to a quarter of the budget.

**Test.** In `TestContainedNodesAreRetriedFirstAfterAnOutage`, no node is contained after 3 minutes, instead of 1,265. The large run was not repeated.

**Cost.** Verdicts got 14% fewer challenges in those minutes. The pending challenges that contain no node still take over 10 minutes by calculation, and delay garbage collection and exits meanwhile.
