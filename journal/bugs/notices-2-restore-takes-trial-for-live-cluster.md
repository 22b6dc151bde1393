# notices-2: a restore took a running trial for the live cluster

**Found by** a model that tested the fix of [procedures-2](procedures-2-trial-of-older-backup-takes-nodes.md). The live coordinators were down, and a
trial ran at the address of a removed one. A real restore at a member's address then refused all nodes until a join token was created.

**Cause.** `cluster restore` compared its addresses with the members of any cluster that answered at an address of the backup.

**Fix.** The answer counts as none if it comes from a restore that is newer than the backup and the secrets, lacks the fleet, and was confirmed
neither by a live coordinator nor by a join token. The live coordinators then make the comparison when they return.

**Rejected.** To ignore every newer incarnation without the fleet would also ignore a live cluster in an outage after an override.

**Cost.** A real restore in that state is ignored too, unless `--dir` has the secrets that it wrote, as the manual requires.

**Test.** `TestRestoreDoesNotTakeATrialForTheLiveCluster`, on separate processes.
