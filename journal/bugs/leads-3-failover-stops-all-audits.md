# leads-3: a control failover stops all audits while one shard has no leader

A model that tested the product found it. The cluster made 0 attempts in a minute, and a wiped node stayed paid.

**Cause.** A new leader published no piece counts until every shard had answered.

**Fix.** It uses the shards that answer, and extrapolates the count on which the rules for small nodes and damage reports depend. Exit
verdicts and reinstatements still need all shards.

**Test.** `TestNewLeaderAuditsWhileAShardHasNoLeader`.

**Siblings.** A retry that needed such a shard failed its whole report, and now is only repeated
(`TestRetryInAShardWithoutALeaderDoesNotDiscardOtherRetries`). Garbage collection waited an hour for each such shard, and now waits 10 s
(`TestPassOfAShardWithoutALeaderEndsBeforeItsTimeout`).

**Cost.** None.
