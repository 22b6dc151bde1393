# lead: a suspended node with failures by timeout gets too few challenges

A model that tested the product suspected it, and another showed it in a test: 120 challenges an hour instead of 187.

**Cause.** Each repetition of those failures restarted the timer of the node's next challenge, which only a due recheck needs.

**Fix.** Only a due recheck restarts it.

**Test.** `TestRepeatsOfWithdrawableFailuresDoNotLowerTheCoverage`.

**Cost.** None.
