# known-58: the fault test had loosened checks and gaps

The journal and the history recorded them. A model that had not written the checks read each.

**Justified.** `cheater_caught` accepts the recovery of a cheater that has no piece left, since no read can test it. The preload
draws again after a refusal, and the final put uses a new SDK client. Neither is under test there. A `containment.deadline` of 30
s is stricter for honest nodes.

**Closed.** `Forbidden` is transient only after a clock jump. `good_piece_kept` excuses only a region's excess. Repair progress
covers the restore. [Scenarios](../fault-testing.md#scenarios) have six damaged holders, bit flips and overrides, and in those
overrides the cheaters that drop, stall and corrupt run during the reconciliation.
`TestUrgentRepairStaysUnderTheLimitAndIsCounted` covers the cap of urgent repair, and the byte counters that the progress check
trusts.

**Left.** The restore of the random schedule stops the cheaters, because a stalling one adds about 40 s to each run. The
availability floor is 50%, because the client of a dead gateway fails quickly and so makes many calls. Overload, lost directory
operations and bit rot on coordinators are not in the schedule.

The node that disappeared in seed 7045 has not disappeared again, and no cause is known.
