# scale-8: a restart of the control leader ended the emergency limit

**Found by** a model that tested the product. After one graceful restart, 15 s of repair became 14 hours.

**Cause.** Only the leader's memory had the fact that the backlog had exceeded a day. Reports that were 3 s late also cleared it.

**First fix.** The shards' coordinators repeated the fact to the next leader. A restart of all of them still ended the emergency.

**Fix.** From feature version 5, the leader stores the fact in the control group. The next one applies it to the first injured segments that shards report within
10 minutes. A late report keeps it for a minute.

**Tests.** `TestLargeBacklogOutlastsARestartOfAllCoordinatorsButNotItsEnd`, `TestLargeBacklogOutlastsAFailoverAndAPauseButNotItsEnd`.
