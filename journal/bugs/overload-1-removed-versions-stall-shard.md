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

**Restarts.** The ranges are in memory, so the first entry after a restart crossed a range again, unless a compaction had removed it. So did an entry after
about 15 insertions at one end of a range, each of which halved its estimated size. The store now keeps every 15,779th deleted key, in 256 slots for each group.
It crosses the gaps around them when it opens, and keeps the part of a split range that has one. Stored ranges were rejected: a wrong one would hide rows,
and an earlier release would not maintain them. A start is longer by those crossings, and a sample keeps a deleted key's name until another replaces it.
Deleting 1.5 million rows took 1.84 to 1.89 s before, and 1.81 to 1.88 s after.

**Large objects.** Apply read every segment of a commit whose precheck of health had expired or failed, or was omitted because the segments were small:
250 ms for 5 TiB. From feature version 5, it reads at most 4,096. Above that it takes the proposer's verdict, if that is at most 5 s old, and otherwise asks for
one. During the commit of 60,000 segments, the slowest write of another client took 163 ms before, and 15 ms after (one run each). The entry that completes 10,000 parts takes 50 ms.

**Deletions in random order.** The gaps join only in the last entries, so one later seek crosses most of the rows: 0.75 to 0.89 s for 1.5 million that no compaction
had removed. The first attempt was to probe at every deletion while probes find long gaps:

| Ranges kept | Slowest entry of 1,000 deletions | The seek | All deletions |
|---|---|---|---|
| Without the attempt | 58 to 96 ms | 745 to 887 ms | 6.0 to 6.7 s |
| 2,048 | 132 to 139 ms | 78 to 88 ms | 8.8 s |
| 32,768 | 108 to 128 ms | 606 to 652 ms | 8.8 to 8.9 s |

It misses the limit of 100 ms, and would slow the deletions of tables in which apply never seeks. More ranges need a tree, because a seek copies and searches their list.

The ranges are now in a tree of up to 32 MiB, and 64 MiB for all groups. A probe continues in both directions while the gaps take 32 steps on average, for up to 32,000 steps, and the next probe
resumes there. So each deleted row is crossed about once, and later deletions join the gaps without a read. Single runs with 1.5 million rows, on a loaded machine:

| Order | The seek before | After | Slowest entry after | All deletions, before and after |
|---|---|---|---|---|
| Random | 491 ms | 3 to 10 ms | 31 ms | 5.9 s, 6.6 to 7.2 s |
| Ascending, first all but every hundredth | 320 ms | 14 ms | 6 ms | 0.9 s, 1.8 s |
| Ascending | 0.1 ms | 0.1 ms | 6 ms | 1.4 s, 1.6 s |

A probe that ended after 64 short gaps left a ninth of the rows unknown, because the known gaps of earlier probes count as short. It now ends after 512.
On separate processes, 900,000 versions that were deleted in random order within 55 s delayed another account by under 100 ms, also before this change.
A start used to end each sample's probe after 32,000 steps, and after a restart near the end too few deletions remained to continue it. It now finishes those probes
(`TestSeekDoesNotStepOverRowsWhoseDeletionARestartInterrupted`: 30,668 steps before, and under 2,036 after). A removed replica now returns its ranges' memory to the other groups
(`TestRemovedReplicaReleasesItsDeletedRanges`). Both were shown only in the store.

**Open.** Over about 5 million deletions without a compaction exceed the memory of the ranges, or at a restart the slots of the samples, and can leave one long seek.
`TestSeekDoesNotStepOverDeletedRowsAtTheMemoryLimit` is expected to fail.

**Tests.** `TestSeekDoesNotStepOverRowsThatEarlierEntriesDeleted`, `TestGetDoesNotStepOverEarlierValuesOfDeletedKey`, `TestSeekDoesNotStepOverRowsThatWereDeletedBeforeARestart`
and `TestInsertionsAtOneEndKeepADeletedRange` count steps. `TestDeletedRangesHideNoRow` compares the results with a model. `TestApplyNeverChecksTheSegmentsOfLargeContent`
covers large objects. `TestSeekDoesNotStepOverRowsThatWereDeletedOutOfOrder` and `TestProbedGapsHideNoRow` cover the other orders.
