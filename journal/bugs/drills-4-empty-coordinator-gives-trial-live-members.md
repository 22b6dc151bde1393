# drills-4: an empty coordinator gave a trial restore the live members, which the trial then stopped

**Found by** a model that tested restores. A trial ran at the address of a replaced coordinator. A coordinator was added to the live cluster, or
got a new disk. Within 12 s every live coordinator had written `SUPERSEDED`.

**Cause.** The new bundle still listed the replaced member. An empty coordinator states no cluster ID, so the trial accepted its stream, and
adopted the live member list from it. The trial then called those members, and did not tell them that it awaited a join token.

**Fix.**

- A coordinator with a cluster ID takes no member list from a stream without one.
- A sender states its cluster ID once it has one, and a receiver compares the IDs at every batch. It ends the stream of an earlier release instead.
- A cluster that awaits a join token says so when it calls, and supersedes no other.
- A possible trial uses an announced address only if its own cluster ID answers there. It took an empty live coordinator for its stopped
  member of that name.

**Failed attempt.** A sender that reconnected with its new ID lost the acknowledgement of its first snapshot, which was then sent again.
`TestSnapshotIncludesTheWritesThatTheLogDropsDuringItsTransfer` failed in 2 of 6 runs.

**Cost.** An empty coordinator reconnects every 2 s while it sends a member list that the receiver lacks. Until a restored cluster is
confirmed, it finds a member that has both moved and lost its disk only by `replace` or an edit of the files.

**Tests.** `TestMembershipCrossesNoClusterBoundaryThroughAnEmptyCoordinator`, `TestStreamOfAnotherClusterEndsOnceTheReceiverHasAClusterID` and
`TestRestoreThatAwaitsAJoinTokenSupersedesNothing`. On separate processes, `TestTrialDoesNotTakeAnEmptyLiveCoordinatorForItsMember`.
