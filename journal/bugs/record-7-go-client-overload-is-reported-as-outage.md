# record-7: a Go client's excess listings failed as an outage

A model that tested the product found it. Of 2,500 concurrent `List` calls, over 2,300 failed with `ErrUnavailable`, within 47 s.

**Cause.** Each listing calls every shard. The calls beyond a connection's 1,024 streams timed out inside the client, where no coordinator could refuse them.

**Fix.** A client without a role certificate runs 2,048 calls of listings at a time. A listing that waits `MetadataTimeout` for its turn gets
`ErrResourceExhausted`. A shorter wait would refuse bursts that succeed. Other kinds of call have no such limit; I did not test an excess of them.

**Test.** `TestExcessListingIsRefusedAsOverload`. On separate processes, 1,118 listings succeeded and 1,382 were refused, within 15 s.

**Cost.** With 128 shards, a client runs 16 listings at a time.
