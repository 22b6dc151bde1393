# scale-8: a restart of the control leader ended the emergency limit

**Found by** a model that tested the product. After one graceful restart, 15 s of repair became 14 hours.

**Cause.** Only the leader's memory had the fact that the backlog had exceeded a day. Reports that were 3 s late also cleared it.

**Fix.** The leader states it to each reporting shard, and the shards' coordinators repeat it for a minute, also to the next leader. A late report keeps it as long.

**Test.** `TestLargeBacklogOutlastsAFailoverAndAPauseButNotItsEnd` fails without the fix.

**What remains.** The fact is not replicated, so a restart of all coordinators at once still ends the emergency once under a day of work is left.
