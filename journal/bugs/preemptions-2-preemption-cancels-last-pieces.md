# preemptions-2: preemption canceled the last pieces of a segment

**Found by** a model that tested the fix of duplicates-2. Six holders failed while segments had eight pending writes to slow targets,
which left 28 pieces. A drain then put other segments at a health of 27. They preempted the first ones, and 19 of 52 objects were lost.

**Cause.** Preemption only compared the two healths, although the pieces of exiting nodes are readable and do not count.

**Fix.** A segment below a health of 35, the minimum of an upload, is never preempted. The scenario then lost no object, and neither did
those of duplicates-1 and duplicates-2, in one run each.

**Test.** `TestPreemptionKeepsTheWritesOfUnrecoverableSegments`.

**Cost.** Stragglers below that health keep their memory while other urgent repairs wait.

**Limit.** Holders that have failed count until they are offline. By the code, seven of them could make a preemption lose a segment. That was not tested.
