# operator-8: a crash up to a minute after `access unlock` brought the lock back, and the cluster did not recover

**Found by** a model that tested the operator's procedures.

**How it showed.** After an override, an unlock and the return of the excluded coordinators, all five were killed. One survivor then refused
the three others with "access is locked", and the control group stayed without a leader.

**Cause.** A restarted replica has the state of its last flush, and applies nothing until the other members have answered it. That state had the
lock, which refuses the replication calls of the coordinators that it does not name.

**Fix.** Two parts, of which each closes a different case.

- A change of the lock or of the revoked certificates is flushed at once, and before the coordinator confirms it to the leader. So a crash of
  all coordinators keeps the unlock.
- An unlocked coordinator lists its unrevoked members in its answers to the identity exchange. A locked replica that is behind it accepts the
  replication calls of those members, and nothing else. So it learns of an unlock that it missed, while a revocation that it missed still holds.
  Only answers count: they come from a coordinator's address, whereas anyone with a stolen certificate can send a request.

**Rejected.** Exempting replication from the lock, even only on a replica without a leader, admits a coordinator whose revocation was lost.

**Cost.** One flush of the state store for each such change, and a list of names in each answer.

**Tests.** `TestLockedReplicaLearnsOfTheUnlockFromAnAnswer`, `TestCertificatesAreRefusedWhileARevocationMayBeMissing` and
`TestUnlockAndRevocationSurviveACrash`.
