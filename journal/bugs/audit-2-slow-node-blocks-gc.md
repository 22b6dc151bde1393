# audit-2: one slow node stops garbage collection on all others

A model that tested the product found it. With one node that answered after 4 s, 0 of 76 others trashed anything.

**Cause.** A round closes with its slowest challenge. Rounds therefore overlapped, and every node always had an issued challenge, which
blocked its filters and damage reports.

**Fix.** Only a round that precedes a filter's snapshot can name a piece that the filter lacks. A pass waits for those rounds, and a node
that is still in one gets an error and retries. A damage report waits for the rounds that precede it.

**Test.** `TestOverlappingRoundsBlockNeitherFiltersNorDamageReports` and `TestFetchIsRefusedWhileAnEarlierChallengeIsIssued`. On real
processes, all 76 trashed the pieces.

**Cost.** The pass of each shard waits up to 20 s, which is 43 minutes a day for 128 shards. Damage reports need feature version 3.
