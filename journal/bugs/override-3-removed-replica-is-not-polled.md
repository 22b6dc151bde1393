# override-3: excluded coordinators could lead their old history after an override

**Found by** the replication simulation, at 1 of 5,000 fresh seeds with overrides (901849).

**How it showed.** A leader removed a member's lost replica, and all crashed before it had added the new one. An override continued from that
member's old replica. The two excluded voters later started, polled only each other, and elected a leader of the superseded history.

**Cause.** Between those two changes, the member was neither in the configuration nor among its absent members.

**Fix.** From feature version 3, the removal of a lost replica lists its member as absent, so a cold start polls it.

Before that version is active the case remains, as seed 1102948 shows in a simulated group at version 1.

**Cost.** A cold start between the two changes waits for that member, as one before or after them does. The case was not reproduced on separate processes.

**Test.** `TestExcludedMembersPollTheMemberWhoseLostReplicaTheyHaveRemoved` scripts the scenario, and fails without the fix. An earlier test replayed the seed, which stopped reaching the bug at 4af948b6.
