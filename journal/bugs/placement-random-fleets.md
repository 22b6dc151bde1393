# placement-random-fleets: repair did not converge or dropped vetted pieces where both caps bind

**Found by** `TestUploadsAndRepairsInRandomFleets`, which a model wrote because placement fixes kept causing regressions. It runs the selection, the repair policy and a shard's
state machine through six random changes of a fleet. `-fleets N` runs more seeds. These are finds of a simulation, and were not repeated on processes.

| Find | Cause | Fix |
|---|---|---|
| A segment at a health of 58 or 59 stayed queued, in 2 of 12,000 fleets. | The checker counted 6 targets in one order, and the worker always found fewer in another. | The worker also accepts fewer if they reach 60. |
| Repair left 26 to 28 vetted pieces. | Retention assumed the best placement on vetted nodes, and that no unvetted holder uses their room. | It assumes the worst, less the segment's unvetted holders. |
| A job lowered the health by 1 or 2. | See [placement-2](placement-2-exit-moves-vetted-pieces-to-unvetted-nodes.md). | Targets beyond one cap precede those beyond both. A move that has only the latter still lowers it, but loses no piece. |
| A repair stopped at 27 vetted pieces in seed 25831, where every further vetted node exceeds both caps. | Such a piece can lower the health by 1, so repair took none. | It takes them up to 29 if its other writes compensate for that and still reach 60. |

**What remains.** Four of 50,000 seeds fail. None loses a piece. Any change of the selection changes which seeds show a case.

- 6997: after the loss of one of two vetted regions, a repair raises 11 vetted pieces only to 25, because the others would exceed both caps and a health of 60 takes precedence.
- 9917: both caps leave a segment at 58 no target, but the checker queues it, because the nodes could hold a new segment. Its jobs read nothing. Counting the targets in the checker's order could instead skip possible repairs.
- 47907: one owner has all vetted nodes, and the rule of [holders-1](holders-1-new-nodes-remove-owner-cap.md) refuses an upload although no node is full.
- 42618: a repair that replaces offline slots ends at 61 instead of 60.

**Not covered.** Shared subnets, other settings than the defaults, and moves for vetting.
