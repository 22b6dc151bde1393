# core-7: an order key rotation during mass silence stopped all transfers

A model that tested the product found it. With default settings, no object was readable a minute after the command.

**Cause, fix and cost.** Those of [accounts-1](accounts-1-reverted-timeout-breaks-key-rotation.md). Reads continue. Writes wait
for the heartbeats, as [history-5](history-5-known-old-quorum-acknowledges-lost-writes.md) explains.

**Test.** `TestOrderKeyIsActivatedOnlyOnceTheNodesHaveIt`.
