# known-12: a revoked admin could override a coordinator that lacked the revocation

**Found by** a model that read the code. An override needs no quorum, and its incarnation supersedes the real cluster.

**What prevented it.** `RevokeCertificate` fails for an admin until every unrevoked coordinator has confirmed the revocation.

**The bug.** That confirmation covered only memory. A coordinator that crashed within a minute restarted with its last flush, and without a
quorum it could not apply its log. So it lacked a revocation that had been acknowledged.

**Fix.** A coordinator flushes the revocation before it confirms it, as described for [operator-8](operator-8-crash-after-unlock-restores-lock.md).

**What remains.** While the command fails, the thief is still an admin to the coordinator that is cut off. That coordinator cannot tell the thief
from an operator who has lost the majority. The manual says to stop it and revoke its certificate, after which the others close its connections.

**Test.** `TestUnlockAndRevocationSurviveACrash`, on separate processes.

**Expected failure.** `TestRevokedAdminCannotOverrideAPartitionedCoordinator` shows that a coordinator that lacks a committed revocation
authorizes the call. It does not run the override.
