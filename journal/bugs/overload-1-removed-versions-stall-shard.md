# overload-1: one DeleteObjects request stalled a shard for a minute

A model that tested the product found it. After 150,000 versions of a key were removed, a request that named the key 1,000 times held its shard, and
with it every listing, for 65 s.

**Cause.** Pebble steps over each deleted row until a compaction, and a lookup of a deleted key over each of its earlier values. Apply did both once per
target. The seeks of `hasOlderVersion`, `hasVersions`, `deleteRows` and `expireTombstone` had the same cost.

**Fix.** The store's transactions remember the ranges that have no rows, and seek past them (`storage/deleted_ranges.go`). That covers every command and timer
of every group, and changes no result or row. Every 509th deletion explores the gap around it, so the entries that delete a range share the cost of finding it.

**Rejected.** Links between versions would need a new row format, and help neither old rows nor the other seeks. A range tombstone does not let Pebble skip
keys of its own memtable.

**Cost.** A mix of reads, writes and deletions in the store takes about 5% more CPU time (three runs: 18.3 to 19.7 µs before, and 19.6 to 20.3 after).

**Not bounded.** The ranges are in memory. After a restart, or after deletions in random order, one entry crosses a range once. With 1.5 million rows, every seek took 0.2 to 1.2 s
before. Now the first takes 0.1 ms after deletions in order and 330 ms after random ones, and later ones under 0.02 ms.

**Tests.** `TestSeekDoesNotStepOverRowsThatEarlierEntriesDeleted` and `TestGetDoesNotStepOverEarlierValuesOfDeletedKey` count steps.
`TestDeletedRangesHideNoRow` compares the results with a model.
