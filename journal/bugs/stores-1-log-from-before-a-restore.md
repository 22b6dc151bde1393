# stores-1: the log of the cluster before a restore was applied to the restored store

**Found by** a model that tested the fix of [override-4](override-4-store-of-superseded-history.md).

**How it showed.** After a restore, one of three coordinators started with the `log` directory of the earlier cluster. In 3 of 4 runs, up to 22
acknowledged objects returned 404 while it led.

**Cause.** A restore repeats the replica IDs, the epoch and the first positions, and the log did not name its cluster.

**Fix.** The log's header records the cluster ID, and a start discards the log of another cluster. The case then passed in 2 of 2 runs.

**Cost.** 9 bytes in the header. A log that an earlier release wrote last has no ID, and is still assumed to fit.

**Test.** `TestLogOfAnotherClusterIsDiscarded`.
