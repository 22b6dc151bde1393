# operator-4: nodes whose token was in the backup did not rejoin if it had expired since

**Found by** a model that tested the operator's procedures.

**How it showed.** 18 nodes joined after a backup and received repaired pieces. After the restore they were refused with "the join token has
expired", and all 10 objects were reported as lost.

**Cause.** A rejoin was an ordinary join, and the restore advances the control time by the backup's age.

**Fix.** A node states that it has joined before, or that it has pieces. For 7 days after a restore or an override, its token must only have been
valid at the start of the lost history. The limit of uses and revocations still apply. Coordinators log each node with pieces that they refuse.

That left the nodes whose token is newer than the backup, or is revoked again before they rejoin. A token cannot tell them from its thief.
So each heartbeat reply has a *rejoin ticket*: the node's token digest, region and owner, with a MAC over those and the node ID under a
subkey of the master key. A valid ticket admits the node if its token does not. The order key was considered as that proof, and rejected:
workers can derive it, a rotation after the backup invalidates it, and it names no owner.

A node that stays offline after the restore is in no record, so no check can wait for it. After any restore or override, `delete-lost` and
`lost-uploads --abort` therefore need the operator's statement `--ignore-unknown-nodes`.

**Limit.** A node of 7556186 or earlier saves no ticket, and still needs a new token in those cases.

**Cost.** For the 7 days, a false statement lets anyone use an expired token, until the operator revokes it. A heartbeat costs one HMAC and
about 120 bytes more. A node that was suspended after the backup rejoins unsuspended, as it did with a valid token. Scripts that delete lost
objects in a restored cluster need the flag.

**Tests.** `TestNodeRejoinsWithATokenThatExpiredAfterTheBackup`, `TestNodeRejoinsAfterTheRevocationOfItsTokenIsRepeated` and
`TestRejoinTicketIsBoundToItsNodeAndCluster`. On separate processes, `TestNodeRejoinsWithATokenThatTheBackupLacks` and
`TestDeletionAfterARestoreNeedsAStatementOnUnknownNodes` fail without their fixes.
`TestVersion2NodeNeedsNoNewToken` shows the limit as an expected failure.
