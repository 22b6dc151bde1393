# record-7: a Go client's excess listings failed as an outage

A model that tested the product found it. Of 2,500 concurrent `List` calls, over 2,300 failed with `ErrUnavailable`, within 47 s.

**Cause.** Each listing calls every shard. The calls beyond a connection's 1,024 streams timed out inside the client, where no coordinator could refuse them.

**Fix.** A client without a role certificate runs 2,048 calls of listings at a time. A listing that waits `MetadataTimeout` for its turn gets
`ErrResourceExhausted`. A shorter wait would refuse bursts that succeed.
Bulk deletions share that limit. New operations on one key have a separate one of 2,048.

**Test.** `TestExcessListingIsRefusedAsOverload`. On separate processes, 1,118 listings succeeded and 1,382 were refused, within 15 s.
`TestExcessDeletionsAndReadsAreRefusedAsOverload` covers the other calls:

| Concurrent calls | `ErrUnavailable` before | `ErrUnavailable` after | `ErrResourceExhausted` after |
|---|---|---|---|
| 1,500 `DeleteMany` of 400 keys | 1,496 | 0 | 975 |
| 100,000 `Delete` | 77,847 | 0 | 19,803 |
| 200,000 `Head` | 43,409 | 0 | 0 |

**Cost.** With 128 shards, a client runs 16 listings or large deletions at a time. They keep their permits during an outage or
a wait for the rate limit, so an excess is refused then too.
