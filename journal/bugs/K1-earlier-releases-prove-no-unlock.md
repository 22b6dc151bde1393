# K1: the unlock trusted coordinators and nodes of v0.4.0

**Found by** a model that read the design. Cut-off old coordinators could replace many nodes, and then acknowledge writes after the unlock, if they or the nodes ran v0.4.0.

**Cause.** Those programs report no joins or departures, and the unlock took that for none.

**Fix.** A follower counts only if it reports a number of changes, which only a cluster at feature version 5 announces. Otherwise the unlock needs `--old-coordinators-stopped`. That replaces the separate quorum for v0.3.0.
The restored cluster receives the same messages whether or not such a history has replaced its nodes, so no check can accept one and refuse the other.

**Cost.** Until the coordinators and three quarters of a large fleet are upgraded, an operator who cannot stop the old coordinators cannot unlock safely. The flag also skips the wait for the nodes, so a false statement loses more than the earlier check did.

**Tests.** `TestUnlockCoversEveryFleetOfTheLostHistory`, and `TestVersion1NodesFollowARestore` on separate processes.
