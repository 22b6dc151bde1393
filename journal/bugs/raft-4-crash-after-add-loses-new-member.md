# raft-4: a crash of all coordinators just after add stopped the cluster

**Found by** a model that tested the product. The founders waited for a poll reply from the new member, which they did not know.

**Cause.** The member list came from the flushed state, and the configurations from the log. The simulation missed it because each process knew every address.

**Fix.** A starting node takes the member list from the committed part of its control log, and the commit of a membership change is synced
at once. It costs one sync per change.

**Test.** A simulated process now reaches only the members in its file and in its member list. `TestTotalCrashDuringAdditionKeepsNewMember`
fails in 13 of 20 seeds on the previous code. With this model and the check of [raft-1](raft-1-new-leader-refuses-snapshot.md), that code
also fails 11 of the 60 seeds of `TestGuaranteesHoldUnderFaults`. Neither needs the sync, which `TestCommitOfAMembershipChangeSurvivesATotalCrash` covers.
