# points-3: a restore revived a key that was revoked while a shard had no leader

**Found by** a model that tested the fix of followup-5.

**Effect.** The archive had the revocation, and the key worked after the restore.

**Cause.** Only later restore points were read, and an outage adds checkpoints that are none.

**Fix.** The control state is taken from any later checkpoint. Those that `--max-size` or a full disk has dropped during the outage are still lost.

**Test.** `TestControlStateAfterTheLastRestorePointIsVisited`.
