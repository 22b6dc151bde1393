# known-4: a slow node that nobody reads can stay healthy for 20 hours

A model found it in the simulation: a node that delivers 50 kB/s was still healthy after 12 hours.

**Cause.** A small piece arrives within the response timeout at any rate, and postponed the next challenge by 10 hours. Failed challenges
were also charged as whole pieces.

**Fix.** The delay is proportional to the size of the served piece, and unused bytes return to the budget. [Stalled reads
count](audit-4-stalled-reads-never-count.md) wherever customers read.

**Test.** `TestManySelectiveNodesAreFoundAndRecover` showed it once other changes had altered its random draws.

**Cost.** None.

**What remains.** A node that nobody reads is found only by its routine challenge, every 10 hours. The budget of 3 MB/s allows no more.

**Expected failure.** In `TestUnreadNodeThatStallsLargeReadsLosesHealthInMinutes`, such a node stays healthy for over 8 simulated hours.
