# tools-6: an override counted all earlier downtime as trash age

**Found by** a model that tested the operator's tools. An override moves a shard's time to the wall clock plus an hour. Nodes then purged all 420
pieces of a backup that was 43 s old.

The fix and the tests are those of [operator-9](operator-9-relisted-pieces-keep-trash-time.md): the retention starts again in each incarnation.
