# A batch deletion of objects with very large attributes holds its shard for over 100 ms

**Found by** a model that followed a lead of upgrades-2. Each target that adds or removes a delete marker moves a row between two tables. With rows of 26 KB, 1,000 targets in one shard write 26 MB.
Such a request took 250 ms. Another account's slowest write to that shard took 1.2 s beside one client, and 2.3 s beside 32. None failed.

**Open.** No fix was built.

| Candidate, by analysis | Drawback |
|---|---|
| The coordinator splits the request into several entries | A deadline between them leaves a request that had an effect and is reported as refused. Its repetition could undo a later write |
| The client splits it | Any other client can still send it |
| Apply writes only the last value of each row | It does not help for distinct keys |
| Apply stops after a budget of bytes, with a new outcome for the remaining targets | It would work, but the clients of earlier releases do not know that outcome |

**Test.** `TestBatchDeletionRewritesFewLargeRows` is expected to fail.
