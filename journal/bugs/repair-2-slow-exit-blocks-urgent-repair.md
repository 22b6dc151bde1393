# repair-2: the exit of one slow node blocked the urgent repair of its segments

**Found by** a model that tested the product. While a node with a 2 Mbit/s uplink was drained, a regional loss and three times six more failures
destroyed 412 of 1,000 objects.

**Cause.** A segment that was leased for a move stayed leased whatever its health, and a move reads from one node only.

**Fix.** The queue remembers the rank at which a segment was leased. When a move or a salvage attempt gets a lower rank, the segment waits for a worker
again, and the next renewal tells the previous one to stop reading. A lease that is restored after a failover gets the same check. A salvage attempt
that stores pieces keeps its lease, or its own success would cause a second job. Slow repairs are in [repair-4](repair-4-slow-worker-keeps-urgent-leases.md).

**Test.** `TestUrgentRepairPreemptsAMoveFromASlowNode` fails without the fix. In the original scenario no object was lost.

**Cost.** A copy in progress is discarded.
