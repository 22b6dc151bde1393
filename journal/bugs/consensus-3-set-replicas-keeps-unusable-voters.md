# consensus-3: `set-replicas` demoted working voters and kept one that stored nothing

A model that tested the product found it. Of five coordinators one was dead, and one sent gossip but acknowledged nothing. `set-replicas 3` stopped half of the shards.

**Cause.** The leader counted each voter whose gossip arrived and that lacked at most 1,024 entries, which an idle group takes 17 minutes to write. Voters that
died a second before the command counted too.

**Fix.** `isWorking` is the one test for claims and plans: the replica has recovered, is not suspected, and has what was committed one to two seconds ago. A change of
voters also needs a quorum that has acknowledged an entry from after the membership changed. That closes the window which any threshold on the lag leaves.

**Cost.** The first change of voters after a command waits up to a second for the next entry.

**Tests.** `TestReductionOfReplicasKeepsAQuorumOfWorkingVoters` and `TestReductionCountsNoVoterThatFailedJustBeforeIt`.
