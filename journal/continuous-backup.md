# Continuous backup

**Decision.** Every replica buffers the rows that its latest entries wrote. Every 2 s the backup takes a cut that it verifies afterwards, instead of pausing
writes for it, and appends the rows up to that cut. Groups are dumped independently, and a restore merges each dump with the later rows.

## Problem

The only backup was a full one. At 4,000 uploads a second, each hour since it cost 14 million acknowledged writes, and undoing one mistake returned all customers to
the last night. A full backup of a billion segments has 670 GB, so more frequent ones are no answer. The target is a loss of at most 10 s, for under 10% of the
coordinators' CPU time.

## What is shipped

Only the chosen design was built. The other rows are computed from the measurements that they name.

| Option | Coordinators | Restore of one day at 4,000 uploads a second | Other costs |
|---|---|---|---|
| Log entries, replayed by the restore | No hook in apply, and the log survives a restart. But it is truncated once all replicas have flushed, so the backup must hold it back | 346 million commits at [41 µs](object-lock.md#cost-in-an-unversioned-bucket) are 4 CPU-hours for each replica, with point reads | The restore runs every state machine of every feature version, and an entry that crashes the coordinators crashes it too |
| The difference of two views, as snapshots send it | A scan of each shard for each point: 1,000 CPU-seconds at a billion segments | A merge | Impossible every 2 s |
| Changed keys, with the values read from a view | Point reads for each key | A merge | A view exists only between two batches of apply, and a cut is not there |
| **Changed rows of each entry** | One copy of each row, on every replica | A sort and a merge of 270 GB | The buffer is in memory, so a longer outage needs new dumps |

Rows hold whole values, so applying one twice is harmless. That is what allows a dump at any index, while the group's changes keep flowing. No instant has to be
held open for the 15 minutes of a large dump, and a gap in one group costs a dump of only that group.

Followers buffer too. A new leader, or one that has just restarted, lacks the start of the range, and the backup then asks the others. Nothing is buffered unless a backup has called within
the last hour. A coordinator also buffers for 20 s after its start, so the replay of its log closes the gap after a crash of all replicas. A group without commands in that time has no gap, since the index of its last unbuffered command is always tracked.

## How a cut is formed

A restore point must not have a write while it lacks one that was acknowledged, or seen, before that began. Customers carry such dependencies between shards, so the
coordinators cannot track them.

| Option | Result |
|---|---|
| Read each group's index, the control group last | Keeps the references to buckets and nodes intact, but a manifest can be present without the object that it names |
| Pause all proposals, as the full backup does | Two round trips of the slowest coordinator in every 2 s, and up to 8 s if one freezes |
| Markers, as in Chandy and Lamport's algorithm | Orders only what passes through the coordinators |
| Timestamps from wall clocks | Wrong by their skew, which nothing bounds. One commit takes 2 ms |
| Hold the acknowledgements until all leaders have answered | Overlaps with replication, but reads and the control group's followers would see a held write, and a frozen coordinator delays all others |
| **Mark at an announced instant, and verify** | Chosen |

One coordinator, usually the control leader, chooses an instant on its own monotonic clock. A round trip to each coordinator bounds that coordinator's clock at the instant to a window as long as the round trip.
A leader notes the end of each log at the window's start, and at its end checks that no later command has been committed. Then everything in the cut was proposed before the
instant, and everything outside it became visible after it. A quorum confirms the leadership afterwards, and reports the entries that [followers may have read](follower-reads.md) before the leader committed them. The only assumption is that monotonic clocks agree in rate within
0.1% for that moment, and a second reading detects one that stood still.

No timer has to be punctual. Logs and commit indexes change only under one mutex, so the first update after either end of the window takes the note before it runs.

If a commit takes longer than the window, the check passes and no write waits. Between zones that holds for a coordinator in the central zone, because each leader's nearest quorum is then at least as far away. If it is farther, some
write always falls into the window. That leader then delays the proposals at the window's start, by a fraction of the window that rises with failures.
The proof does not rely on that delay. With the check removed, `TestCutIsConsistentDespiteUnequalDelays` got a cut with the sequence numbers 798 to 896 in six groups, where six consecutive ones are right.

The first controller lowered each coordinator's fraction by a constant after a success. Each then fails one cut in 17, so with 32 coordinators only 14% of the cuts would have succeeded. That was found by
calculation, and the step is now divided by their number.

At first the backup itself chose the instant, so the window was its own round trip, and no point was added under load beyond 250 ms ([archive-2](bugs/archive-2-distant-backup-adds-no-point.md)).

| Option | Result |
|---|---|
| A longer proposal delay | Stops all writes for half of the time at a round trip of 1 s |
| Keep the best clock sample for minutes | Narrows the window only under jitter, and a pause of the machine between two samples could go unnoticed |
| **A coordinator takes the cut** | Chosen. At 1 s, points were 2.2 s apart, and 1 s of uploads was lost. Below feature version 5 the backup still takes it |

The delay was also only probable: a proposal slept before it was queued, and the controller needed six failed rounds. Now the host holds proposals under the node's mutex, and an inexact cut is repeated at once with
a delay until its marks are confirmed, which fails only if a leader changes.

A group without a leader stops all whole restore points. It cannot be proved to commit nothing. The other groups are still fetched meanwhile, which gives [partial points](bugs/K5-leaderless-shard-stops-restore-points.md).

## The archive

All groups share one stream, so a round costs two syncs instead of 129. A file's name is its offset in the stream, so the directory listing alone shows a missing or truncated
file, and a restarted backup reads only its last checkpoints. Each checkpoint is complete in itself, which lets a reader start anywhere.

A group is dumped again once the stream has grown by the size of all dumps. Merging old dumps locally would spare the link, but would keep any damage for ever and be a second way to make a
dump. A daily dump would add 4.7 TB a week at a billion segments, whatever the traffic.

The retention is `gc.trash_retention`, since an older point can name purged pieces and a restore refuses it by default. It counts back from the newest point, on both the wall clock and control time,
so neither a stalled backup nor a wrong clock removes anything. A full disk removes nothing either: whatever filled it would otherwise erase the history.

A restarted backup removes what follows its last checkpoint and reuses those offsets. A copy that is updated without deletions, as `rsync` does by default, keeps a removed dump. A restore took that for
the group's newest, and silently skipped the rows before its offset. It now requires the frame that marks the dump's start. Keeping the tail instead would not help a copy of a directory that was
emptied and filled again.

That check was half a fix, and three more wrong restores from copies were then reproduced. A restarted backup can begin a dump of the same group at the same offset, so the stale file had the
new one's name and a valid frame, and the rows between the two were lost without a warning. A stale file of changes passed under a new checkpoint whenever the frames had equal sizes. And after a
directory was emptied and refilled, the old files had the higher offsets, so the copy gave the old archive's last point. The cause was one: an offset does not identify content.

| Option | Result |
|---|---|
| A hash of each dump in the checkpoint | 4 kB more every 2 s, no substitute for a damaged dump, and nothing for the changes |
| A hash chain over the frames | Two attempts write the same empty frame for different dumps, so it needs a nonce anyway |
| An ID of the writer in every name | The reader must then choose among several streams |
| **A random ID in each frame, with that of its predecessor** | Chosen. 16 bytes a frame. A dump's name and a checkpoint each name one frame, and the reader requires an unbroken chain between them |

A new stream also starts at the Unix time in nanoseconds instead of 0, so it follows an earlier one in a copy. That adds at most 0.8 kB to a checkpoint of 129 groups, by calculation. `copy_test.go` has
the three cases, and a property test that mixes the files of two continuations of one archive.

## The order of restore points

Offsets and the backup host's clock ordered the points, and a restore selected an outdated one in five ways. `pointOrder` now compares the incarnation, then the sums of the groups' recovery epochs and
log indexes. Restore, list and prune share it. A checkpoint of v0.4.0 has no incarnation, which is read from a control dump of its cluster ID instead.

| Option | Result |
|---|---|
| Control time between clusters | A superseded cluster's time keeps running, and passes that of the restored one |
| The order in which cluster IDs first appear | Pruning removes the evidence, and a merged copy has no first |
| A new stream at each start of the backup, so that none forks | Dumps 670 GB at each restart |
| **Incarnation and positions; each file of changes continues the one that ends at its offset** | Chosen. Overlapping continuations are separate streams, and both stay restorable |

Times only serve `--until`. The first rule took the point after which the times pass the given one. A test showed that it skips the last correct point before a slow clock, so each ascending run now has a candidate.
One candidate within 10 s is taken, and otherwise the restore names them and refuses. A search must now read every checkpoint, about 1 GB for a week of 128 shards by calculation.

## The bound on the size

Without restore points nothing expired, so an outage filled the disk for ever. The first fix dropped what follows the last point, and waited for a consistent cut. It failed on separate processes: the coordinators then
offered 90 MB of buffered changes in one round, which filled the disk again in every attempt. A round that catches up now stops at the size at which a dump is cheaper.

The format version was first a digit in each file's header. One flipped bit would then have made the reader refuse the whole archive as too new, so the names carry the version.

## Resuming a full backup

A repeated command takes a new snapshot, fetches the rows between each complete dump and that snapshot, and merges them locally. The result has the same format as before. A group whose changes have left the buffers is downloaded again.
Ending a continuous backup at its first point would have removed the pause and much code, but coordinators of ad2f78fe cannot serve that, and a backup precedes each upgrade.

## Measurements

[Sizing](../docs/sizing.md#backups) has the runs. The coordinators' mean CPU time was 51.5 s both without and with a current backup, and 53.1 s while it also dumped all groups. Identical runs differ by 8%, so
the cost is below what these runs resolve. At 3,000 uploads a second, which nearly saturated the three cores, all 32 rounds gave a restore point, so no leader had to delay writes. The backup then used 1.5% of a core.

The worst case is a small cluster with only uploads, whose groups are soon dumped again. With 10,000 segments and 1,200 uploads a second for 65 s, alternating runs took 125, 116 and 124 CPU-seconds without
the backup and 127, 127 and 125 with it, which is 4% more. The p99 was 22, 19 and 33 ms without it, and 26, 28 and 34 ms with it. Those archives were in memory. One earlier run of 150 s, with the archive on the
coordinators' disk, had a p99 of 214 ms. It had no control, and other programs shared that disk, so its cause is not known. With `--keep 1m` that archive held 63 s of points at the end.

`go test ./test/e2e -run '^$' -bench ContinuousBackup -benchtime 1x` has eight sequential writers on 128 shards. It kills, freezes and restarts the coordinators and the backup, and ends by
killing all coordinators right after a fault. It then requires that each writer's buckets and objects are exactly a prefix of its steps that fits the point's time, and reads every byte.

| Seed | Duration | Faults | Objects | Worst age of the newest point | Lost |
|---|---|---|---|---|---|
| 1 | 3 minutes | 28 | 27,761 | 5.4 s | 5.4 s |
| 2 | 75 s | 11 | 18,237 | 4.5 s | 1.3 s |

One run of a script put a single backup process through the following, with a writer through S3. The final restore had exactly the 1,257 writes that were acknowledged before its point.

| Event | Next restore point after its end |
|---|---|
| A rolling upgrade from ad2f78fe | 2.6 s |
| A full file system for 35 s | 0.5 s |
| A coordinator's disk is wiped | 1.9 s |
| All coordinators are killed and started | 2.3 s |
| The file that it appends to is truncated | 2.1 s |
| A recovery override with one of three coordinators | 1.9 s |
| A restore from this backup | 3.2 s |

Not measured: a large cluster, and the delay of writes with a distant backup, which only a unit test exercises.
