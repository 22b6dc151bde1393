# A page of a listing steps over scattered deleted rows

**Found by** a model that read the code (K57). The index remembers only runs of 1,024 deleted rows, so a page of 1,000 keys can step over a million, which takes about 0.2 s.
It lasts until a compaction, and uses only its account's share of the processors for listings.

**Open.** No fix was built. A compaction after a slow page would help only the repetitions of that page, and would let a customer force flushes. The
[probes of apply](overload-1-removed-versions-stall-shard.md) need a single writer, and all shards write the index.

**Test.** `TestRepeatedListingDoesNotStepOverScatteredDeletedKeys` is expected to fail.
