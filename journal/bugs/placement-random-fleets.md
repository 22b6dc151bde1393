# placement-random-fleets: repair did not converge or dropped vetted pieces where both caps bind

**Found by** `TestUploadsAndRepairsInRandomFleets`, which a model wrote because placement fixes kept causing regressions. It runs the selection, the repair policy and a shard's
state machine through six random changes of a fleet. `-fleets N` runs more seeds. These are finds of a simulation, and were not repeated on processes.

| Find | Cause | Fix |
|---|---|---|
| A segment at a health of 58 or 59 stayed queued, in 2 of 12,000 fleets. | The checker counted 6 targets in one order, and the worker always found fewer in another. | The worker also accepts fewer if they reach 60. |
| Repair left 26 to 28 vetted pieces. | Retention assumed the best placement on vetted nodes, and that no unvetted holder uses their room. | It assumes the worst, less the segment's unvetted holders. |
| A job lowered the health by 1 or 2. | See [placement-2](placement-2-exit-moves-vetted-pieces-to-unvetted-nodes.md). | Targets beyond one cap precede those beyond both. A move that has only the latter still lowers it, but loses no piece. |

**What remains.** Of 30,000 seeds, 25831 fails. A repair stops at 27 vetted pieces there, because every further vetted node exceeds both caps.

**Not covered.** Shared subnets, other settings than the defaults, and moves for vetting.
