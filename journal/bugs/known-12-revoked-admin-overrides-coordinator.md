# known-12: a revoked admin could override a coordinator that lacked the revocation

**Found by** a model that read the code. An override needs no quorum, and its incarnation supersedes the real cluster.

**What prevented it.** `RevokeCertificate` fails for an admin until every unrevoked coordinator has confirmed the revocation.

**The bug.** That confirmation covered only memory. A coordinator that crashed within a minute restarted with its last flush, and without a
quorum it could not apply its log. So it lacked a revocation that had been acknowledged.

**Fix.** A coordinator flushes the revocation before it confirms it, as described for [operator-8](operator-8-crash-after-unlock-restores-lock.md).

**Second fix.** While that command failed, the thief was still an admin to the coordinator that was cut off. A second credential had been rejected, because it
could be stolen too. That was wrong for the key of the certificate authority, whose theft already compromises everything. Each request of an override now needs
its signature over the recipient, the epoch and the excluded members. The signature is gRPC metadata, so the admin log does not record it.

**Cost.** An override needs the cluster's secrets, as a restore does.

**Tests.** `TestOverrideNeedsTheSignatureOfItsRequestByTheAuthority`, and on separate processes `TestUnlockAndRevocationSurviveACrash` and
`TestRevokedAdminCannotOverrideACoordinatorThatLacksTheRevocation`.
