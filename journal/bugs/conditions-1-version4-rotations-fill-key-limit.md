# After the upgrade, the rotations of v0.4.0 filled an account's limit of keys

**Found by** a model that tested the fix of [rotation-4](rotation-4-evicted-key-cannot-be-revoked.md), which caused it.

**Symptom.** A key had rotated itself 1,010 times under v0.4.0. After the upgrade, its account could create and rotate no key.

**Cause.** Those IDs share no lineage, so every predecessor's record was kept, and counted toward the limit.

**Fix.** Such a record does not count while it is invalid and needed. No further one can arise, so an account has at most twice its limit of records.
Evicting them last was rejected, because a thief could then still make the cluster forget a key that was stolen before the upgrade.

**Test.** `TestPredecessorsOfVersion4DoNotFillTheKeyLimit`.
