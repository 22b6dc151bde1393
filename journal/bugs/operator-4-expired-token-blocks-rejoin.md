# operator-4: nodes whose token was in the backup did not rejoin if it had expired since

**Found by** a model that tested the operator's procedures.

**How it showed.** 18 nodes joined after a backup and received repaired pieces. After the restore they were refused with "the join token has
expired", and all 10 objects were reported as lost.

**Cause.** A rejoin was an ordinary join, and the restore advances the control time by the backup's age.

**Fix.** A node states that it has joined before, or that it has pieces. For 7 days after a restore or an override, its token must only have been
valid at the start of the lost history. The limit of uses and revocations still apply. Coordinators log each node with pieces that they refuse.

**What remains.** A token that is revoked again before its nodes have rejoined admits none of them. The restored cluster cannot tell them from
a thief of that token, nor know which of them the operator had suspended, and a restore must revive no revoked credential. They need a new
token, like the nodes whose token is newer than the backup. `delete-lost` does not wait for them, because any stranger could make their claim.

**Cost.** For those 7 days, a false statement lets anyone use such a token. The operator can revoke it.

**Test.** `TestNodeRejoinsWithATokenThatExpiredAfterTheBackup`.
`TestNodeRejoinsAfterTheRevocationOfItsTokenIsRepeated` is expected to fail, and shows what remains.
