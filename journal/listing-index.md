# Listing index

**Decision.** A listing calls each coordinator once, for the shards that it leads. The coordinator confirms all of them in one quorum round, and reads an
index that has the listed rows of all its replicas in one key order. The storage layer writes that index, below the state machine.

## Problem

Keys are hashed to 128 shards, so a listing made 128 calls and 128 seeks, and 128 seeks for each common prefix. In CPU time, gateway included, 10 keys cost
44 HEADs, 1,000 keys 109, and 300 large prefixes 406. Range shards were rejected earlier, because segment IDs contain the shard.

The floor for 10 keys on three coordinators is one S3 request and three calls, about 2 HEADs, plus 128 leadership confirmations.

## Index or merge

Both were built, and both are in the code: `kv.MergedShards` is the merge. `BenchmarkListingIndex` has 1.3 million objects in 128 shards, of which it lists 43,
as one of three coordinators does. These are single runs on a busy machine.

| One coordinator's part of | Merge of 43 iterators | Index |
|---|---|---|
| 10 keys | 390 to 740 µs | 27 to 31 µs |
| 1,000 keys | 1.2 ms | 0.5 ms |
| 300 large prefixes | 16.5 ms | 0.7 to 1.0 ms |
| A page after a million deleted keys | 119 to 153 ms | 20 µs; the first takes 170 to 250 ms |
| CPU time to write a row, with its transaction, flush and compactions | 14 µs | 19 µs |

The merge alone would add 4 to 7 HEADs to 10 keys, and about 170 to the prefixes. The index adds 5 µs per replica to an upload of about 780 µs, and by its
layout 80 bytes plus the key to the 660 of an object. Its entries contain the listed fields. With keys alone, a page would take 1,000 point reads at random places.

A coordinator also indexes the shards that it follows, so a new leader needs no preparation, and a listing skips those entries. Hashing keeps such runs short,
but the versions of one key, or keys chosen for their hash, do not. After 64 consecutive ones per listed shard, the iterator continues with the merge.

## Keeping it exact

| Event | Why the index stays exact |
|---|---|
| Any command | `Transaction.Set` and `Delete` write the entry in the row's batch. No command knows of the index, so none can miss it, and no replicated state changes. |
| Snapshot, replica move | An entry's key ends with its rows' generation. A view reads only the generations that are installed, so the switch stays one write. |
| Crash | Entries are written after their rows and deleted before them. An entry without a row would reappear once its generation's number is used again. |
| Return to ad2f78fe | The index is a generation to which no record refers, so that release deletes it at its start, with the key that marks it complete. |
| Upgrade, restore | The marker is missing, and the start builds the index: 5 s of CPU time for a million objects, on all cores. |

Building in the background was rejected for now: it needs a third state for each generation, and must not overwrite concurrent entries. At a billion objects on twelve
coordinators, a start without the index would take about 3 minutes on 8 cores, by extrapolation. A received snapshot also no longer bypasses the memtable for these rows.

A coordinator of ad2f78fe ignores the list of shards and answers for the first. The response therefore states that it covers the list. Otherwise the client asks for each shard.

## Deleted keys

Pebble steps over every deletion marker until a compaction, and the index has those of all shards. Two options were rejected by analysis. A range deletion does not help while
it shares a memtable with the markers. A manual compaction lets a customer force flushes.

An iterator that crosses 1,024 markers in one move now reports the range. A second scan confirms it, and later iterators seek past it. A write into a range splits it. The ranges are
in memory, at most 64. Shorter runs between live keys are not covered, so a page can still cross a million markers if every thousandth key remains.

`NextPrefix` instead of `Next` skips the overwritten values of a hot key, which [versioning](versioning.md#measurements) had found.

## A frozen coordinator

A listing needs every shard, so each one that starts between a freeze and the elections waits for them. With a region and one of three coordinators frozen, that takes 0.9 s.
Later listings wait for nothing. **The p99 did not improve:** in three alternating runs of `storm` it was 863 to 906 ms before these changes and 864 to 938 ms after, about that of GETs.
Only a faster detection and election would lower it.

What remained to gain was the router's delay. Every call waited 200 ms before it looked for a new leader, and a listing did so again for each shard that moved. Calls to a coordinator with an unanswered
poll now look at once and every 50 ms. In virtual time a listing ends under 60 ms after the last election, instead of 170 ms.

We thought that a quorum of followers could not answer either. That was wrong, and [follower reads](follower-reads.md) now avoid the wait.

## Measurements

`nimbara-lab listing --duration 4s --repair-segments 6000` on 32 idle cores, three alternating runs. The overload's coordinators share 2 cores.
4f7bc215 ran with `--clients 8`, because it refuses 256.

| Figure | 4f7bc215 | 490378db | Target |
|---|---|---|---|
| 10 keys, in HEADs | 29 to 33 | 4.0, 4.0, 4.2 | 5 |
| 1,000 keys | 71 to 80 | 22, 20, 22 | 40 |
| 300 large prefixes | 272 to 290 | 12, 10, 12 | 50 |
| Capacity, listings a second | 311 to 337 | 5,854, 6,474, 5,300 | |
| Goodput at 2.5 times that | 1% | 79%, 83%, 92% | 80% |
| Another account's failed HEADs; PUTs | 98 to 99%; 96 to 100% | 0.3%, 0, 3.5%; 0, 1.8%, 2.2% | none: **missed** |
| Its p99 of HEADs | 3.6 to 8.8 s | 89 to 114 ms | |
| Repair, over its rate alone | 0.76 to 1.21 | 0.63, 1.17, 0.58 | 0.5 |
| Failures at half the capacity, in the 4 s after the overload | 100% | 0.2 to 0.7% | |

Those runs did not record the other account's errors, and its p99 excludes a timeout. The probable cause is the load generator, which has 20,000 descriptors for an overload
that can hold 24,576 connections. On 4 shared cores with 1,500 descriptors, 0.9% of that account's HEADs failed with `too many open files`, at a p99 of 128 ms. The overload now
gets three quarters of the descriptors, and in one such run none failed. Nor did any in three runs there with enough descriptors, in which 10 keys cost 4.7 to 5.1 HEADs.
On 32 idle cores, c1aa1607 then had **no failure of that account** in three runs, at a p99 of 61 to 89 ms. But its goodput was 71%, 71% and 96%, and repair kept 0.54, 0.61 and 0.46.
Two changes contribute, as [measured below](#goodput-with-and-without-follower-reads): repair commits now [wait for a processor](coordinator-cost.md#repair-commits), and a coordinator that answers nothing for 100 ms
gets its reads repeated on [followers](follower-reads.md). The second happened 2,229 times in one overload of 12,000 listings on a saturated machine.
On a gateway that both accounts share, the failures [were real](bugs/gateway-idle-connections-block-other-accounts.md).

Repair kept 0.56 to 0.86 of its rate in the three runs on shared cores, and 0.44 to 0.88 in three with at most 500 segments. The collapse did not slow repair either, because it passes no gate.

Each change by itself, on those 4 cores:

| Change | Gain |
|---|---|
| One call per coordinator, and the index | From 46, 118 and 433 HEADs to 5.1, 57 and 22 |
| The gateway writes a page's XML without reflection | 1,000 keys: from 9.7 to 4.1 to 5.2 ms of gateway CPU time, and to 31 to 36 HEADs |
| The rank of a listing | Twelve overloaded gates complete 84% instead of 15%, in virtual time |

`rclone lsf -R --disable ListR` walks 1,320 directories in 1.4, 1.4 and 1.7 s, instead of 7.2, 7.4 and 7.2 s.

A gateway's own overload is still handled poorly, and now slightly worse. With 3,500 connections that offered three times its capacity in HEADs, the goodput was 28% of the capacity in two runs, and 32 to 34% before.
Both reach the account's share of connections first, and that refusal closes the connection.

## Goodput with and without follower reads

Each variant ran three times with `--duration 4s --repair-segments 6000 --prefixes 20`. Two clusters ran side by side on 16 dedicated cores each, so only these rows are comparable.
The host delayed the first run of the first two rows most.

| Variant | Goodput, % | Repair, over its rate alone | Reads sent to followers | Another account's p99 of HEADs, ms |
|---|---|---|---|---|
| Unchanged | 64, 77, 78 | 0.33, 0.53, 0.57 | 1,102, 0, 0 | 955, 488, 278 |
| A read's timeout is at least the mean latency of recent reads. Dropped | 65, 83, 74 | 0.71, 0.62, 0.71 | 850, 0, 76 | 982, 190, 331 |
| No follower reads | 82, 82, 78 | 0.58, 0.58, 0.48 | | 226, 120, 179 |
| Nor a wait of repair commits for a processor | 71, 78, 83 | 0.53, 0.75, 0.77 | | 237, 302, 163 |

Six further pairs ran on a contended host. In four, the processors waited for it for 500 s or more, and three of those timed out; one cluster with follower reads then moved 30,000 reads and had a goodput of 10%.
The other two pairs had 57 and 64% with follower reads, of which about 1,000 were sent, and 64 and 70% without.

So follower reads probably cost about 5 points, and more when coordinators stall. The wait for a processor lowers repair's share, as intended, and does not lower the goodput.

**The cause** was an older rule. A call without an answer for 200 ms made its router poll every coordinator each 50 ms, and in an overload there is always such a call. Those polls took 2% of the
coordinators' time in their handler alone. And since a poll was always open, a gap of 50 ms in a coordinator's answers counted as a freeze, where the design had meant 100 ms. Its reads then went to
followers that were as busy. Two changes went in together, and were not timed separately:

| Change | Its own test, in virtual time |
|---|---|
| A call whose route answers other calls polls once a second | 5 s of queued reads cause at most 30 polls instead of 300 |
| A follower gets reads only if its last one took under half of the time for which the leader has been stopped | A pause of 400 ms moves no read to a follower with that latency. A freeze still does |

| Two clusters side by side, three alternating runs, `--prefixes 2` | Before | After |
|---|---|---|
| Goodput, % | 63, 68; 72, 83; 72, 77 | 77, 71; 76, 84; 80, 89 |
| Listings a second in the overload, mean | 2,848 | 3,638 |
| Capacity, mean | 3,925 | 4,549 |
| Repair, over its rate alone | 0.58 to 0.80 | 0.46 to 0.77 |
| Another account's p99 of HEADs, ms. None failed | 87 to 2,027 | 143 to 563 |

The host delayed the first run most, and became quieter throughout, which favors the second column. The mean is now 80%, as it was without follower reads, and **half of the runs still miss that target**.
Most of the rest is by design: repairing 6,000 segments takes 0.9 to 1.5 s when it has the coordinators to itself, which is up to 11 to 18% of the 8 s.
