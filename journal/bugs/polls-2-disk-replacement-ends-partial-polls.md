# polls-2: the replacement of a disk ended partial polls

**Found by** a model that tested [partial polls](../partial-polls.md). While one coordinator was demoted, another returned with an empty disk. A later outage and a restart stalled every group.

**Cause.** Its removal and promotion were single steps, which clear the permission. Only a group with five voters planned a new one.

**Fix.** A group with an even number of voters and an unreachable intended voter commits its configuration again, with the permission. Every replica that stores that entry
knows that the last change of voters is committed, so no quorum of the earlier voters can elect a leader.

A member whose disk has hung for 26 s now counts as unreachable too. That alone did not help: it answers heartbeats, so the leader stayed, and voters with a
leader do not complete a poll. A leader without a quorum for the grant now steps down.

**Tests.** `TestReplacedDiskBesideADemotedVoterKeepsPartialPolls` and `TestRestartBesideADeadMemberAndAHungDiskStallsNoGroup`.
