# An exit rebuilt its pieces just after their holder had restarted

**Found by** `TestExitCopiesItsPiecesAfterAShortOutageBesideTinyRegions`, which failed 6 of 83 runs. The exit read 29 times as much as it wrote.

**Cause.** The copies were leased as soon as the node was online. The worker's pool still repeated the refused dial from the outage, and the node was still contained
for the audits that it had missed. A failed copy from a contained node is rebuilt at once.

**Wrong guess.** That the worker planned with an outdated view. It waits for the lease's epoch.

**Fix.** A refused connection gets the same wait as a failure of a node that is not contained. The test then failed in none of 107 runs.
