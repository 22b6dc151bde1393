# scale-9: with a change of leader every 11 s, dead nodes never went offline

**Found by** a model that tested the product. For 120 s, 36 dead nodes stayed healthy and nothing was repaired.

**Cause.** A leader passed on only the nodes that had been idle for half of the timeout, and only that half. A shorter term passed on nothing.

**Fix.** A leader passes on each node's idle time, up to half of what the node had left when the term began. So the time accumulates, and a node whose
last heartbeat is newer than the list still gets 15 s. The probe of a mass outage takes 9 s, and is shortened after terms that were too short for it.

**Test.** `TestDeadNodesGoOfflineHoweverShortTheTermsAre`, with terms of 2 to 14 s, fails without the fix.

**Cost.** Early in a term the list has every node, about 6 bytes each, once a second for each follower. Time without a leader does not count.
