# known-12: a revoked admin could override a coordinator that lacked the revocation

**Found by** a model that read the code. An override needs no quorum, and its incarnation supersedes the real cluster.

**What prevented it.** `RevokeCertificate` fails for an admin until every unrevoked coordinator has confirmed the revocation.

**The bug.** That confirmation covered only memory. A coordinator that crashed within a minute restarted with its last flush, and without a
quorum it could not apply its log. So it lacked a revocation that had been acknowledged.

**Fix.** A coordinator flushes the revocation before it confirms it, as described for [operator-8](operator-8-crash-after-unlock-restores-lock.md).

**What remains, and why no fix is possible.** While the command fails, the thief is still an admin to the coordinator that is cut off. That
coordinator has the same disk and receives the same messages as one whose peers were destroyed before any revocation, and whose operator uses that
bundle. It must accept the override then, so it accepts both. A second credential for overrides only moves the problem to the theft of that one.
The other coordinators could refuse the resulting history, but nodes and clients know no revocations, and must follow a real override without asking
the coordinators that it excludes.

No acknowledged revocation is violated: the command reports that this admin can still override. The manual says to stop that coordinator and revoke
its certificate, after which the others close its connections.

**Test.** `TestUnlockAndRevocationSurviveACrash`, on separate processes.

**Expected failure.** `TestRevokedAdminCannotOverrideAPartitionedCoordinator` shows that a coordinator that lacks a committed revocation
authorizes the call. It does not run the override.
