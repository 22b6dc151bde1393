# One account's bucket changes delayed another's by 5 s, and completed nothing

**Found by** a model that overloaded three coordinators of one core with PutBucketVersioning or DeleteBucket, at 128 shards.

**Cause.** Each such request calls every shard, and those calls pass no gate. The rate limit allows a burst of 1,000, and each request repeated the rounds of all others for its bucket.

**Fix.** At most 16 rounds run at once, divided between accounts. One that has waited does nothing if another has done its work. A round counts for at most 1 s, so an unavailable shard
lowers an account's rate to 12 a second and blocks nothing.

| Overload, single runs | Completed a second, before and after | The other account's slowest creation and deletion of a bucket |
|---|---|---|
| PutBucketVersioning | 0, 119 | 4.7 s, 2.4 s |
| DeleteBucket of a bucket with objects | 0, 41 | over 5 s, 1.2 s |

**Test.** `TestBurstOfBucketChangesStartsFewRounds`.
