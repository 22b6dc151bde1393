# A batch deletion of objects with very large attributes held its shard for up to 6 s

**Found by** a model that followed a lead of upgrades-2. Each target that adds or removes a delete marker moves a row between two tables. With rows of 26 KB, 1,000 targets in one shard wrote 26 MB,
which took 250 ms. The model that fixed it found a worse case: the limits admit 5,120 entries with names of two bytes, and apply decoded and sorted all of them for each target.

**Siblings.** Lifecycle expiry, the purge of a bucket, the timeout of multipart uploads and their listing also decoded the attributes of up to 1,024 rows at once.

**Fix.** Those paths decode no map (`metadata/opaque_attributes.go`). From feature version 5, an entry that has read 6 MiB of version rows leaves the remaining targets with the outcome *deferred*,
and the client repeats them with a new ticket. Each result stays exact, because each part is a whole mutation.

| Single runs on a loaded machine | Before | After |
|---|---|---|
| One entry, with one value of 26 KB in each row | 90 ms without its commit | 18 ms |
| One entry, with 5,120 map entries in each row | 6.3 s | 46 ms; 164 ms without the deferral |
| Separate processes: a whole request, with 480 entries and 15 KB of tags | 590 to 790 ms | 120 to 390 ms |
| Another account's slowest request beside 16 such clients | 6.5 s, 8.9 s | 0.6 s |

A single update, overwrite or part of such an object also took milliseconds, and counted as 4 rows of the shard's budget. From feature version 5 no command decodes stored maps, and the entries in a request
count toward that budget (`TestAttributesCountTowardTheApplyBudget`, `TestUpdatesReplaceOnlyTheirOwnMaps`). Beside 2,000 goroutines of a Go client, another account's slowest request fell from 7.2 to 0.8 s
with updates of tags, and from 3.9 to 1.0 s with puts (one run each on separate processes).

**Cost.** Clients and gateways of earlier releases report a deferred key as an error, and have not deleted it. That takes about 2 KB of attributes in each of 1,000 versions in one shard.

| Rejected by analysis | Drawback |
|---|---|
| The coordinator splits the request into several entries | A deadline between them leaves a request that had an effect and is reported as refused. Its repetition could undo a later write |
| The client splits it, or asks for the deferral | Any other client can still send it |
| Apply writes only the last value of each row | It does not help for distinct keys |

**Tests.** `TestBatchDeletionRewritesFewLargeRows`, `TestCommandsDecodeNoStoredAttributes`, `TestOpaqueMapsSurviveRepeatedRewrites` and `TestDeferredDeletionsAreRepeatedUntilOneIsRefused`.
