# placement-random-fleets: repair did not converge or dropped vetted pieces where both caps bind

**Found by** `TestUploadsAndRepairsInRandomFleets`, which a model wrote because placement fixes kept causing regressions. It runs the selection, the repair policy and a shard's
state machine through six random changes of a fleet. `-fleets N` runs more seeds. These are finds of a simulation, and were not repeated on processes.

| Find | Cause | Fix |
|---|---|---|
| A segment at a health of 58 or 59 stayed queued, in 2 of 12,000 fleets. | The checker counted 6 targets in one order, and the worker always found fewer in another. | The worker also accepts fewer if they reach 60. |
| Repair left 26 to 28 vetted pieces. | Retention assumed the best placement on vetted nodes, and that no unvetted holder uses their room. | It assumes the worst, less the segment's unvetted holders. |
| A job lowered the health by 1 or 2. | See [placement-2](placement-2-exit-moves-vetted-pieces-to-unvetted-nodes.md). | Targets beyond one cap precede those beyond both. A move that has only the latter still lowers it, but loses no piece. |
| A repair stopped at 27 vetted pieces in seed 25831, where every further vetted node exceeds both caps. | Such a piece can lower the health by 1, so repair took none. | It takes them up to 29 if its other writes compensate for that and still reach 60. |
| Seed 6997 ended with 25 vetted pieces. | Every further vetted node exceeded both caps, and a repair assumes that each such piece lowers the health. | The moves of [placement-5](placement-5-outage-replaces-vetted-pieces.md) compute the exact health, and add the rest. |
| Seed 9917 stayed queued at a health of 58. | The checker assumed targets because the nodes could hold a new segment, but both caps left this one none. | Where owners can block a segment, the checker counts its targets. Without one it queues nothing, and with under 6 the worker accepts any number. |
| In seeds 133126 and 139134, a shard refused every piece of an urgent repair. | It could replace only excess slots, and all its targets exceeded the caps too. | Such a repair waits for a target within the caps, or for the end of the offline grace. |

**What remains.** Of the seeds from 210,000 to 229,999, one fails. The list also has those of earlier runs. None loses a piece. Any change of the selection changes which seeds show a case.

- 47907 and 55034: one owner has all vetted nodes, and the rule of [holders-1](holders-1-new-nodes-remove-owner-cap.md) refuses an upload although no node is full.
- 228265: an upload that meets the survival rules has 13 pieces beyond the caps, where the test expects none. The cause was not examined.
- 42618: [placement-6](placement-6-retention-replaces-offline-slots.md). Since the fix of [spread-6](spread-6-drain-concentrates-partly-filled-segments.md), 10137 shows it too, as the only failure of the first 25,000.

The segment of seed 9917 stays at 58. Its only nodes within the caps are offline or full, and [full nodes raise no owner cap](caps-1-full-nodes-remove-owner-cap.md).

**Not covered.** Shared subnets, other settings than the defaults, and moves for vetting.

**Since the [survival model](../survival-model.md).** Any change of the selection changes the seeds. None of the first 15,000 fails.
