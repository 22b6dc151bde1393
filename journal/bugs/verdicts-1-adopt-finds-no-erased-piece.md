# verdicts-1: `adopt` reports no missing piece for a store that is 98% erased

A model that tested [the new comparison](piecestore-erased-indexed-log-runs.md) found it. No release has it.

**Cause.** Erased and truncated pieces stay in the index, which the comparison reads. `adopt` discarded the refusal that named them.

**Fix.** `adopt` prints that refusal, or any smaller damage that the start has found, and then gives no all-clear. The exemption of the adopted logs also ends at the first start whose
sample is within the limit, instead of never.

**Test.** `TestStoreWithErasedRecordsInIndexedLogsIsRefusedUntilAccepted`.

## Only some shards were compared

`adopt` stopped after 30 s, and then reported no missing piece for the shards that it had compared. It now continues until it has found a missing piece or compared every shard, and reports an
incomplete comparison as a failure. `TestAdoptionPassesOnlyAfterEveryShard` has virtual shards; it was not run on a large cluster, where it waits for a scan of eight shards at a time.
