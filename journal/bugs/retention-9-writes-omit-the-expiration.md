# retention-9: copies and completions omitted `x-amz-expiration`

A model that tested the product found it. So did a read that named the current version by its ID.

**Cause.** The copies never reported it, and the stored result of a completion lacks the tags that a rule may need.

**Fix.** Every write reports it. If a rule filters by tags, the coordinator reads them after the commit.

**Test.** `TestGateway/*/EveryWriteReportsItsExpiration`.
