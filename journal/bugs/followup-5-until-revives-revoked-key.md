# followup-5: --until revived a key whose revocation the archive had

**Found by** a model testing the product.

**Effect.** The leaked key whose damage the restore undid worked again.

**Cause.** The restore read nothing after its point.

**Fix.** It loads the last control state of each later history, and repeats and prints its revocations, rotations and suspensions. It only removes access, so it also repeats a thief's revocations, and a customer who rotated a key needs a new one. Later retentions and legal holds are still lost.

**Test.** `TestRestorationWithdrawsWhatALaterStateHasWithdrawn` and `TestRestoreToAnEarlierPointKeepsLaterRevocations`.

**Sibling,** found by reading. Damage after the point made it use an earlier state, and say nothing. It now warns, as `TestDamageAfterTheRestorePointIsNamedAsALossOfRevocations` shows.

**What remains.** A revocation after the archive's end is lost like any other write, so [the access lock](../access-lock.md) asks the operator to repeat it.
`TestRestoreKeepsARevocationFromAfterTheEndOfItsBackup` is the expected failure. Compare two executions that differ only in a revocation just before all coordinators are destroyed. Unless the
revocation waited for a copy outside them, the restore has the same input in both, and must keep the key in one. So a fix must make revocations wait, or fail, while that copy is unavailable:

| Option, by reasoning | Why it was rejected |
|---|---|
| Acknowledge after the next restore point | A cluster with only full backups, or with a stopped continuous one, could confirm no revocation |
| Acknowledge after a quorum of the nodes has saved it | Any customer could make 20,000 nodes sync a file, and no revocation would work in an outage of the fleet |
| Revoke every key at a restore | Locks out all customers. `admin secrets revoke-keys` does that on request |
