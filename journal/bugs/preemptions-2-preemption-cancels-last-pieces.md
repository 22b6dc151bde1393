# preemptions-2: preemption canceled the last pieces of a segment

**Found by** a model that tested the fix of duplicates-2. Six holders failed while segments had eight pending writes to slow targets,
which left 28 pieces. A drain then put other segments at a health of 27. They preempted the first ones, and 19 of 52 objects were lost.

**Cause.** Preemption only compared the two healths, although the pieces of exiting nodes are readable and do not count.

**Fix.** A segment below a health of 35, the minimum of an upload, is never preempted. The scenario then lost no object, and neither did
those of duplicates-1 and duplicates-2, in one run each.

Holders that have failed count until they are offline, and a test lost at least 13 of 18 segments to preemptions in that time. So 35 holders must also
have served a probe of one share in the last 3 s. All jobs share the result for a node, and a job's probes back off from 2 s to 16 s.

**Tests.** `TestMemoryPressureKeepsTheWritesOfUnrecoverableSegments` and `TestMemoryPressureKeepsTheWritesOfSegmentsWhoseFailedHoldersAreOnline` fail without the fix.
They run in virtual time. On a slow machine, the last jobs of their set-up had preempted the first ones.

**Cost.** A preemption takes a second longer, and reads up to 4 KiB from each holder, within the bandwidth limit. Stragglers below a health of 35 keep their
memory (preemptions-4).

**Limit.** A holder that fails within those 3 s still counts. A probe shows that a node serves one piece, not that it has the piece of every segment.

**Replaced.** [Separate delivery](../repair-delivery.md) has removed this mechanism and its unit tests. The scenarios remain in `internal/coordinator/repair`.
Only a worker without room in its spool now drops pieces. `TestFullSpoolKeepsThePendingPiecesOfUnrecoverableSegments` fails if it drops the last ones.
