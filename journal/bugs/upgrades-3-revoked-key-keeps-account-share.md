# A revoked key's slow uploads kept its account's share of a gateway

**Found by** a model that tested the fix of [recheck-2](recheck-2-slow-uploads-block-revocation.md). 140 s after the revocation, 3,072 uploads were open, and the owner got `SlowDown`.

**Cause.** A request that waits for its client calls no coordinator, so the gateway never learned of the revocation.

**Fix.** An admitted request looks up its key every 10 s, in the cache that holds a key for a minute, and closes its connection once the key is refused.
A failed lookup closes nothing. A revocation is exempt, because it can wait for 40 s after it has revoked its own key.

**Test.** `TestOnlyAnOpenRequestOfARevokedKeyIsClosed`. On real processes, all uploads had ended 60 s after the revocation.

**Cost.** A timer for each request. A slow download of one segment no longer outlasts its key.
