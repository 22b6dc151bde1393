# moves-2: a node that had missed both a key change and a move needed a new token

**Found by** a model that tested the fix of [procedures-6](procedures-6-documented-move-disconnects-nodes.md).

Another model found that an override during the move, which replaces the order key, disconnected all 38 running nodes (runbook-4).

**Cause.** An address notice was signed with the current order key, which a node gets only from a heartbeat reply.

**Fix.** Heartbeat replies also carry a *notice key*, which is derived from the master key, the node ID and the replication cluster ID. Rotations
and overrides keep it, and it authorizes no transfer. Only the operator's command sends notices, so [moves-1](moves-1-former-hosts-take-nodes.md)
stays fixed. A restore changes the cluster ID, so a trial's notices are refused. A second notice has the order key, for a node that was upgraded
after its last heartbeat.

**Rejected.** Expired order keys are not stored. A coordinator's certificate would also authenticate a trial restore.

**Cost.** 35 bytes and one HMAC for each heartbeat, and a second round trip for each notice.

**Tests.** `TestNodeThatMissedAKeyRotationFollowsAMove` and `TestNoticeOfARestoredClusterReachesNoNode`, on separate processes, and
`TestOnlyAnAuthenticNoticeAddsCoordinators`.
