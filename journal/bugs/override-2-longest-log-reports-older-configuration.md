# override-2: an override could drop a committed entry that a remaining coordinator held

**Found by** the replication simulation, at 1 of 5,000 fresh seeds with overrides (902603).

**How it showed.** All coordinators crashed just after a group had changed its replicas. A learner knew that the change was committed. A voter held
the change and one more committed entry, but the crash had lost its commit index. The override continued from the learner.

**Cause.** The best log was chosen first by the configuration that its replica knew to be committed, and only then by its last entry. That order
is needed for the old disk of a sole voter, whose later entries belong to another history.

**Fix.** A replica that has joined an override also reports the later configurations in its log. One that any replica knows to be committed counts.

**Rejected.** Letting a replica raise its commit index from the replies. The others could choose from its earlier reply, and two would start a history.

**Cost.** One field in the poll reply. The case was not reproduced on separate processes.

**Test.** `TestOverrideChoosesTheLongestLogAlthoughItsCommitIndexIsLost` scripts the scenario, and fails without the fix. An earlier test replayed the seed, which stopped reaching the bug at 4af948b6.
