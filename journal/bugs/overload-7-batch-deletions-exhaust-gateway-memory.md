# overload-7: small batch deletions exceeded a gateway's memory limit

A model that tested the product found it. With 3,000 concurrent deletions of 55 keys, a gateway of 512 MiB had 53,000 goroutines, and another account waited 26 s.

**Cause.** A deletion starts two goroutines per shard. Nothing reserved their memory, and the request's permit expired after 1 s.

**Fix.** DeleteObjects passes a gate whose permits stand for that memory, with one for each shard that it may call, and keeps them until it ends.

**Cost.** With 128 shards, one account runs about 40 large deletions per GiB of `memory_limit`. They keep their permits during the outage of a shard.

**Test.** `TestRequestsWithLargeMemoryKeepTheirPermits`.
