# runbook-5: an interrupted and repeated override left the access lock open to every admin and coordinator

**Found by** a model that followed the manual. Another admin created a key and ended the lock, and an excluded coordinator led a group.

**Cause.** The first entry of the new history stores a lock that names no admin. The command named one only if the control group had no leader.

**Fix.** It also does so if the lock names none. There is no cost.

**Test.** `TestRepeatedOverrideLocksOutTheOtherAdmins`, on separate processes.
