# runbook-3: `coordinator wait` failed for a healthy cluster after a move of all coordinators

**Found by** a model that followed the manual. The command dialed the former addresses until its timeout.

**Cause.** A starting coordinator lists the former addresses for up to 3 s. `Router.GetTopology` polled only that list, and never a seed again.

**Fix.** If a member does not answer, the router polls its seeds too. There is no cost while all members answer.

**Test.** `TestRepeatedTopologyFollowsAMoveOfAllMembers`.
