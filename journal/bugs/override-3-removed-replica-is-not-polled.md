# override-3: excluded coordinators could lead their old history after an override

**Found by** the replication simulation, at 1 of 5,000 fresh seeds with overrides (901849).

**How it showed.** A leader removed a member's lost replica, and all crashed before it had added the new one. An override continued from that
member's old replica. The two excluded voters later started, polled only each other, and elected a leader of the superseded history.

**Cause.** Between those two changes, the member was neither in the configuration nor among its absent members.

**Fix.** From feature version 3, the removal of a lost replica lists its member as absent, so a cold start polls it.

**Sibling (K10).** A configuration that an earlier version wrote lacks that entry. So a cold start of a group with fewer voters than are assigned to it also polls the assigned ones.

**Cost.** A cold start between the two changes waits for that member, as one before or after them does. So [can one](order-2-cold-start-waits-for-added-coordinators.md) while the replica count is being raised. The case was not reproduced on separate processes.

**Test.** `TestExcludedMembersPollTheMemberWhoseLostReplicaTheyHaveRemoved` scripts the scenario with both configurations, and fails without either fix. An earlier test replayed the seed, which stopped reaching the bug at 4af948b6.
