# rebuild-4: on a link of 10 Mbit/s, leases timed out and the order was lost

**Found by** a model that tested the product. Up to 68% of the lowest segments had gained no piece after 1,500 healthier repairs.

**Cause.** Each request asked for up to 8,192 records, which did not arrive within 2 s. The shard kept the lost segments leased, so the next request got healthier ones.

**Fix.** A timeout lowers the size of the worker's batches to an eighth, and fast responses raise it again. A worker that has had no timeout is not limited.
A longer timeout was rejected: a lease expires after 3 s without a renewal, which needs its response.

**Test.** `TestWorkerOnASlowLinkLeasesBatchesThatArriveInTime` fails without the fix.

## The first batches

The scenario still failed in 3 of 4 runs, with 50 to 82% of the lowest segments waiting behind 1,500 others. A trace of each batch showed why.

**Cause.** Before the first timeout, three loops asked for all 20,000 records at once. The worker repaired the 2,300 to 3,200 that arrived within 2 s, which had any health. No further request for work
succeeded for 37 to 47 s. The likely reason is that the canceled responses still filled the sockets to the coordinators, which now shared the link with 60 nodes.

**Fix.** If a batch of over 512 segments has a timeout, and most of its requests took over a second, the worker gives up all of it. It leases nothing for 4 s, in which those leases expire,
and starts again with 64 segments. Starting every worker with small batches was rejected, because it would slow the start of each storm on fast links.

**Test.** `TestSegmentsOfALostResponsePrecedeHealthierOnesOfALargeBatch` fails without the fix. The scenario passed in 5 of 5 runs, and in a traced one the next request succeeded after 6 s.

**Cost.** A worker pauses its leases for 4 s if most shards of such a batch have no leader, or are that slow.

**Remainder.** While reads fill the link, about a third of the small requests time out too. Their segments wait 3 s each time, and healthier ones can pass them: the last of the lowest segments
followed 41 to 1,560 others in five runs. `TestSegmentsOfALostResponsePrecedeHealthierOnesOfASmallBatch` is the expected failure.
