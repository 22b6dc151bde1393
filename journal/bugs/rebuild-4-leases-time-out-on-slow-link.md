# rebuild-4: on a link of 10 Mbit/s, leases timed out and the order was lost

**Found by** a model that tested the product. Up to 68% of the lowest segments had gained no piece after 1,500 healthier repairs.

**Cause.** Each request asked for up to 8,192 records, which did not arrive within 2 s. The shard kept the lost segments leased, so the next request got healthier ones.

**Fix.** A timeout lowers the size of the worker's batches to an eighth, and fast responses raise it again. A worker that has had no timeout is not limited.
A longer timeout was rejected: a lease expires after 3 s without a renewal, which needs its response.

**Test.** `TestWorkerOnASlowLinkLeasesBatchesThatArriveInTime` fails without the fix.

**Remainder.** In one of three later runs, on an overloaded machine, 22 requests timed out and 84% of the lowest segments waited behind 2,149 other repairs. The cause was not traced.
