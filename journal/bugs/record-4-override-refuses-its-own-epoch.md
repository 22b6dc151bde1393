# record-4: an override failed on its own epoch if most coordinators had empty disks

**Found by** a model that tested the fix of [operator-5](operator-5-excluded-coordinator-overwrites-override.md), which caused it.

**Cause.** The holder of the replicas needs no empty member, so it finished and announced the epoch before the command had called the others.

**Fix.** A coordinator accepts an epoch equal to the highest that it knows, once. Replicas that already have that epoch do not join. There is no cost.

**Test.** `TestEmptyMemberAcceptsAnOverrideThatHasAlreadyFinished`.
