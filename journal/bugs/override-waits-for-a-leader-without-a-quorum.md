# An override right after the loss of the quorum waited two minutes, and failed

**Found by** the durations of two tests of overrides, which both took 136 s. They repeat the command until it succeeds, so they passed.

**Cause.** A survivor that led the control group still reported itself as the leader, until its election timeout. The command therefore skipped that group,
and then waited for its leader until the command's own timeout.

**Fix.** The command first waits until no group has a leader of whose voters at most half are active. Counting
those that answer was not enough, since a restarted one does not vote. That wait ends after 15 s, because a joint configuration
can have a quorum with half of its voters.

**Test.** `TestOverrideWaitsUntilALeaderWithoutAQuorumHasSteppedDown`.
