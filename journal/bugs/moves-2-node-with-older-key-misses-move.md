# moves-2: a node that has missed both a key change and a move needs a new token

**Found by** a model that tested the fix of [procedures-6](procedures-6-documented-move-disconnects-nodes.md).

**Cause.** An address notice is signed with the current order key, which a node gets only from a heartbeat reply.

**Open.** There was no time for a fix. It needs another proof than the order key, such as the coordinator's certificate.

**Test.** `TestNodeThatMissedAKeyRotationFollowsAMove`, an expected failure.
