# order-2: a restart of all voters waited for added coordinators that never ran

**Found by** a model that tested the fix of [K10](override-3-removed-replica-is-not-polled.md). Three coordinators had a replica count of 5, and two more were added but not started. After a restart of the three, no group had a leader.

**Cause.** A group with fewer voters than assigned polls the assigned ones, because an earlier release may have removed the lost replica of one without a record.

**Fix.** A configuration that still has every replica ID that was issued has removed none, and polls only its own members. The script passes on separate processes.

**What remains.** A group that has ever removed a replica, had an override, or was founded on only some of the members still waits in that state, as for any member that stays down at a cold start. Start the added coordinators.
A test of the group's feature version was rejected: a configuration can be older than that version, so it would reopen K10, which loses writes.

**Test.** `TestColdStartOfAGrowingGroupIgnoresUnstartedMembers`.
