# quorum-1: long after an override, a cold start waited for a member that had never run

**Found by** a model that tested the fix of [operator-5](operator-5-excluded-coordinator-overwrites-override.md), which caused it. After a
completed override, an `add` of a stopped coordinator and a restart of all others, 32 of 32 requests gave 503.

**Cause.** A poll waited for every intended member if the epoch was not 0, and the epoch never returns to 0.

**Fix.** The forced configuration lists the members that it leaves out, and a member leaves that list when it gets a replica. A poll waits
only for those. It costs one field in the configuration.

**Test.** `TestColdStartAfterCompletedOverrideIgnoresUnstartedMember`.
