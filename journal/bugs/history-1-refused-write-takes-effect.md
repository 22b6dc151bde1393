# history-1: a refused write had taken effect

A model that tested the product found it. After a failover, writes got `SlowDown` or `InvalidAccessKeyId` although they were
applied.

**Cause.** A coordinator authorized a retry before it looked up the ticket's result, and the client reported that denial although
an earlier attempt was unanswered.

**Fix.** A coordinator that denies a commit with a valid ticket reads the stored result, and returns it if there is one. That
alone is not enough: the earlier attempt may still be in flight, and bucket changes have no ticket. So after an unanswered
attempt, the client reports every error as `ErrUnavailable` unless it is a verdict on the write itself.

**Test.** `TestDeniedRepetitionGetsTheFirstResult`, `TestRefusalAfterAnUnansweredAttemptIsUnavailable`.

**Cost.** A denied commit costs a linearizable read. A revoked key can learn the result of its own earlier write until the ticket
expires.
