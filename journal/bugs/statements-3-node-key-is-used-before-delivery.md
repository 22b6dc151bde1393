# statements-3: `node rotate-key` failed transfers until the next heartbeat

A model that tested the product found it. A rotation of every node's key failed uploads and downloads for several seconds.

**Cause.** Orders used the new key at once, but a node gets keys only from heartbeat replies.

**Fix.** From feature version 3, the command only counts a pending rotation, and replies add the next key. The leader activates it
under the conditions of [accounts-1](accounts-1-reverted-timeout-breaks-key-rotation.md) and
[leases-1](leases-1-rotation-during-staged-silence.md), applied to that node. Repeated rotations follow one another.

**Rejected.** A node could always hold its next key, but a leaked `session.json` would then include it.

**Unchanged.** The notice key survives a rotation, as [moves-2](moves-2-node-with-older-key-misses-move.md) needs. A notice only adds
addresses that the node tries last, and that must present a coordinator's certificate.

**Tests.** `TestNodeReceivesARotatedKeyBeforeOrdersUseIt` and `TestNodeKeyIsActivatedOnlyOnceTheNodeHasIt`.
`TestNodeThatMissedAKeyRotationFollowsAMove` now waits for the activation of the stopped node's key.
`TestAuditUnderAKeyThatTheNodeLacksCostsNoReputation` restarts a node with its former keys, because a rotation no longer leaves an
online node without its key.

**Cost.** A leaked key stays valid for two more minutes. That of an offline node stays valid while over a third of the nodes are offline.
