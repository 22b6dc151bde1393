# procedures-5: a restart during the access lock left no leader, although all coordinators ran

**Found by** a model that tested the fix of [operator-5](operator-5-excluded-coordinator-overwrites-override.md), which caused it.

**Cause.** The restarted survivor polled the excluded members, the lock refused their replies, and the unlock needs a leader.

**Fix.** The exchange of identities passes the lock. A locked-out member that answers there with a lower incarnation has no later history with a
customer's write, so the poll does not wait for it. One that does not answer is still awaited. There is no cost.

**Rejected.** Not polling locked-out members at all would trust a restarted disk without evidence.

**Test.** `TestSurvivorRestartsWhileTheLockRefusesTheOthers`, on separate processes.
